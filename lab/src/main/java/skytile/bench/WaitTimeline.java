package skytile.bench;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.ExecutionException;
import java.util.function.ToDoubleFunction;

/**
 * When each step of the wait ended, beside what this machine's disk and sockets need for it. The
 * rule can hide behind the saving of the rows, so the floor of a decision is two synced writes: its
 * file, and the log's entry.
 */
final class WaitTimeline {
  private static final int DECISION_BYTES_A_ROW = 1;
  private static final int ENTRY_BYTES = 4096;
  private static final int FIRST_ALERT_BYTES = 4096;
  private static final int TRIES = 5;

  private WaitTimeline() {}

  /**
   * Times the floors now, and gives a line for each step.
   *
   * @param folder on the nodes' disk
   * @param socketSeconds what plain sockets took for 99% of the alerts' bytes
   */
  static List<String> lines(List<Timing> timings, Path folder, double socketSeconds)
      throws IOException, InterruptedException, ExecutionException {
    int rows = timings.get(timings.size() / 2).detections();
    double decided =
        syncSeconds(folder, rows * DECISION_BYTES_A_ROW) + syncSeconds(folder, ENTRY_BYTES);
    double first = decided + PlainSockets.seconds(1, FIRST_ALERT_BYTES);
    List<String> lines = new ArrayList<>();
    add(lines, "decided", timings, Timing::decisionSeconds, decided);
    add(lines, "published", timings, Timing::publishedSeconds, decided);
    add(lines, "first alert", timings, Timing::firstAlertSeconds, first);
    add(lines, "99%", timings, Timing::waitSeconds, first + socketSeconds);
    return lines;
  }

  /** A step that the cluster did not report is NaN, and gets no line. */
  private static void add(
      List<String> lines,
      String step,
      List<Timing> timings,
      ToDoubleFunction<Timing> seconds,
      double floor) {
    if (timings.stream().mapToDouble(seconds).noneMatch(Double::isNaN)) {
      Percentiles all = Percentiles.of(timings.stream().mapToDouble(seconds));
      lines.add(
          String.format(
              Locale.ROOT,
              "timeline: %-11s at %.3f s, worst %.3f s; floor %.3f s",
              step,
              all.median(),
              all.worst(),
              floor));
    }
  }

  /** The best of a few tries, since this is a floor. */
  private static double syncSeconds(Path folder, int bytes) throws IOException {
    long best = Long.MAX_VALUE;
    Path path = Files.createTempFile(folder, "floor", "");
    try (FileChannel file = FileChannel.open(path, WRITE, DELETE_ON_CLOSE)) {
      for (int i = 0; i < TRIES; i++) {
        ByteBuffer content = ByteBuffer.allocateDirect(bytes);
        long startNanos = System.nanoTime();
        while (content.hasRemaining()) {
          file.write(content);
        }
        file.force(false);
        best = Math.min(best, System.nanoTime() - startNanos);
      }
    }
    return best / 1e9;
  }
}
