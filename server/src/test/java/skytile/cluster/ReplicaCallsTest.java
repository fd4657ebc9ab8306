package skytile.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import skytile.world.DirectLinks;
import skytile.world.Futures;
import skytile.world.ManualClock;
import skytile.world.ReadTimes;

/** Node 0 takes 20 s, and is the first choice for every shard. Nodes 2 and 3 are dead. */
class ReplicaCallsTest {
  public record Read(List<Integer> shards) implements Request<List<Integer>> {}

  private record Asked(List<Integer> shards, Requester requester) {}

  private static final List<Integer> SHARDS = List.of(0, 1, 2, 3);
  private static final List<Member> MEMBERS =
      IntStream.range(0, 4).mapToObj(id -> new Member(id, "" + id, 7400, "", true)).toList();

  private final ManualClock clock = new ManualClock();
  private final DirectLinks network = new DirectLinks();
  private final Peers asker = peers(4);
  private final List<Asked> askedOfTheSlow = new ArrayList<>();

  @Test
  void aSlowLastReplicaIsLeftWithOnlyWhatNoOtherHas() {
    ReplicaCalls replicas = replicas(0, 1, 1, 2, 3);
    CompletableFuture<List<List<Integer>>> replies = replicas.ask(SHARDS, Read::new);
    clock.advance(Duration.ofSeconds(3));
    assertThat(askedOfTheSlow)
        .map(Asked::shards)
        .containsExactlyInAnyOrder(SHARDS, List.of(2), List.of(3));
    assertThat(askedOfTheSlow)
        .map(it -> it.requester().hasLeft())
        .containsExactly(true, false, false);

    clock.advance(Duration.ofSeconds(20));
    assertThat(replies.getNow(List.of()))
        .containsExactlyInAnyOrder(List.of(0, 1), List.of(2), List.of(3));
  }

  @ParameterizedTest
  @CsvSource({"true, true, true", "true, false, false", "false, false, false"})
  void aRequestFailsAtOnceOnlyIfEveryReplicaMeetsABug(boolean first, boolean second, boolean ends) {
    ReplicaCalls replicas = replicas(0, 1);
    for (int node : List.of(0, 1)) {
      RuntimeException failure =
          (node == 0 ? first : second)
              ? new IllegalStateException("a bug")
              : new UncheckedIOException(new IOException("a passing error"));
      peers(node).handle(Read.class, _ -> CompletableFuture.failedFuture(failure));
    }
    var replies = replicas.ask(List.of(0), Read::new);
    clock.advance(Duration.ofSeconds(1));

    assertThat(replies.isCompletedExceptionally()).isEqualTo(ends);
  }

  /** Node 1 is slow too, or has too little of it, or nobody is dead. */
  @ParameterizedTest
  @CsvSource({"20, 1, 2", "0, 2, 2", "20, 1, 1"})
  void itsCallIsKeptWhileMostOfItIsStillNeeded(int otherSeconds, int middle, int last) {
    ReplicaCalls replicas = replicas(otherSeconds, 1, middle, middle, last);
    CompletableFuture<List<List<Integer>>> replies = replicas.ask(SHARDS, Read::new);
    clock.advance(Duration.ofSeconds(20));

    assertThat(replies).isCompletedWithValue(List.of(SHARDS));
    assertThat(askedOfTheSlow).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({"3, false", "18, false", "28, false", "31, true"})
  void aNodeIsPassedOverUntilAWhileAfterItsSlowCall(int seconds, boolean isAsked) {
    ReplicaCalls replicas = replicas(0, 1, 2);
    var _ = replicas.ask(List.of(1), Read::new);
    clock.advance(Duration.ofSeconds(seconds));
    var _ = replicas.ask(List.of(0), Read::new);

    assertThat(askedOfTheSlow).hasSize(isAsked ? 2 : 1);
  }

  @ParameterizedTest
  @CsvSource({"1, 1, true", "0.9, 1, false", "0.04, 0.6, false", "0.6, 0.04, true"})
  void theReplicaWithTheWiderLinkIsAsked(double first, double second, boolean isFirstAsked) {
    ReplicaCalls replicas = replicas(0, 1);
    network.narrow(0, first);
    network.narrow(1, second);
    var replies = replicas.ask(List.of(0), Read::new);
    clock.advance(Duration.ofSeconds(1));

    assertThat(askedOfTheSlow).hasSize(isFirstAsked ? 1 : 0);
    assertThat(replies.isDone()).isNotEqualTo(isFirstAsked);
  }

  @Test
  void aReplicaWhoseSlowDiskAnswersEachCallJustInTimeIsPassedOver() {
    ReplicaCalls replicas = replicas(0, 1);
    ReadTimes disk = new ReadTimes(() -> 0);
    Peers slow = peers(0);
    slow.health().disclose(disk);
    slow.handle(
        Read.class,
        read -> {
          Duration each = Duration.ofMillis(50);
          for (int reads = 1; reads <= 20; reads++) {
            clock.schedule(each.multipliedBy(reads), () -> disk.note(each.toNanos()));
          }
          return answer(read, 1);
        });
    assertThatItIsPassedOver(replicas);
  }

  /**
   * Its disk gives so many MB a second, for so many seconds. The other replica would answer at
   * once.
   */
  @ParameterizedTest
  @CsvSource({"250, 60, 17, 18", "250, 8, 8, 11", "20, 60, 0, 3"})
  void aReadIsHedgedOnlyOnceItsDiskStopsStreamingOrItIsLongOverdue(
      long mbPerSecond, long seconds, int stillOpenAt, int doneAt) {
    ReplicaCalls replicas = replicas(0, 1);
    long startNanos = clock.nanoTime();
    Peers cold = peers(0);
    cold.health()
        .disclose(
            new ReadTimes(
                () ->
                    mbPerSecond
                        * Math.min(seconds * 1_000_000, (clock.nanoTime() - startNanos) / 1000)));
    cold.handle(Read.class, read -> answer(read, 25));

    var replies = replicas.ask(List.of(0), Read::new);
    clock.advance(Duration.ofSeconds(stillOpenAt));
    assertThat(replies).isNotDone();
    clock.advance(Duration.ofSeconds(doneAt - stillOpenAt));
    assertThat(replies).isCompletedWithValue(List.of(List.of(0)));
  }

  /** It makes heads for so many seconds. The other replica would answer at once. */
  @ParameterizedTest
  @CsvSource({
    "90, 80, 60, 17, 18",
    "33, 33, 60, 17, 18",
    "90, 80, 6, 6, 10",
    "90, 80, 0, 0, 3",
    "90, 30, 60, 0, 3",
    "10, 80, 60, 0, 3"
  })
  void aBusyNodeRepeatsNoWorkOfAnotherThatIsAsBusyAndGetsOn(
      int itsPercent, int askersPercent, int seconds, int stillOpenAt, int doneAt) {
    ReplicaCalls replicas = replicas(0, 1);
    Peers busy = peers(0);
    busy.health().effort().measure(() -> clock.nanoTime() / 100 * itsPercent, 1);
    asker.health().effort().measure(() -> clock.nanoTime() / 100 * askersPercent, 1);
    busy.handle(Read.class, read -> answer(read, 25));
    clock.advance(Duration.ofSeconds(3));
    for (int tenth = 0; tenth < 10 * seconds; tenth++) {
      clock.schedule(Duration.ofMillis(100L * tenth), busy.health().effort()::noteHeadway);
    }

    var replies = replicas.ask(List.of(0), Read::new);
    clock.advance(Duration.ofSeconds(stillOpenAt));
    assertThat(replies).isNotDone();
    clock.advance(Duration.ofSeconds(doneAt - stillOpenAt));
    assertThat(replies).isCompletedWithValue(List.of(List.of(0)));
  }

  @Test
  void aReplicaThatAnswersEachCallJustInTimeIsPassedOver() {
    ReplicaCalls replicas = replicas(0, 1);
    peers(0).handle(Read.class, read -> answer(read, 1));
    assertThatItIsPassedOver(replicas);
  }

  /** It has a third of its cores, and makes a few heads each second. */
  @Test
  void soIsASickOwnerThatSeemsAsBusyAsItsAsker() {
    ReplicaCalls replicas = replicas(1, 1);
    Peers sick = peers(0);
    sick.health().effort().measure(() -> clock.nanoTime() / 3, 1);
    asker.health().effort().measure(() -> clock.nanoTime() / 2, 1);
    clock.every(Duration.ofMillis(300), sick.health().effort()::noteHeadway);
    sick.handle(Read.class, read -> answer(read, 12));

    assertThat(callsIn(120, replicas)).isGreaterThan(70);
  }

  /** Both take the same time, or the rival a little less or far more, or both await an event. */
  @ParameterizedTest
  @CsvSource({"1000, 1000", "1000, 400", "500, 5000", "0, 0"})
  void aReplicaWhoseWorkIsLongKeepsItsCallsAndFewAreRepeated(int ownMillis, int rivalsMillis) {
    ReplicaCalls replicas = replicas(0, 1);
    int[] asked = new int[2];
    for (int node : List.of(0, 1)) {
      int millis = node == 0 ? ownMillis : rivalsMillis;
      peers(node)
          .handle(
              Read.class,
              read -> {
                asked[node]++;
                long toEvent = 1000L - Math.floorMod(clock.nanoTime() / 1_000_000, 1000) - node;
                return answer(read, Duration.ofMillis(millis > 0 ? millis : toEvent));
              });
    }

    assertThat(callsIn(600, replicas)).isLessThanOrEqualTo(asked[0]).isGreaterThan(500);
    assertThat(asked[1]).isBetween(1, asked[0] / 12);
  }

  /** As on starved cores, its calls take any time, and some none. Five are open at once. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void soIsOneWhoseCallsVaryAndItHasItsWorkBackOnceItIsWell(int seed) {
    Random random = new Random(seed);
    ReplicaCalls replicas = replicas(0, 1);
    int[] mostMillis = {1900};
    int[] repeats = {0};
    peers(0)
        .handle(
            Read.class,
            read ->
                answer(read, Duration.ofMillis(random.nextInt(1 + random.nextInt(mostMillis[0])))));
    peers(1)
        .handle(
            Read.class,
            read -> {
              repeats[0]++;
              return answer(read, Duration.ofMillis(random.nextInt(30)));
            });
    assertThat(callsIn(60, 5, replicas)).isGreaterThan(500);

    mostMillis[0] = 30;
    callsIn(1, 5, replicas);
    repeats[0] = 0;
    callsIn(10, 5, replicas);
    assertThat(repeats[0]).isZero();
  }

  @Test
  void noCallIsRepeatedWhileTheOtherOwnersTakeAsLong() {
    List<Read> asked = new ArrayList<>();
    for (int node : List.of(0, 1)) {
      peers(node)
          .handle(
              Read.class,
              read -> {
                asked.add(read);
                return answer(read, 1);
              });
    }
    List<List<Integer>> holders = List.of(List.of(0, 1), List.of(1, 0));
    ClusterMap map =
        new ClusterMap(1, new Charter(10, 2, 2, 2), MEMBERS, List.of(0, 1, 2), holders, 0);
    ReplicaCalls replicas = new ReplicaCalls(clock, asker, () -> Optional.of(map));
    for (int second = 0; second < 100; second++) {
      var _ = replicas.ask(map.allShards(), Read::new);
      clock.advance(Duration.ofSeconds(1));
    }

    assertThat(asked).hasSize(200);
  }

  @Test
  void noCallIsRepeatedWhileTheDiskStreamsOrLongCallsAreRare() {
    ReplicaCalls replicas = replicas(0, 1);
    List<Read> repeated = new ArrayList<>();
    peers(1)
        .handle(
            Read.class,
            read -> {
              repeated.add(read);
              return answer(read, 0);
            });
    Peers owner = peers(0);
    owner.handle(Read.class, read -> answer(read, 1));
    for (int exposure = 0; exposure < 50; exposure++) {
      var _ = replicas.ask(List.of(0), Read::new);
      clock.advance(Duration.ofSeconds(10));
    }
    owner.health().disclose(new ReadTimes(() -> clock.nanoTime() / 4));

    assertThat(callsIn(120, replicas)).isGreaterThan(100);
    assertThat(repeated).isEmpty();
  }

  private void assertThatItIsPassedOver(ReplicaCalls replicas) {
    assertThat(callsIn(60, replicas)).as("calls in a minute").isGreaterThan(300);
  }

  private int callsIn(int seconds, ReplicaCalls replicas) {
    return callsIn(seconds, 1, replicas);
  }

  /** Counts rounds of so many calls at once. Each follows the last answer of the one before. */
  private int callsIn(int seconds, int atOnce, ReplicaCalls replicas) {
    Supplier<CompletableFuture<?>> round =
        () ->
            Futures.all(
                Stream.generate(() -> replicas.ask(List.of(0), Read::new)).limit(atOnce).toList());
    int calls = 0;
    var open = round.get();
    for (int tenth = 0; tenth < 10 * seconds; tenth++) {
      clock.advance(Duration.ofMillis(100));
      if (open.isDone()) {
        calls++;
        open = round.get();
      }
    }
    return calls;
  }

  @Test
  void aCallUnderWayIsHedgedOnceItsLinkProvesNarrow() {
    var replies = replicas(0, 1).ask(List.of(0), Read::new);
    network.narrow(0, 0.1);
    clock.advance(Duration.ofMillis(200));

    assertThat(replies).isCompletedWithValue(List.of(List.of(0)));
  }

  @Test
  void aLastReplicaThatKeepsRefusingIsAskedEverMoreRarelyAndStillHeard() {
    ReplicaCalls replicas = replicas(0, 2);
    List<Long> askedNanos = new ArrayList<>();
    long readyNanos = clock.nanoTime() + Duration.ofSeconds(25).toNanos();
    peers(0)
        .handle(
            Read.class,
            read -> {
              askedNanos.add(clock.nanoTime());
              return clock.nanoTime() < readyNanos
                  ? Futures.unavailable("it is catching up")
                  : CompletableFuture.completedFuture(read.shards());
            });
    CompletableFuture<List<List<Integer>>> replies = replicas.ask(List.of(0), Read::new);
    clock.advance(Duration.ofSeconds(26));

    assertThat(replies).isCompletedWithValue(List.of(List.of(0)));
    assertThat(askedNanos).hasSizeBetween(25, 60);
  }

  @ParameterizedTest
  @CsvSource({"64", "256", "1000"})
  void aDeadNodesShardsFallEvenlyOnTheOthers(int shards) {
    peers(0).handle(Read.class, read -> answer(read, 0));
    peers(1).handle(Read.class, read -> answer(read, 0));
    List<List<Integer>> holders = Collections.nCopies(shards, List.of(2, 0, 1));
    ClusterMap map =
        new ClusterMap(1, new Charter(10, 2, shards, 3), MEMBERS, List.of(0, 1, 2), holders, 0);
    var replies =
        new ReplicaCalls(clock, asker, () -> Optional.of(map))
            .askInOrder(map.allShards(), ReplicaCalls.Patience.USUAL, Read::new);
    clock.advance(Duration.ofSeconds(5));

    assertThat(replies.getNow(List.of())).hasSize(2).allMatch(it -> it.size() > 0.35 * shards);
  }

  /** Each shard has node 0 and one more. Node 1 takes that many seconds. */
  private ReplicaCalls replicas(int otherSeconds, int... otherNodes) {
    peers(0)
        .handleWhileWanted(
            Read.class,
            (read, requester) -> {
              askedOfTheSlow.add(new Asked(read.shards(), requester));
              return answer(read, 20);
            });
    peers(1).handle(Read.class, read -> answer(read, otherSeconds));
    List<List<Integer>> holders =
        IntStream.of(otherNodes).mapToObj(node -> List.of(0, node)).toList();
    ClusterMap map =
        new ClusterMap(
            1, new Charter(10, 2, holders.size(), 2), MEMBERS, List.of(0, 1, 2), holders, 0);
    return new ReplicaCalls(clock, asker, () -> Optional.of(map));
  }

  private CompletableFuture<List<Integer>> answer(Read read, int seconds) {
    return answer(read, Duration.ofSeconds(seconds));
  }

  private CompletableFuture<List<Integer>> answer(Read read, Duration delay) {
    CompletableFuture<List<Integer>> answer = new CompletableFuture<>();
    clock.schedule(delay, () -> answer.complete(read.shards()));
    return answer;
  }

  private Peers peers(int id) {
    return new Peers(id, MEMBERS, clock, network.of(id));
  }
}
