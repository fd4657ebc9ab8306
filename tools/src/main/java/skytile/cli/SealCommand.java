package skytile.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Parameters;
import skytile.telescope.Sealer;

@Command(
    name = "seal",
    description = {
      "Say that an exposure's files are finished, by writing their hashes to NAME.done.",
      "Run it where they were written, before they are copied."
    })
final class SealCommand extends Subcommand implements Callable<Integer> {
  @Parameters(
      arity = "1..*",
      paramLabel = "NAME",
      showDefaultValue = Visibility.NEVER,
      description = "A table, a folder of chip files, or e7 for e7-chip0.csv and its siblings.")
  private List<Path> names = List.of();

  @Override
  public Integer call() throws IOException {
    for (Path name : names) {
      out().println("wrote " + Sealer.seal(name));
    }
    return 0;
  }
}
