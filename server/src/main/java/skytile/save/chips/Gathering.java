package skytile.save.chips;

import java.time.Duration;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import skytile.cluster.Timeouts;
import skytile.exposure.Assembly;
import skytile.exposure.CheckedExposure;
import skytile.exposure.ChipRows;
import skytile.exposure.Chips;
import skytile.exposure.DeclaredCamera;
import skytile.exposure.Exposure;
import skytile.exposure.GivenCoverage;
import skytile.exposure.Heading;
import skytile.save.chips.ChipRequests.ChipBody;
import skytile.save.chips.ChipRequests.ChipHeading;
import skytile.save.chips.ChipRequests.ChipOffer;
import skytile.save.ledger.Terms;

/**
 * The chips of one exposure that have come so far, and the rule of when they are saved. It has no
 * clock and starts nothing.
 *
 * <p>It is due once every chip of the camera has come or is said to be missing. Short of that it is
 * due only with enough chips, once its {@link Deadline} has passed. If its content is known from a
 * receipt, the rule is that of {@link ResentChips}.
 */
final class Gathering {
  /** A chip is expected this long after the last word of it. */
  static final Duration IN_TRANSIT = Timeouts.LATE;

  /** Where the camera has no deadline. It is under the wait that the status calls a problem. */
  private static final Duration MORE_COVERAGE = Duration.ofSeconds(5);

  /** Stands for the coverage among the parts of an exposure, which are otherwise its chips. */
  private static final int WHOLE_COVERAGE = -1;

  /** What has come, at one moment. Any thread may use it. */
  record Batch(
      Heading heading, List<ChipRows> chips, GivenCoverage coverage, boolean partialCoverage)
      implements DueChips {
    @Override
    public Optional<Exposure> assemble(int maxRows) {
      CheckedExposure checked = Assembly.join(heading, chips, coverage, maxRows);
      if (checked.misfit().isPresent() && !partialCoverage) {
        throw checked.misfitRefusal();
      }
      return Optional.of(checked.exposure());
    }
  }

  private final Heading first;
  private final Piles piles = new Piles();
  private final Map<Integer, Long> expectedUntilNanos = new HashMap<>();
  private final Map<Integer, Long> cameNanos = new HashMap<>();
  private final ResentChips resent = new ResentChips();
  private Terms terms;
  private boolean jump;
  private boolean hasNews;
  private long lastNewsNanos;
  private long retryNanos;

  Gathering(ChipHeading sent, long nowNanos) {
    first = sent.heading();
    terms = new Terms(sent.terms().columns(), Optional.empty(), Optional.empty());
    lastNewsNanos = nowNanos;
    retryNanos = nowNanos;
  }

  /** Its first request's. */
  Heading heading() {
    return first;
  }

  boolean isFor(Heading other) {
    return other.id() == first.id() && other.mjd() == first.mjd() && other.band() == first.band();
  }

  /** Whether their chips would be one exposure in the hands of one sender. */
  boolean isNear(Gathering other) {
    return first.band() == other.first.band()
        && Math.abs(first.mjd() - other.first.mjd()) <= 1.0 / 86_400;
  }

  /** With any receipts that its requests gave. */
  Terms terms() {
    return terms;
  }

  boolean jump() {
    return jump;
  }

  int size() {
    return piles.sum().chips().size();
  }

  long bytes() {
    return piles.bytes() + resent.bytes();
  }

  /** Whether no request stands. */
  boolean isEmpty() {
    return piles.isEmpty();
  }

  boolean holds(ChipOffer offer) {
    return piles.holds(offer);
  }

  /** Its chips, but for those that have since come with the time or band of one of these. */
  int votesAgainst(List<Gathering> rivals) {
    return (int)
        present().stream()
            .filter(chip -> rivals.stream().noneMatch(it -> it.gotLater(chip, this)))
            .count();
  }

  private boolean gotLater(int chip, Gathering other) {
    return piles.sum().chips().containsKey(chip)
        && cameNanos.getOrDefault(chip, 0L) - other.cameNanos.getOrDefault(chip, 0L) > 0;
  }

  /** Notes that chips are on their way. None stands for the whole coverage. */
  void expect(List<Integer> coming, long nowNanos) {
    for (int chip : partsOf(coming)) {
      expectedUntilNanos.put(chip, nowNanos + IN_TRANSIT.toNanos());
    }
  }

  static List<Integer> partsOf(ChipHeading sent) {
    return partsOf(sent.chips());
  }

  private static List<Integer> partsOf(List<Integer> chips) {
    return chips.isEmpty() ? List.of(WHOLE_COVERAGE) : chips;
  }

  /** The {@linkplain #partsOf parts} that it waits for. */
  List<Integer> lacks(DeclaredCamera camera) {
    return Stream.concat(
            awaited(camera).stream().boxed(),
            Stream.of(WHOLE_COVERAGE).filter(_ -> awaitsCoverage(camera)))
        .toList();
  }

  /** Those that came alone, from no watcher, and have rows. */
  int loneCoverages() {
    return Collections.frequency(piles.loneCoverages(), true);
  }

  /** One with no rows says that no more will come. */
  boolean hasFewerLoneCoveragesThan(int usual) {
    return !piles.loneCoverages().contains(false) && loneCoverages() < usual;
  }

  /** The {@linkplain #partsOf parts} that have come. */
  List<Integer> has(DeclaredCamera camera) {
    return Stream.concat(
            present().stream().boxed(),
            Stream.of(WHOLE_COVERAGE).filter(_ -> !awaitsCoverage(camera)))
        .toList();
  }

  static boolean isCoverage(List<Integer> parts) {
    return parts.equals(List.of(WHOLE_COVERAGE));
  }

  /** Notes that some sender was told to come back at this time. */
  void expectRetry(long atNanos) {
    retryNanos = later(retryNanos, atNanos);
  }

  /** Why it cannot take this request. */
  Optional<String> objection(ChipHeading sent) {
    return terms
        .receipt()
        .filter(own -> !sent.terms().receipt().orElse(own).agreesWith(own))
        .map(_ -> "other chips of exposure %s came with another receipt".formatted(first.id()));
  }

  /**
   * A mere repeat does not restart the deadline, or senders that keep retrying would put it off for
   * ever. A watcher makes a new offer only if it has found something, and so that does.
   */
  void add(ChipHeading sent, ChipBody body, long nowNanos) {
    List<?> before = piles.sum().content();
    boolean isNewOffer = sent.offer().filter(it -> !holds(it)).isPresent();
    piles.add(sent, body);
    resent.add(sent, body);
    body.rows().forEach(it -> cameNanos.put(it.chip(), nowNanos));
    terms =
        new Terms(
            terms.columns(),
            terms.receipt().or(sent.terms()::receipt),
            terms.previousReceipt().or(sent.terms()::previousReceipt));
    jump |= sent.jump();
    if (isNewOffer || !piles.sum().content().equals(before)) {
      noteNews(nowNanos);
    }
  }

  /** Forgets these offers, and returns whether it held any. */
  boolean withdraw(Predicate<ChipOffer> which, long nowNanos) {
    boolean heldAny = piles.withdraw(which);
    if (heldAny) {
      noteNews(nowNanos);
    }
    return heldAny;
  }

  private void noteNews(long nowNanos) {
    hasNews = true;
    resent.noteNews();
    lastNewsNanos = nowNanos;
  }

  /** The camera's chips that it waits for. */
  BitSet awaited(DeclaredCamera camera) {
    BitSet awaited = camera.without(present());
    awaited.andNot(piles.sum().missing());
    return awaited;
  }

  /** A coverage may leave a chip out, or leave it to another, and only a deadline tells which. */
  boolean awaitsCoverage(DeclaredCamera camera) {
    return camera.coverage()
        && (!hasSomeCoverage() || (mayGoShort(camera) && !piles.withoutCoverage().isEmpty()));
  }

  private boolean hasSomeCoverage() {
    return present().stream().allMatch(piles.sum().covered()::get);
  }

  /** The camera's. Without one, it gives up nothing but more coverage. */
  Optional<Duration> deadline(DeclaredCamera camera) {
    return camera
        .deadline()
        .or(() -> Optional.of(MORE_COVERAGE).filter(_ -> lacksOnlyOutlines(camera)));
  }

  private boolean lacksOnlyOutlines(DeclaredCamera camera) {
    return camera.coverage() && awaited(camera).isEmpty() && hasSomeCoverage();
  }

  private BitSet present() {
    return piles.sum().present();
  }

  boolean isWhole(DeclaredCamera camera) {
    return awaited(camera).isEmpty() && !awaitsCoverage(camera);
  }

  boolean isResend() {
    return terms.receipt().isPresent();
  }

  Duration sinceNews(long nowNanos) {
    return Duration.ofNanos(nowNanos - lastNewsNanos);
  }

  /** Since anything new came, or was expected. It is negative while something is. */
  Duration quietFor(long nowNanos) {
    Pile all = piles.sum();
    long since = later(lastNewsNanos, retryNanos);
    for (Map.Entry<Integer, Long> expected : expectedUntilNanos.entrySet()) {
      int chip = expected.getKey();
      if (chip == WHOLE_COVERAGE
          ? !all.covered().equals(Chips.all())
          : !all.chips().containsKey(chip)) {
        since = later(since, expected.getValue());
      }
    }
    return Duration.ofNanos(nowNanos - since);
  }

  /**
   * Why it cannot be saved until some chips are replaced. They stay until then, so that no deadline
   * gives them up. A resend has the content that was saved, whoever sends it.
   */
  Optional<String> mixOfUnits() {
    return Optional.of(piles.sum().inOtherUnits())
        .filter(it -> !it.isEmpty() && !isResend())
        .map(
            it ->
                ("chips %s come from a skytile before release 5.1, which does not convert the"
                        + " survey's own flux columns as other senders of this exposure do."
                        + " Upgrade it")
                    .formatted(Chips.format(it)));
  }

  /** Those that have yet to come, or to come again in the units of the rest. */
  BitSet awaitedAnew(DeclaredCamera camera) {
    BitSet awaited = awaited(camera);
    mixOfUnits().ifPresent(_ -> awaited.or(piles.sum().inOtherUnits()));
    return awaited;
  }

  /** The {@link #mixOfUnits}, if this request has any of those chips. */
  Optional<String> mixOfUnitsBy(ChipHeading sent) {
    return mixOfUnits()
        .filter(_ -> piles.sum().inOtherUnits().intersects(Chips.setOf(sent.chips())));
  }

  /** What should be saved now, if anything. The same is not given twice. */
  Optional<Batch> due(DeclaredCamera camera, boolean isPastDeadline, long nowNanos) {
    if (!hasNews
        || mixOfUnits().isPresent()
        || !(isWhole(camera) || (isPastDeadline && mayGoShort(camera)))) {
      return Optional.empty();
    }
    hasNews = false;
    return Optional.of(batch(camera.chipSet()));
  }

  /** The same for a resend, under all the cameras that the survey has had. */
  Optional<DueChips> dueAsResend(List<DeclaredCamera> cameras, long nowNanos) {
    return resent.due(this, cameras, quietFor(nowNanos));
  }

  /** What has come so far, from a camera of these chips. */
  Batch batch(BitSet ofCamera) {
    BitSet missing = (BitSet) ofCamera.clone();
    missing.or(piles.sum().missing());
    missing.andNot(present());
    return new Batch(
        new Heading(first.id(), first.mjd(), first.band(), missing.stream().boxed().toList()),
        List.copyOf(piles.sum().chips().values()),
        piles.sum().coverage(),
        piles.sum().partialCoverage());
  }

  /** Whether a deadline could save it as it is. */
  boolean mayGoShort(DeclaredCamera camera) {
    BitSet counted = camera.chipSet();
    counted.and(present());
    return !isResend() && (counted.cardinality() >= camera.atLeast() || lacksOnlyOutlines(camera));
  }

  private static long later(long oneNanos, long otherNanos) {
    return otherNanos - oneNanos > 0 ? otherNanos : oneNanos;
  }
}
