package skytile.bench;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.ToDoubleFunction;
import java.util.function.ToLongFunction;

/** The figures of a case as text. */
final class Figures {
  static final String HEADING = "  exposure  detections  upload s    wait s   core-s";

  private Figures() {}

  static String row(Timing timing, boolean uploaded) {
    Optional<Processes.Usage> usage =
        timing.round().usage().filter(_ -> timing.round().receipts().size() == 1);
    return String.format(
            Locale.ROOT,
            "%10d %,11d %9s %9.3f %8s%s",
            timing.receipt().exposureId(),
            timing.detections(),
            uploaded ? String.format(Locale.ROOT, "%.3f", timing.uploadSeconds()) : "",
            timing.waitSeconds(),
            usage.map(used -> String.format(Locale.ROOT, "%.2f", used.coreSeconds())).orElse(""),
            timing.round().warmUp() ? "  warm-up" : "")
        .stripTrailing();
  }

  /** What the load really was, as the stream showed it. */
  static String load(List<Timing> timings, long filtered) {
    double alerts = Math.max(1, sum(timings, Timing::detections));
    double matches = sum(timings, Timing::matches);
    return String.format(
        Locale.ROOT,
        "load: %,.0f alerts an exposure, %.0f%% with a history, of %.0f on average; %,.0f bytes"
            + " each%s",
        alerts / timings.size(),
        100 * matches / alerts,
        sum(timings, Timing::history) / Math.max(1, matches),
        sum(timings, Timing::bytes) / alerts,
        filtered == 0
            ? ""
            : String.format(
                Locale.ROOT,
                "; a filter takes %.2f%%",
                100 * sum(timings, Timing::selected) / alerts / filtered));
  }

  /** {@code count} leaves out the new exposures behind a backlog. */
  static List<String> figures(Case which, BenchOptions options, List<Timing> timings, int count) {
    boolean isContinuous = which.isContinuous(options);
    List<String> lines = new ArrayList<>();
    if (options.client == 0) {
      lines.add(
          "upload: "
              + Percentiles.of(timings.stream().mapToDouble(Timing::uploadSeconds)).in(" s"));
    }
    lines.add("wait: " + waits(timings).in(" s"));
    if (which == Case.RETURNING) {
      Timing missed = timings.get(count - 1);
      lines.add(
          String.format(
              Locale.ROOT,
              "caught up: %.3f s after they came back",
              (missed.othersHeldNanos() - missed.round().startNanos()) / 1e9));
    } else if (which == Case.SLOW_READERS) {
      lines.add(
          "slowest reader's wait: "
              + Percentiles.of(
                      timings.stream()
                          .mapToDouble(t -> (t.othersHeldNanos() - t.receipt().savedNanos()) / 1e9))
                  .in(" s"));
    } else if (isContinuous) {
      List<Timing> run = timings.subList(0, count);
      long startNanos =
          run.stream().mapToLong(each -> each.receipt().sentNanos()).min().orElseThrow();
      double seconds =
          (run.stream().mapToLong(Timing::heldNanos).max().orElseThrow() - startNanos) / 1e9;
      long detections = sum(run, Timing::detections);
      lines.add(
          String.format(
              Locale.ROOT,
              "total: %.3f s for %d exposures with %,d detections, %.0f detections/s",
              seconds,
              count,
              detections,
              detections / seconds));
    }
    // All exposures of a continuous run share one round.
    List<Processes.Usage> used =
        timings.stream()
            .limit(isContinuous ? 1 : count)
            .flatMap(timing -> timing.round().usage().stream())
            .toList();
    if (!used.isEmpty()) {
      Percentiles cores = Percentiles.of(used.stream().mapToDouble(Processes.Usage::coreSeconds));
      lines.add(
          "core-seconds: "
              + (isContinuous
                  ? String.format(Locale.ROOT, "mean %.3f", cores.median() / timings.size())
                  : cores.in("")));
      if (timings.stream().allMatch(timing -> timing.round().waitUsage().isPresent())) {
        double mirror = inTheWait(timings, Processes.Usage::mirrorCoreSeconds);
        lines.add(
            String.format(
                Locale.ROOT,
                "core-seconds in the wait: nodes %.3f, %ssubscribers %.3f%s",
                inTheWait(timings, Processes.Usage::coreSeconds),
                mirror > 0 ? String.format(Locale.ROOT, "mirror %.3f, ", mirror) : "",
                inTheWait(timings, Processes.Usage::ownCoreSeconds),
                isContinuous ? ", with the uploads and the time between exposures" : ""));
      }
      long read = used.stream().mapToLong(Processes.Usage::diskBytesRead).sum();
      long reads = used.stream().mapToLong(Processes.Usage::diskReads).sum();
      lines.add(
          String.format(
              Locale.ROOT,
              "read from disk: %.1f MB an exposure%s, and %.1f KB an alert",
              read / 1e6 / timings.size(),
              reads == 0 ? "" : " in " + reads / timings.size() + " reads",
              read / 1e3 / sum(timings, Timing::detections)));
    }
    List<Round> rounds = timings.stream().map(Timing::round).distinct().toList();
    long built = rounds.stream().mapToLong(Round::builtBytes).sum();
    long delivered =
        rounds.stream().flatMap(r -> r.tallies().stream()).mapToLong(StreamTally::bytes).sum();
    if (built > 0) {
      lines.add(
          String.format(
              Locale.ROOT,
              "built: %.3f GB, which is %.2f times the %.3f GB delivered",
              built / 1e9,
              (double) built / delivered,
              delivered / 1e9));
    }
    return lines;
  }

  /** The mean for an exposure, from the first acknowledgment of its round. */
  private static double inTheWait(List<Timing> timings, ToDoubleFunction<Processes.Usage> whose) {
    return timings.stream()
            .map(Timing::round)
            .distinct()
            .flatMap(round -> round.waitUsage().stream())
            .mapToDouble(whose)
            .sum()
        / timings.size();
  }

  static Percentiles waits(List<Timing> timings) {
    return Percentiles.of(timings.stream().mapToDouble(Timing::waitSeconds));
  }

  private static long sum(List<Timing> timings, ToLongFunction<Timing> figure) {
    return timings.stream().mapToLong(figure).sum();
  }
}
