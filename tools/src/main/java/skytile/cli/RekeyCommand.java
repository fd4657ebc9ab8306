package skytile.cli;

import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import skytile.deployment.Rekeying;

@Command(
    name = "rekey",
    description = {
      "Replace the authority and every certificate, while exposures and alerts flow.",
      "Run trust, switch and retire in turn, each followed by a rolling restart."
    })
final class RekeyCommand extends Subcommand {
  private static final String ROLL =
      "Give each node its node-N/secrets, and restart them one at a time.";

  @Command(description = "Make a new authority, to be trusted beside the old one.")
  void trust(@Mixin FolderOption folder) throws IOException {
    new Rekeying(folder.get()).trust();
    out().println(ROLL);
    out().println("Give clients that use --ca the new " + folder.get().ca());
    out().println("Then run: skytile cluster rekey switch --dir " + folder.dir);
  }

  @Command(name = "switch", description = "Give every node a certificate from the new authority.")
  void certify(@Mixin FolderOption folder) throws IOException {
    new Rekeying(folder.get()).certify();
    out().println(ROLL);
    out().println("Then run: skytile cluster rekey retire --dir " + folder.dir);
  }

  @Command(description = "Stop trusting the old authority.")
  void retire(@Mixin FolderOption folder) throws IOException {
    new Rekeying(folder.get()).retire();
    out().println(ROLL);
    out().println("Clients stop trusting the old authority with the new " + folder.get().ca());
  }

  @Command(
      description =
          "After a leak: new tokens, and all three steps at once, for one restart of all nodes.")
  void leaked(@Mixin FolderOption folder) throws IOException {
    new Rekeying(folder.get()).atOnce();
    out().println("Give clients that use --ca the new " + folder.get().ca());
    out().println("Give each node its node-N/secrets, then restart all of them together.");
    out().println("Both tokens are new too. Give the telescope the one in cluster.json.");
  }
}
