package skytile.bench;

import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.LongStream;
import org.apache.commons.io.function.Uncheck;
import skytile.client.Client;
import skytile.client.Upload;
import skytile.exposure.Exposure;
import skytile.survey.Player;
import skytile.telescope.Uploads;

/**
 * Sends exposures all at once, with nobody listening, and times how long they take to be published.
 * They are checked through the histories of the exposures that follow.
 */
record Backlog(Client client, NumberedWorkload numbered, Optional<Processes> processes) {
  /** Gives the figures, as a line. */
  String drain(long from, long until) throws InterruptedException, ExecutionException {
    LongAdder detections = new LongAdder();
    List<Upload> uploads =
        LongStream.rangeClosed(from, until)
            .parallel()
            .mapToObj(
                id -> {
                  Exposure exposure = numbered.exposure(id);
                  detections.add(exposure.size());
                  return Uploads.avro(exposure, numbered.columns().all());
                })
            .toList();
    Optional<Processes.Usage> before = usage();
    long startNanos = System.nanoTime();
    new Player(id -> uploads.get((int) (id - from)), client::save).playBacklog(from, until);
    double saved = (System.nanoTime() - startNanos) / 1e9;
    RoundRunner.awaitPublished(client, until);
    double published = (System.nanoTime() - startNanos) / 1e9;
    return String.format(
        Locale.ROOT,
        "backlog: %d exposures were saved in %.2f s and published in %.2f s, %.0f detections/s%s",
        uploads.size(),
        saved,
        published,
        detections.sum() / published,
        usage()
            .map(after -> after.since(before.orElseThrow()))
            .map(
                used ->
                    String.format(
                        Locale.ROOT,
                        ", with %.1f core-seconds; %s",
                        used.coreSeconds(),
                        used.shares()))
            .orElse(""));
  }

  private Optional<Processes.Usage> usage() {
    return processes.map(all -> Uncheck.get(all::usage));
  }
}
