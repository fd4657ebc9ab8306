package skytile.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import skytile.node.Ports;

@Timeout(600)
class FewDescriptorsEndToEndTest {
  @Test
  void aLoadMayHaveMoreReplicasThanDescriptors(@TempDir Path folder) throws Exception {
    String words =
        "load survey --exposures 3 --detections 5000 --nodes 3 --base-port " + Ports.freeBase(3);
    ProcessBuilder load = CommandRun.process(words.split(" ")).redirectErrorStream(true);
    load.command().addAll(0, List.of("prlimit", "--nofile=700"));
    load.command().addAll(List.of("--dir", folder.resolve("cluster").toString()));
    Process running = load.start();
    String text = new String(running.getInputStream().readAllBytes(), UTF_8);
    new CommandRun(running.waitFor(), text).succeeds();
  }
}
