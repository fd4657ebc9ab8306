package skytile.store.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import skytile.alert.Recipe;
import skytile.association.SearchArea;
import skytile.cluster.Charter;
import skytile.cluster.Member;
import skytile.cluster.Peers;
import skytile.cluster.Request;
import skytile.exposure.Band;
import skytile.exposure.Decision;
import skytile.exposure.Exposure;
import skytile.exposure.Ids;
import skytile.owner.AlertKeys;
import skytile.owner.AlertSource;
import skytile.owner.AlertSource.BuildAlerts;
import skytile.owner.AlertSource.ListAlerts;
import skytile.owner.ListScope;
import skytile.publish.lookup.TileLookups;
import skytile.save.access.Slicer;
import skytile.save.ledger.Lineage;
import skytile.save.register.Registers;
import skytile.store.shard.SegmentStore;
import skytile.store.shard.ShardStore;
import skytile.world.DirectLinks;
import skytile.world.ManualClock;
import skytile.world.SimulatedDisk;
import skytile.world.World;

/** Node 0 holds one alert on its disk, and its reads wait in a queue. */
class AbandonedReadsTest {
  private static final long OBJECT = 77;
  private static final ListAlerts LIVE =
      new ListAlerts(List.of(0), 1, 1, Recipe.NEWEST, ListScope.ALL, true, List.of(), false);
  private static final List<Member> MEMBERS = List.of(new Member(0, "0", 7400, "", true));

  private final ManualClock clock = new ManualClock();
  private final SimulatedDisk disk = new SimulatedDisk(1);
  private final Queue<Runnable> reads = new ArrayDeque<>();
  private final DirectLinks links = new DirectLinks();
  private final Peers other = new Peers(1, MEMBERS, clock, links.of(1));
  private final Peers owner = new Peers(0, MEMBERS, clock, links.of(0));

  @BeforeEach
  void serve() {
    ShardStore store = new SegmentStore(disk).open(0);
    Charter charter = new Charter(10, 2, 1, 1);
    Exposure exposure = Exposure.blank(1, 61_000, Band.R, 1);
    store.append(
        List.of(
            Slicer.cut(charter, exposure, Decision.ofRecipe1(new long[] {OBJECT}))
                .getFirst()
                .orElseThrow()),
        Lineage.unstamped(1));
    store.flush();
    Shards shards = new Shards(clock, Registers.holding(clock, exposure));
    Replica replica = shards.add(0);
    replica.opened(store);
    replica.proved();
    World world =
        new World(
            clock,
            clock,
            reads::add,
            reads::add,
            reads::add,
            reads::add,
            reads::add,
            clock::execute,
            clock::execute,
            new SplittableRandom(1));
    AnchorService.serve(world, owner, shards);
    new AlertSource(world, owner, shards);
    TileLookups.serve(owner, shards, world.queries());
    ShardPages.serve(world, owner, shards);
  }

  static Stream<Arguments> requests() {
    AlertKeys rows =
        new AlertKeys(new long[] {OBJECT}, new long[] {Ids.alertId(1, 0)}, new int[] {50});
    List<AlertSource.Order> orders = List.of(new AlertSource.Order(0, rows));
    return Stream.of(
            new AnchorService.Propose(
                1, List.of(new AnchorService.Patches(0, SearchArea.of(0, 99))), 0),
            LIVE,
            new AlertSource.FindAlert(List.of(0), Ids.alertId(1, 0)),
            new TileLookups.ReadLightCurve(0, 1, OBJECT, 0),
            new TileLookups.ListObjects(List.of(0), 1, new long[] {0, 99}, 9),
            new ShardPages.CopyCurves(0, 1, 0, 9),
            new ShardPages.CopyVisits(0, 1, 1, 9),
            new ListAlerts(List.of(0), 1, 1, Recipe.NEWEST, ListScope.ALL, false, List.of(), false),
            new BuildAlerts(orders, Recipe.NEWEST, true, true, List.of(), List.of(), true),
            new BuildAlerts(orders, Recipe.NEWEST, false, true, List.of(), List.of(), true))
        .flatMap(request -> Stream.of(true, false).map(isLocal -> Arguments.of(request, isLocal)));
  }

  @ParameterizedTest
  @MethodSource("requests")
  void onlyAReadThatIsStillWantedReachesTheDisk(Request<?> request, boolean isLocal) {
    Peers asker = isLocal ? owner : other;
    long before = disk.readBytes();
    asker.call(0, request).cancel(false);
    drain();
    assertThat(disk.readBytes()).isEqualTo(before);

    CompletableFuture<?> wanted = asker.call(0, request);
    drain();
    assertThat(wanted).isCompleted();
    assertThat(disk.readBytes()).isGreaterThan(before);
  }

  @ParameterizedTest
  @MethodSource("requests")
  void oneWhoStaysIsAnsweredThoughAnotherAskedFirstAndLeft(Request<?> request, boolean isLocal) {
    CompletableFuture<?> first = (isLocal ? owner : other).call(0, request);
    CompletableFuture<?> second = other.call(0, request);
    first.cancel(false);
    drain();
    assertThat(second).isCompleted();
  }

  private void drain() {
    assertThat(reads).isNotEmpty();
    while (!reads.isEmpty()) {
      reads.remove().run();
    }
  }
}
