package skytile.bench;

import static java.util.Comparator.comparing;
import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.function.Predicate;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import skytile.bench.ExposureAudit.Delivered;
import skytile.bench.ExposureAudit.Outcome;
import skytile.bench.Taste.Group;
import skytile.bench.Taste.Kind;

/** The figures of a paced run as text. */
record PacedFigures(
    PacedRun.Measured measured,
    List<Outcome> outcomes,
    List<StreamFollower> followers,
    long until) {
  private static final double GROWTH_WHEN_BEHIND_SECONDS = 0.5;
  private static final int FLOOR_SOCKETS = 8;
  private static final long MAX_FLOOR_BYTES = 512 << 20;

  List<String> lines() throws IOException, InterruptedException, ExecutionException {
    Delivered delivered = delivered(_ -> true);
    double seconds = (measured.stopNanos() - measured.startNanos()) / 1e9;
    List<String> lines = new ArrayList<>();
    lines.add(
        String.format(
            Locale.ROOT,
            "load: %d exposures of %,d detections, %s; histories of %.0f on average, and up to %,d",
            outcomes.size(),
            outcomes.getFirst().detections(),
            isPaced()
                ? String.format(Locale.ROOT, "%.4g a second", 1 / measured.intervalSeconds())
                : "all due at once",
            entries() / detections(),
            outcomes.stream().mapToInt(Outcome::longestHistory).max().orElse(0)));
    lines.addAll(subscribers());
    lines.add(
        "upload: "
            + Percentiles.of(
                    measured.receipts().stream()
                        .mapToDouble(each -> (each.savedNanos() - each.sentNanos()) / 1e9))
                .in(" s"));
    if (isPaced()) {
      lines.addAll(waitLines());
    }
    lines.add(
        String.format(
            Locale.ROOT,
            "delivered: %s in %.2f s; in all %,d alerts, %,d history entries and %.3f GB",
            !isAllDelivered()
                ? "NOT EVERYTHING"
                : String.format(
                    Locale.ROOT,
                    "%.0f detections/s, or %.1f exposures/s,",
                    detections() / seconds,
                    outcomes.size() / seconds),
            seconds,
            delivered.alerts(),
            delivered.entries(),
            delivered.bytes() / 1e9));
    if (measured.usage().isPresent()) {
      Processes.Usage used = measured.usage().get();
      lines.add("nodes: " + cost(used.coreSeconds()) + "; " + used.shares());
      if (used.mirrorCoreSeconds() > 0) {
        lines.add("mirror: " + cost(used.mirrorCoreSeconds()));
      }
      lines.add(
          String.format(
              Locale.ROOT,
              "readers and uploads: %.2f core-s, which kept %.1f of their %d cores busy",
              used.ownCoreSeconds(),
              used.ownCoreSeconds() / seconds,
              Runtime.getRuntime().availableProcessors()));
      lines.add(
          String.format(
              Locale.ROOT,
              "disk: %.1f MB read, %.1f MB written",
              used.diskBytesRead() / 1e6,
              used.diskBytesWritten() / 1e6));
      if (delivered.bytes() > 0) {
        lines.add(floor(delivered.bytes()));
      }
    }
    return lines;
  }

  private List<String> subscribers() {
    List<String> refusals = followers.stream().flatMap(each -> each.refusal.stream()).toList();
    List<String> lines = new ArrayList<>();
    lines.add(
        "subscribers: %s; %s cuts, and %s refusals while resuming"
            .formatted(
                Arrays.stream(Group.values())
                    .map(group -> taken(group::equals).size() + " in " + group.words)
                    .collect(joining(", ")),
                followers.stream().mapToInt(each -> each.cuts).sum(),
                followers.stream().mapToInt(each -> each.laterRefusals).sum()));
    if (!refusals.isEmpty()) {
      lines.add(
          "MISSED: %s of %s subscribers were refused by every node, and are in no figure: %s"
              .formatted(refusals.size(), followers.size(), refusals.getFirst()));
    }
    if (unfinished() > 0) {
      lines.add(
          "MISSED: %s subscribers had not finished when patience ran out".formatted(unfinished()));
    }
    return lines;
  }

  private List<String> waitLines() {
    List<String> lines = new ArrayList<>();
    double[] waits = waits(kind -> kind.group().isPrompt());
    if (waits.length > 0) {
      lines.add("wait: " + Percentiles.of(Arrays.stream(waits)).in(" s"));
      int quarter = Math.ceilDiv(waits.length, 4);
      double early = Percentiles.of(Arrays.stream(waits, 0, quarter)).median();
      double late = Percentiles.of(Arrays.stream(waits).skip(waits.length - quarter)).median();
      // A cluster that delivers all only after the sending has ended has waits that fall.
      double longest = Math.max(1, outcomes.size() * measured.intervalSeconds() / 10);
      boolean keptUp =
          isAllDelivered() && late - early <= GROWTH_WHEN_BEHIND_SECONDS && late <= longest;
      lines.add(
          String.format(
              Locale.ROOT,
              "pace: %s; the median wait was %.3f s in the first quarter and %.3f s in the last",
              keptUp ? "kept" : "FELL BEHIND",
              early,
              late));
    }
    for (Group group : Group.values()) {
      double[] own = waits(kind -> kind.group() == group);
      if (own.length > 0) {
        lines.add(
            "wait of %s: %s; the worst of each tenth: %s"
                .formatted(group.words, Percentiles.of(Arrays.stream(own)).in(" s"), tenths(own)));
      }
    }
    followers.stream()
        .map(each -> each.taste.kind())
        .filter(kind -> kind.group().isPrompt())
        .distinct()
        .sorted(comparing(Kind::group).thenComparing(Kind::form))
        .filter(kind -> waits(kind::equals).length > 0)
        .forEach(kind -> lines.add(account(kind)));
    return lines;
  }

  private static String tenths(double[] waits) {
    return Arrays.stream(waits)
        .boxed()
        .gather(Gatherers.windowFixed(Math.ceilDiv(waits.length, 10)))
        .map(some -> String.format(Locale.ROOT, "%.2f", Collections.max(some)))
        .collect(joining(" "));
  }

  private String account(Kind kind) {
    Delivered got = delivered(kind::equals);
    return String.format(
        Locale.ROOT,
        "kind: %s, %s: %.1f million entries, %.2f GB; %s",
        kind.group().words,
        kind.form(),
        got.entries() / 1e6,
        got.bytes() / 1e9,
        Percentiles.of(Arrays.stream(waits(kind::equals))).in(" s"));
  }

  private Delivered delivered(Predicate<Kind> kinds) {
    return outcomes.stream()
        .flatMap(outcome -> outcome.delivered().entrySet().stream())
        .filter(got -> kinds.test(got.getKey()))
        .map(Map.Entry::getValue)
        .reduce(Delivered.NOTHING, Delivered::plus);
  }

  /** From when each exposure was due, so that a slow upload hides nothing. */
  private double[] waits(Predicate<Kind> kinds) {
    return IntStream.range(0, outcomes.size())
        .boxed()
        .flatMapToDouble(
            i ->
                outcomes.get(i).heldNanos().entrySet().stream()
                    .filter(held -> kinds.test(held.getKey()))
                    .mapToDouble(held -> sinceStart(held.getValue()))
                    .map(held -> held - i * measured.intervalSeconds())
                    .max()
                    .stream())
        .toArray();
  }

  private double sinceStart(long nanos) {
    return nanos == ExposureAudit.NEVER
        ? Double.POSITIVE_INFINITY
        : (nanos - measured.startNanos()) / 1e9;
  }

  /** Scaled from a sample, if the bytes are many. */
  private String floor(long bytes) throws IOException, InterruptedException, ExecutionException {
    long each = Math.min(MAX_FLOOR_BYTES, Math.ceilDiv(bytes, FLOOR_SOCKETS));
    double times = (double) bytes / (each * FLOOR_SOCKETS);
    PlainSockets.Cost cost = PlainSockets.cost(FLOOR_SOCKETS, each);
    return String.format(
        Locale.ROOT,
        "floor: %d plain sockets carry the same bytes in %.3f s, and their senders take %s",
        FLOOR_SOCKETS,
        times * cost.seconds(),
        cost(times * cost.senderCoreSeconds()));
  }

  /** An entry counts once, however many subscribers got it. */
  private String cost(double coreSeconds) {
    return String.format(
        Locale.ROOT,
        "%.2f core-s, %.2f core-us a detection, %.1f core-ns an entry",
        coreSeconds,
        1e6 * coreSeconds / detections(),
        1e9 * coreSeconds / entries());
  }

  /** To every prompt subscriber that was taken, which all the bulky ones must be. */
  private boolean isAllDelivered() {
    return measured.isInTime()
        && followers.stream().noneMatch(it -> it.refusal.isPresent() && it.taste.group().isBulky());
  }

  private boolean isPaced() {
    return measured.intervalSeconds() > 0;
  }

  private List<StreamFollower> taken(Predicate<Group> groups) {
    return followers.stream()
        .filter(each -> each.refusal.isEmpty() && groups.test(each.taste.group()))
        .toList();
  }

  private long unfinished() {
    return taken(_ -> true).stream()
        .filter(each -> each.holdings.completeThrough() < until)
        .count();
  }

  private double detections() {
    return outcomes.stream().mapToLong(Outcome::detections).sum();
  }

  private double entries() {
    return outcomes.stream().mapToLong(Outcome::entries).sum();
  }
}
