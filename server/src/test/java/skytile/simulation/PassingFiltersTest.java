package skytile.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import skytile.exposure.Band;
import skytile.exposure.Exposure;
import skytile.exposure.Ids;
import skytile.filter.Where;
import skytile.owner.StreamPart;
import skytile.publish.range.Selection;

/** Subscribers come with new conditions, and leave at once. */
class PassingFiltersTest {
  private static final int SUBSCRIBERS = 200;
  private static final long STAY = 20 * Timeline.MILLI;

  private final Site site = Site.where(each -> each.machines.size() == 1);
  private final Site.Machine machine = site.machines.getFirst();
  private final Telescope telescope = new Telescope(site, 8);
  private final List<OwnerCalls.Call> builds = new ArrayList<>();
  private final List<OwnerCalls.Call> listings = new ArrayList<>();
  private Duration listingTakes = Duration.ZERO;
  private Supplier<CompletableFuture<Boolean>> gate = () -> CompletableFuture.completedFuture(true);

  @BeforeEach
  void observe() {
    telescope.observeUpTo(8, Timeline.SECOND);
    site.timeline.rest(Duration.ofMinutes(1));
    OwnerCalls.intercept(
        machine,
        call -> {
          CompletableFuture<Boolean> slowly = new CompletableFuture<>();
          machine.life.schedule(
              call.lists() ? listingTakes : Duration.ZERO, () -> slowly.complete(true));
          if (call.lists()) {
            listings.add(call);
          }
          if (call.kind() == OwnerCalls.Kind.LISTING) {
            return slowly;
          }
          builds.add(call);
          return CompletableFuture.allOf(slowly, gate.get());
        });
  }

  @AfterEach
  void close() {
    site.close();
  }

  @ParameterizedTest
  @CsvSource({"0, 0", "0, 1", "7, 0", "7, 1"})
  void anExposureIsListedAndScoredOnceAndALatecomerStillGetsItsAlerts(int index, int seconds) {
    listingTakes = Duration.ofSeconds(seconds);
    Exposure exposure = telescope.exposures.get(index);
    comeAndGo(exposure.id());
    assertHoldsThePositive(subscribe(exposure.id(), "flux > 0", 60 * Timeline.SECOND), exposure);
    assertThat(listings).hasSize(1);
    assertThat(built(false)).hasSize(exposure.size()).doesNotHaveDuplicates();
    assertThat(built(true)).hasSizeLessThanOrEqualTo(exposure.size()).doesNotHaveDuplicates();
  }

  @Test
  void replaysThatHaveLeftDoNotPileUpWork() {
    listingTakes = Duration.ofSeconds(100);
    telescope.exposures.subList(0, 4).forEach(exposure -> comeAndGo(exposure.id()));
    site.timeline.rest(Duration.ofMinutes(5));
    assertThat(listings.stream().map(OwnerCalls.Call::first).distinct()).hasSize(1);
  }

  @Test
  void subscribersThatMissedSeveralExposuresOfABurstAreLive() {
    comeAndGo(burst(8, Duration.ofSeconds(1)));
    assertThat(listings).singleElement().matches(OwnerCalls.Call::isLive);
  }

  @Test
  void aStartInABurstThatIsOverIsBehind() {
    long first = burst(8, Duration.ofSeconds(1));
    site.timeline.rest(Duration.ofSeconds(20));
    comeAndGo(first);
    assertThat(listings).singleElement().matches(listing -> !listing.isLive());
  }

  @Test
  void aStartMoreThanABacklogIntoABurstIsBehind() {
    comeAndGo(burst(44, Duration.ofMillis(300)));
    assertThat(listings).singleElement().matches(listing -> !listing.isLive());
  }

  @Test
  void ofThoseWhoAreBehindTheEarliestGoFirstSoThatTheyCatchUpWithTheOthers() {
    long first = burst(20, Duration.ofSeconds(1));
    site.timeline.rest(Duration.ofSeconds(20));
    List<CompletableFuture<Boolean>> gates = new ArrayList<>();
    gate =
        () -> {
          gates.add(new CompletableFuture<>());
          return gates.getLast();
        };
    for (long id = first + 15; id >= first; id--) {
      open(id, "flux IS NULL", 60 * Timeline.SECOND);
      pass(10 * Timeline.MILLI);
    }
    site.timeline.rest(Duration.ofSeconds(1)); // until all of them wait in the queue
    int begun = builds.size();
    // One turn comes free at a time, so requests are made in the order of their turns.
    for (int i = 0; i < gates.size(); i++) {
      gates.get(i).complete(true);
      site.timeline.rest(Duration.ofMillis(200));
    }
    List<Long> turns = built(false).subList(begun, 16);
    StringBuilder whose = new StringBuilder();
    for (int turn = 0; turn < turns.size(); turn++) {
      long earliest = Collections.min(turns.subList(turn, turns.size()));
      whose.append(turns.get(turn) == earliest ? 'E' : '-');
    }
    // Three turns of the earliest lie between any two of those that are shared.
    assertThat(whose).hasSizeGreaterThan(10).matches("E{0,3}(-EEE)+(-E{0,2})?");
  }

  private List<Long> built(boolean history) {
    return builds.stream()
        .filter(build -> build.givesHeads() != history)
        .flatMap(build -> build.alertIds().stream())
        .toList();
  }

  /** Gives the first id. */
  private long burst(int count, Duration gap) {
    long first = telescope.exposures.getLast().id() + 1;
    for (long id = first; id < first + count; id++) {
      Exposure next = Exposure.blank(id, 61_100, Band.R, 1);
      site.insist(node -> node.ledger().save(next, next.id() - 1, false), _ -> {});
      site.timeline.rest(gap);
    }
    return first;
  }

  @Test
  void aSubscriberGetsTheListingThatAnotherAskedForAndLeft() {
    listingTakes = Duration.ofSeconds(1);
    Exposure newest = telescope.exposures.getLast();
    subscribe(newest.id(), "flux > 1000", STAY);
    subscribe(newest.id(), "flux > 0", STAY);

    assertHoldsThePositive(subscribe(newest.id(), "flux > 0", 60 * Timeline.SECOND), newest);
    assertThat(listings).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 7})
  void chunksThatWaitAreDroppedWithTheirSubscribersAndOneWhoStaysAsksAgain(int index) {
    CompletableFuture<Boolean> unstuck = new CompletableFuture<>();
    gate = () -> unstuck;
    Exposure queued = telescope.exposures.get(index); // its chunk waits behind others
    telescope.exposures.forEach(exposure -> subscribe(exposure.id(), "flux > 0", Timeline.SECOND));
    int begun = builds.size();
    site.timeline.after(Timeline.SECOND, () -> unstuck.complete(true));

    assertHoldsThePositive(subscribe(queued.id(), "flux > 0", 60 * Timeline.SECOND), queued);
    assertThat(builds.subList(begun, builds.size()))
        .isNotEmpty()
        .allMatch(build -> build.first() == queued.id());
  }

  private static void assertHoldsThePositive(List<Long> got, Exposure exposure) {
    assertThat(got)
        .isNotEmpty()
        .containsExactlyInAnyOrderElementsOf(
            LongStream.range(0, exposure.size())
                .filter(row -> exposure.flux()[(int) row] > 0)
                .mapToObj(row -> Ids.alertId(exposure.id(), exposure.keys()[(int) row]))
                .toList());
  }

  private void comeAndGo(long exposureId) {
    for (int each = 0; each < SUBSCRIBERS; each++) {
      subscribe(exposureId, "flux > " + (1000 + each), STAY);
    }
  }

  /** The ids of the alerts that came in that time. */
  private List<Long> subscribe(long exposureId, String condition, long stayNanos) {
    List<Long> got = open(exposureId, condition, stayNanos);
    pass(stayNanos);
    return got;
  }

  /** A rest alone ends at its last event, which may be well short of its time. */
  private void pass(long nanos) {
    site.timeline.after(nanos, () -> {});
    site.timeline.rest(Duration.ofNanos(nanos));
  }

  private List<Long> open(long exposureId, String condition, long stayNanos) {
    Selection selection =
        new Selection(
            Selection.Bounds.between(exposureId, exposureId),
            StreamPart.WHOLE,
            Optional.of(Where.parse(condition)),
            true);
    Taker taker = new Taker(new ArrayList<>());
    site.ask(
        machine,
        node -> node.streams().open(selection),
        subscription -> {
          subscription.deliverTo(taker, machine.life);
          site.timeline.after(stayNanos, subscription::close);
        },
        taker::failed);
    return taker.alertIds();
  }
}
