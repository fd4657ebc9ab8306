package skytile.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import skytile.archive.Promotion;
import skytile.cluster.security.Tokens;
import skytile.deployment.ClusterFolder;
import skytile.deployment.LocalSetup;
import skytile.node.settings.Address;
import skytile.node.settings.Setting;
import skytile.node.settings.Settings;
import skytile.save.ledger.EarlierRelease;
import skytile.save.ledger.PlannedFork;
import skytile.save.ledger.SurveyTimeline;
import skytile.serve.backup.BackupContents;
import skytile.serve.catalogs.CatalogBackups;

@Command(
    name = "promote",
    description = "Make a stopped mirror a new cluster of one node, without copying its tiles.")
final class PromoteCommand extends Subcommand implements Callable<Integer> {
  @Parameters(
      paramLabel = "MIRROR_DIR",
      description = "The mirror's folder, which never runs as a mirror again.")
  private Path mirror = Path.of("");

  @Option(
      names = "--dir",
      required = true,
      paramLabel = "DIR",
      description = "A new folder for the cluster, on the mirror's file system.")
  private Path dir = Path.of("");

  @Option(
      names = "--base-port",
      paramLabel = "PORT",
      description = "The node takes 10 ports from here up.")
  private int basePort = LocalSetup.USUAL_PORT;

  @Option(
      names = "--host",
      paramLabel = "HOST",
      description = "This machine's name, if others are to reach the cluster or to join it.")
  private String host = Address.LOOPBACK;

  @Option(
      names = "--despite-damage",
      description =
          "Go on though the mirror has lost the tail of its register, or the orders that awaited an"
              + " exposure, and do not check its tiles. Repeat the lost orders before the next"
              + " exposure.")
  private boolean despiteDamage;

  @Mixin private SetOption settings = new SetOption();
  @Mixin private ReopenOption reopen = new ReopenOption();

  @Override
  public Integer call() throws IOException {
    LocalSetup.requirePorts(1, basePort);
    ClusterFolder cluster = new ClusterFolder(dir);
    Address address = ClusterCommand.address(host + ":" + basePort);
    BackupContents contents =
        new Promotion(
                mirror,
                cluster,
                address,
                settings.values,
                new PlannedFork(SurveyTimeline.Cause.PROMOTION, reopen.isGiven),
                despiteDamage)
            .run();
    if (contents.endsInEarlierRelease()) {
      err().println(EarlierRelease.WARNING);
    }
    out().println("Promoted " + contents.describe() + ".");
    out()
        .printf(
            "Keep %s, which may have parts of later exposures, until those are back.%n", mirror);
    out()
        .printf(
            "The telescope must send all after exposure %s again, with the new token in %s%n",
            contents.through(), cluster.tokens().file(Tokens.Role.INGEST));
    out().println(reopen.outcome());
    Settings node = cluster.nodes().getFirst();
    CatalogBackups.lackedBy(node.path(Setting.DATA_DIR), contents.outlook())
        .forEach(err()::println);
    out()
        .println(
            "Start it with: skytile "
                + (node.isOnThisMachine()
                    ? "cluster up --dir " + dir
                    : "node --settings " + node.file()));
    return 0;
  }
}
