package skytile.cli;

import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import skytile.deployment.NodeJvm;
import skytile.node.NodeMain;

@Command(
    name = "node",
    exitCodeOnExecutionException = NodeMain.EXIT_BAD_SETTINGS,
    description = "Run one node in the foreground, as a service manager wants it.")
final class NodeCommand implements Callable<Integer> {
  @Mixin private SettingsOption settings = new SettingsOption();

  @Override
  public Integer call() throws IOException {
    NodeJvm.become(settings.read());
    return 0;
  }
}
