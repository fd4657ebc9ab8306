package skytile.save.chips;

import java.time.Duration;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import skytile.cluster.Timeouts;
import skytile.exposure.Assembly;
import skytile.exposure.CheckedExposure;
import skytile.exposure.ChipRows;
import skytile.exposure.Chips;
import skytile.exposure.ContentHash;
import skytile.exposure.DeclaredCamera;
import skytile.exposure.Exposure;
import skytile.exposure.GivenCoverage;
import skytile.exposure.Heading;
import skytile.exposure.UploadReceipt;
import skytile.save.chips.ChipRequests.ChipBody;
import skytile.save.chips.ChipRequests.ChipHeading;
import skytile.save.ledger.Terms;

/**
 * The chips of one exposure that have come so far, and the rule of when they are saved. It has no
 * clock and starts nothing.
 *
 * <p>It is due once every chip of the camera has come or is said to be missing. Short of that it is
 * due only with enough chips, after a deadline in which none has come or was expected. If its
 * content is known from a receipt, no deadline applies: chips that have stopped coming are tried
 * against that content, and otherwise wait.
 */
final class Gathering {
  /** A chip is expected this long after the last word of it. */
  static final Duration IN_TRANSIT = Timeouts.LATE;

  /** Stands for the coverage among the chips that are expected. */
  private static final int WHOLE_COVERAGE = -1;

  /**
   * What has come, at one moment. Any thread may use it.
   *
   * @param content what it must add up to, if that is known
   */
  record Batch(
      Heading heading,
      List<ChipRows> chips,
      GivenCoverage coverage,
      boolean partialCoverage,
      boolean isWhole,
      Optional<ContentHash> content) {
    /** Empty if it is not yet the content that is known. Throws what a whole upload would. */
    Optional<Exposure> assemble(int maxRows) {
      CheckedExposure checked = Assembly.join(heading, chips, coverage, maxRows);
      if (content.filter(it -> it.equals(ContentHash.of(checked.exposure()))).isPresent()) {
        return Optional.of(checked.exposure());
      }
      if (content.isPresent() && !isWhole) {
        return Optional.empty();
      }
      if (checked.misfit().isPresent() && !partialCoverage) {
        throw checked.misfitRefusal();
      }
      return Optional.of(checked.exposure());
    }
  }

  private final Heading first;
  private final NavigableMap<Integer, ChipRows> chips = new TreeMap<>();
  private final Map<Integer, Long> expectedUntilNanos = new HashMap<>();

  /** The chips that may have lost a detection, by the chip whose table raised the doubt. */
  private final Map<Integer, BitSet> doubtsOfChip = new HashMap<>();

  private final BitSet willNotCome = new BitSet();
  private final BitSet covered = new BitSet();
  private GivenCoverage coverage = GivenCoverage.NONE;
  private Terms terms;
  private boolean jump;
  private boolean partialCoverage;
  private boolean hasNews;
  private long lastNewsNanos;

  Gathering(ChipHeading sent, long nowNanos) {
    first = sent.heading();
    terms = new Terms(sent.terms().columns(), Optional.empty(), Optional.empty());
    lastNewsNanos = nowNanos;
  }

  /** Its first request's. */
  Heading heading() {
    return first;
  }

  boolean isFor(Heading other) {
    return other.id() == first.id() && other.mjd() == first.mjd() && other.band() == first.band();
  }

  /** With any receipts that its requests gave. */
  Terms terms() {
    return terms;
  }

  boolean jump() {
    return jump;
  }

  int size() {
    return chips.size();
  }

  long bytes() {
    return chips.values().stream().mapToLong(ChipRows::bytes).sum();
  }

  /** Notes that chips are on their way. None stands for the whole coverage. */
  void expect(List<Integer> coming, long nowNanos) {
    for (int chip : coming.isEmpty() ? List.of(WHOLE_COVERAGE) : coming) {
      expectedUntilNanos.put(chip, nowNanos + IN_TRANSIT.toNanos());
    }
  }

  /** Notes that some sender was told to come back at this time. */
  void expectRetry(long atNanos) {
    lastNewsNanos = later(lastNewsNanos, atNanos);
  }

  /** Why it cannot take this request. */
  Optional<String> objection(ChipHeading sent) {
    return terms
        .receipt()
        .filter(own -> !sent.terms().receipt().orElse(own).agreesWith(own))
        .map(_ -> "other chips of exposure %s came with another receipt".formatted(first.id()));
  }

  /**
   * Later rows of a chip replace earlier ones. A mere repeat does not restart the deadline, or
   * senders that keep retrying would put it off for ever.
   */
  void add(ChipHeading sent, ChipBody body, long nowNanos) {
    List<?> before = state();
    for (ChipRows rows : body.rows()) {
      chips.put(rows.chip(), rows);
      doubtsOfChip.put(rows.chip(), Chips.setOf(body.coverage().incomplete()));
    }
    BitSet incomplete = new BitSet();
    doubtsOfChip.values().forEach(incomplete::or);
    body.covers().forEach(covered::set);
    coverage = coverage.plus(body.coverage(), incomplete.stream().boxed().toList());
    sent.heading().missingChips().forEach(willNotCome::set);
    terms =
        new Terms(
            terms.columns(),
            terms.receipt().or(sent.terms()::receipt),
            terms.previousReceipt().or(sent.terms()::previousReceipt));
    jump |= sent.jump();
    partialCoverage |= body.partialCoverage();
    if (!state().equals(before)) {
      hasNews = true;
      lastNewsNanos = later(lastNewsNanos, nowNanos);
    }
  }

  private List<?> state() {
    return List.of(
        chips.values().stream().map(ChipRows::hash).toList(),
        coverage,
        covered.clone(),
        willNotCome.clone());
  }

  /** The camera's chips that it waits for. */
  BitSet awaited(DeclaredCamera camera) {
    BitSet awaited = camera.without(present());
    awaited.andNot(willNotCome);
    return awaited;
  }

  boolean awaitsCoverage(DeclaredCamera camera) {
    return camera.coverage() && !chips.keySet().stream().allMatch(covered::get);
  }

  private BitSet present() {
    return Chips.setOf(chips.keySet());
  }

  private boolean isWhole(DeclaredCamera camera) {
    return awaited(camera).isEmpty() && !awaitsCoverage(camera);
  }

  private Optional<ContentHash> content() {
    return terms.receipt().map(UploadReceipt::content);
  }

  /** Since anything new came, or was expected. It is negative while something is. */
  Duration quietFor(long nowNanos) {
    long since = lastNewsNanos;
    for (Map.Entry<Integer, Long> expected : expectedUntilNanos.entrySet()) {
      int chip = expected.getKey();
      if (chip == WHOLE_COVERAGE ? !covered.equals(Chips.all()) : !chips.containsKey(chip)) {
        since = later(since, expected.getValue());
      }
    }
    return Duration.ofNanos(nowNanos - since);
  }

  /** What should be saved now, if anything. The same is not given twice. */
  Optional<Batch> due(DeclaredCamera camera, long nowNanos) {
    if (!hasNews || !(isWhole(camera) || hasWaitedEnough(camera, nowNanos))) {
      return Optional.empty();
    }
    hasNews = false;
    BitSet missing = camera.chipSet();
    missing.or(willNotCome);
    missing.andNot(present());
    return Optional.of(
        new Batch(
            new Heading(first.id(), first.mjd(), first.band(), missing.stream().boxed().toList()),
            List.copyOf(chips.values()),
            coverage,
            partialCoverage,
            isWhole(camera),
            content()));
  }

  private boolean hasWaitedEnough(DeclaredCamera camera, long nowNanos) {
    Duration quiet = quietFor(nowNanos);
    if (content().isPresent()) {
      return quiet.compareTo(IN_TRANSIT) >= 0;
    }
    BitSet counted = camera.chipSet();
    counted.and(present());
    return counted.cardinality() >= camera.atLeast()
        && camera.deadlineSeconds().filter(seconds -> quiet.toNanos() >= seconds * 1e9).isPresent();
  }

  private static long later(long oneNanos, long otherNanos) {
    return otherNanos - oneNanos > 0 ? otherNanos : oneNanos;
  }
}
