package skytile.bench;

import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.stream.LongStream;
import skytile.client.Client;
import skytile.client.Upload;
import skytile.survey.Player;

/**
 * Sends exposures all at once, with nobody listening, and times how long they take to be published.
 * They are checked through the histories of the exposures that follow.
 */
record Backlog(Client client, NumberedWorkload numbered, Optional<Processes> processes) {
  /** Gives the figures, as a line. */
  String drain(long from, long until) throws IOException, InterruptedException, ExecutionException {
    List<Upload> uploads =
        LongStream.rangeClosed(from, until).parallel().mapToObj(numbered::upload).toList();
    double coresBefore = coreSeconds();
    long startNanos = System.nanoTime();
    new Player(id -> uploads.get((int) (id - from)), client::save).play(from, until);
    double saved = (System.nanoTime() - startNanos) / 1e9;
    RoundRunner.awaitPublished(client, until);
    double published = (System.nanoTime() - startNanos) / 1e9;
    return String.format(
        Locale.ROOT,
        "backlog: %d exposures were saved in %.2f s and published in %.2f s%s",
        uploads.size(),
        saved,
        published,
        processes.isEmpty()
            ? ""
            : String.format(Locale.ROOT, ", with %.1f core-seconds", coreSeconds() - coresBefore));
  }

  private double coreSeconds() throws IOException {
    return processes.isEmpty() ? 0 : processes.get().usage().coreSeconds();
  }
}
