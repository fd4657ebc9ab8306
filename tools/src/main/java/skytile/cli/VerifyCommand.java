package skytile.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import skytile.client.Client;
import skytile.client.Subscription;
import skytile.verify.Audit;
import skytile.verify.Promise;
import skytile.verify.Recorder;
import skytile.world.BadInput;

@Command(
    name = "verify",
    description = {
      "Checks each promise against a record of what clients sent and got.",
      "If a cluster is named, its list of exposures, a fresh replay and some look-ups are first"
          + " added to the record."
    })
final class VerifyCommand extends Subcommand implements Callable<Integer> {
  @Parameters(
      paramLabel = "RECORD",
      description = "The folder that 'simulate --record' and 'listen --record' wrote.")
  private Path record = Path.of("");

  @Mixin private ClusterOptions cluster = new ClusterOptions();

  @Option(
      names = "--match-radius-arcsec",
      paramLabel = "R",
      description = "The one that the cluster was founded with.")
  private double radiusArcsec = 2;

  @Override
  public Integer call() throws IOException, InterruptedException, ExecutionException {
    if (!Files.isDirectory(record.resolve("bodies"))) {
      throw new BadInput(
          record + " is no record; make one with: skytile simulate --record " + record);
    }
    if (!(radiusArcsec >= 0.1 && radiusArcsec <= 10)) {
      throw new BadInput("the match radius must be from 0.1 to 10 arcsec, not " + radiusArcsec);
    }
    if (cluster.isGiven()) {
      try (Client client = cluster.client();
          Recorder recorder = new Recorder(record)) {
        long last = client.status().lastSaved();
        if (last > 0) {
          recorder.listen(
              client,
              "replay-" + UUID.randomUUID(),
              Subscription.range(1, last).givingUpAfter(Duration.ofMinutes(1)));
        }
        recorder.finish(client, Duration.ofDays(1));
        recorder.lookUpSample(client);
      }
    }
    Audit audit = Audit.of(record, radiusArcsec);
    out().println(audit);
    if (audit.findings().broken().isEmpty() && audit.findings().checks(Promise.HISTORY) == 0) {
      throw new BadInput("the record holds no alert to check");
    }
    return audit.findings().broken().isEmpty() ? 0 : 1;
  }
}
