package skytile.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;
import static skytile.publish.feed.SliceRange.SLICES;
import static skytile.simulation.Timeline.MILLI;
import static skytile.simulation.Timeline.SECOND;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skytile.cluster.Timeouts;
import skytile.publish.feed.SliceRange;

/** How long the feed keeps a far mirror waiting, on the simulation's clock. */
class FeedSimulationTest {
  private static final int EXPOSURES = 12;
  private static final Duration ONE_WAY = Duration.ofMillis(75);

  /** A round trip for the rows' hedges and one for the decision's, after the time to notice. */
  private static final Duration HEDGED = Duration.ofMillis(700);

  private final Iterator<Site> sites = Site.allWhere(each -> each.machines.size() == 3).iterator();
  private Site site;
  private Telescope telescope;
  private SimulatedMirror mirror;
  private FeedPath path;

  FeedSimulationTest() {
    openNextSite();
  }

  private void openNextSite() {
    site = sites.next();
    telescope = new Telescope(site, EXPOSURES);
    mirror = SimulatedMirror.of(site, 24);
    path = mirror.path;
    path.oneWayNanos = ONE_WAY.toNanos();
    site.timeline.rest(Duration.ofSeconds(20));
  }

  @AfterEach
  void close() {
    mirror.close();
    site.close();
  }

  /** For each exposure, from when a node knows its decision until the mirror holds it. */
  private List<Duration> waits() {
    List<Duration> waits = new ArrayList<>();
    for (int count = 1; count <= EXPOSURES; count++) {
      long id = telescope.exposures.get(count - 1).id();
      telescope.observeUpTo(count, MILLI);
      assertThat(
              site.timeline.runUntil(
                  () ->
                      site.machines.stream()
                          .anyMatch(it -> it.services.ledger().decided().last() >= id),
                  Duration.ofSeconds(60)))
          .isTrue();
      long decidedNanos = site.timeline.now();
      site.timeline.runUntil(() -> mirror.lastTaken() >= id, Duration.ofSeconds(60));
      waits.add(Duration.ofNanos(site.timeline.now() - decidedNanos));
      site.timeline.rest(Duration.ofMillis(12_770));
    }
    return waits;
  }

  /** About one exposure in fifty is hedged, so the share is judged over several sites. */
  @Test
  void anExposureCrossesTheLinkOnceAndWithoutARoundTrip() {
    int sentSlices = 0;
    for (int count = 0; count < 4; count++) {
      assertThat(waits()).allMatch(wait -> wait.compareTo(ONE_WAY.multipliedBy(3)) < 0);
      assertThat(path.sentSlices).isCloseTo(2 * SLICES * EXPOSURES, withinPercentage(2));
      sentSlices += path.sentSlices;
      close();
      openNextSite();
    }
    assertThat(sentSlices).isCloseTo(4 * 2 * SLICES * EXPOSURES, withinPercentage(1));
  }

  @Test
  void aSenderWithoutBbrKeepsItsConnectionsBusyUntilTheTelescopeStops() {
    path.forgetsWindows = true;
    assertThat(waits()).allMatch(wait -> wait.compareTo(HEDGED) < 0);

    path.emptyAnswers = 0;
    site.timeline.rest(Duration.ofSeconds(10));
    assertThat(path.emptyAnswers).as("one in 0.2 s on each connection").isGreaterThan(24 * 50);

    site.timeline.rest(Duration.ofMinutes(2));
    path.emptyAnswers = 0;
    site.timeline.rest(Duration.ofSeconds(40));
    assertThat(path.emptyAnswers).isLessThanOrEqualTo(2 * 24);
  }

  @Test
  void lateAndLostSlicesAreAskedForElsewhere() {
    path.lateShare = 0.02;
    path.lostShare = 0.01;

    List<Duration> waits = waits();

    assertThat(waits).allMatch(wait -> wait.compareTo(HEDGED.multipliedBy(2)) < 0);
    assertThat(path.sentSlices).isBetween(2 * SLICES * EXPOSURES + 1, 3 * SLICES * EXPOSURES);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void upstreamsThatTrickleAreOvertaken(int trickling) {
    for (int upstream = 0; upstream < trickling; upstream++) {
      path.trickling.add(upstream);
    }
    assertThat(waits())
        .allMatch(wait -> wait.compareTo(trickling == 1 ? HEDGED : Duration.ofSeconds(3)) < 0);
  }

  @Test
  void aNodeThatFreezesAsTheExposureIsDecidedCostsOneHedge() {
    int leader = site.machines.getFirst().services.ledger().lastStatus().leader();
    Life frozen = site.machines.get((leader + 1) % 3).life;
    // The telescope does not wait for it: it freezes as the first bytes of the rows leave.
    path.tamperFile =
        (_, range, copy) -> {
          if (range.kind() == SliceRange.Kind.ROWS && frozen.isRunning()) {
            frozen.pause(true);
            site.timeline.after(3 * SECOND, () -> frozen.pause(false));
          }
          return copy;
        };
    assertThat(waits()).allMatch(wait -> wait.compareTo(HEDGED) < 0);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void staleCachesCostARoundTripOrTwo(int caches) {
    for (int upstream = 0; upstream < caches; upstream++) {
      path.stale.add(upstream);
    }
    assertThat(waits()).allMatch(wait -> wait.compareTo(HEDGED) < 0);
  }

  @Test
  void oneUpstreamThatDamagesEveryFileDoesNotStopTheMirror() {
    path.tamperFile =
        (upstream, _, copy) ->
            upstream == 1 ? new FeedPath.Copy(copy.head(), new byte[copy.bytes().length]) : copy;
    assertThat(waits()).allMatch(wait -> wait.compareTo(Duration.ofSeconds(3)) < 0);
  }

  @Test
  void anUpstreamIsKeptWhileItsSlicesAreOnlySlow() {
    SimulatedMirror slow = new SimulatedMirror(site, "slow", 4);
    slow.upstreams.add(mirror::asSender);
    slow.path.trickling.add(0);
    site.timeline.rest(Duration.ofSeconds(5));

    telescope.observeUpTo(1, MILLI);
    site.timeline.runUntil(() -> slow.lastTaken() > 0, Duration.ofSeconds(60));

    assertThat(slow.lastTaken()).isPositive();
    assertThat(slow.path.connectionsMade).as("one for news, and four for slices").isEqualTo(5);

    slow.path.isCut = true;
    site.timeline.rest(Timeouts.SLOW.plusSeconds(2));
    assertThat(slow.path.connectionsMade).as("once all are silent").isGreaterThan(5);
    slow.close();
  }

  /** If the path stays slow for new connections too, every file must still come in the end. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anOnlyConnectionThatTricklesIsReplaced(boolean areNewOnesQuick) {
    telescope.observeUpTo(EXPOSURES, MILLI);
    site.timeline.rest(Duration.ofSeconds(5));
    SimulatedMirror late = new SimulatedMirror(site, "late", 1);
    late.upstreams.add(mirror::asSender);
    late.path.trickling.add(0);
    site.timeline.rest(Duration.ofSeconds(3));
    assertThat(late.lastTaken()).isZero();

    if (areNewOnesQuick) {
      late.path.heal();
    }

    assertThat(
            site.timeline.runUntil(
                () -> late.lastTaken() == telescope.lastAcknowledged(),
                Duration.ofSeconds(areNewOnesQuick ? 20 : 20 * EXPOSURES)))
        .isTrue();
    late.close();
  }

  @Test
  void mirrorsWithTheSameLongListFollowThreeEachAndTogetherAll() {
    Set<Integer> all = new HashSet<>();
    for (int i = 0; i < 12; i++) {
      SimulatedMirror other = SimulatedMirror.of(site, 3);
      other.upstreams.addAll(List.copyOf(other.upstreams));
      site.timeline.rest(Duration.ofSeconds(3));
      assertThat(other.path.connectedTo).hasSize(3);
      all.addAll(other.path.connectedTo);
      other.close();
    }
    assertThat(all).hasSize(6);
  }

  @Test
  void anUpstreamThatIsBehindGivesItsPlaceToAnother() {
    SimulatedMirror stuck = SimulatedMirror.of(site, 3);
    SimulatedMirror follower = new SimulatedMirror(site, "follower", 3);
    follower.upstreams.addAll(Collections.nCopies(3, stuck::asSender));
    site.timeline.rest(Duration.ofSeconds(10));
    follower.upstreams.add(mirror::asSender);
    stuck.fillDisks();

    telescope.observeUpTo(2, MILLI);

    long id = telescope.exposures.get(1).id();
    assertThat(site.timeline.runUntil(() -> follower.lastTaken() == id, Duration.ofSeconds(8)))
        .isTrue();
    List.of(stuck, follower).forEach(SimulatedMirror::close);
  }

  /** Only a decided exposure's record names its decision. */
  @ParameterizedTest
  @ValueSource(ints = {1, 300})
  void rowsSetOutBeforeTheirDecisionUnlessACrowdWouldDelayIt(int mirrors) {
    path.mirrors = mirrors;
    site.timeline.rest(Duration.ofSeconds(3));
    Set<Long> early = new HashSet<>();
    Set<Integer> rangeSizes = new HashSet<>();
    path.tamperFile =
        (_, range, copy) -> {
          if (range.after() > 0 && range.kind() == SliceRange.Kind.ROWS) {
            rangeSizes.add(range.to() - range.from());
            if (copy.head().exposure().decision().isEmpty()) {
              early.add(copy.head().exposure().id());
            }
          }
          return copy;
        };

    List<Duration> _ = waits();

    assertThat(early).hasSize(mirrors == 1 ? EXPOSURES - 1 : 0);
    rangeSizes.remove(1); // hedges
    assertThat(rangeSizes).containsExactly(mirrors == 1 ? SLICES / 24 : SLICES / 3);
  }
}
