package skytile.store.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import skytile.cluster.Charter;
import skytile.cluster.ClusterMap;
import skytile.cluster.Member;
import skytile.cluster.PeerHealth;
import skytile.cluster.Peers;
import skytile.cluster.Placement;
import skytile.exposure.Band;
import skytile.exposure.ContentHash;
import skytile.exposure.Decision;
import skytile.exposure.Exposure;
import skytile.exposure.ExposureRecord;
import skytile.exposure.Footprint;
import skytile.exposure.Slice;
import skytile.save.access.LedgerClient;
import skytile.save.access.Slicer;
import skytile.save.ledger.Lineage;
import skytile.save.ledger.Watermarks;
import skytile.save.register.Registers;
import skytile.sky.Healpix;
import skytile.sky.Pointing;
import skytile.store.shard.SegmentStore;
import skytile.store.shard.ShardStore;
import skytile.world.DirectLinks;
import skytile.world.ManualClock;
import skytile.world.SimulatedDisk;
import skytile.world.World;

/** Node 0 of two holds every shard, each on a disk of its own, with stars along the equator. */
class PointingsTest {

  private static final List<Member> MEMBERS =
      List.of(new Member(0, "0", 7400, "", true), new Member(1, "1", 7400, "", true));

  private static final Pointing TENTH = new Pointing(50, 0, 5);

  private final ManualClock clock = new ManualClock();
  private final Queue<Runnable> reads = new ArrayDeque<>();
  private List<SimulatedDisk> disks;
  private ClusterMap map;
  private PeerHealth health;
  private Pointings here;
  private Pointings there;
  private int readsRun;

  PointingsTest() {
    start(4);
  }

  private void start(int shardCount) {
    Charter charter = new Charter(10, 2, shardCount, 2);
    map = Placement.found(charter, MEMBERS);
    disks = IntStream.range(0, shardCount).mapToObj(SimulatedDisk::new).toList();
    Exposure stars = Exposure.blank(1, 61_000, Band.R, 100_000);
    Arrays.setAll(stars.keys(), row -> row);
    Arrays.setAll(stars.ra(), row -> row / 1000.0);
    long[] objects = Arrays.stream(stars.ra()).mapToLong(ra -> Healpix.index(29, ra, 0)).toArray();
    List<Optional<Slice>> slices = Slicer.cut(charter, stars, Decision.ofRecipe1(objects));
    Shards shards = new Shards(clock, Registers.empty(clock));
    for (int shard = 0; shard < disks.size(); shard++) {
      ShardStore store = new SegmentStore(disks.get(shard)).open(shard);
      store.append(List.of(slices.get(shard).orElseThrow()), Lineage.unstamped(1));
      store.flush();
      Replica replica = shards.add(shard);
      replica.opened(store);
      replica.proved();
    }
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
    DirectLinks links = new DirectLinks();
    Peers first = new Peers(0, MEMBERS, clock, links.of(0));
    Peers second = new Peers(1, MEMBERS, clock, links.of(1));
    health = first.health();
    here = new Pointings(world, first, () -> Optional.of(map), shards);
    there =
        new Pointings(
            world, second, () -> Optional.of(map), new Shards(clock, Registers.empty(clock)));
  }

  private long readBytes() {
    return disks.stream().mapToLong(SimulatedDisk::readBytes).sum();
  }

  /** Announces on the other node, and gives the shard of each read here, in order. */
  private List<Integer> announce(Pointing... pointings) {
    Arrays.stream(pointings).forEach(there::announce);
    List<Integer> order = new ArrayList<>();
    for (clock.advance(Duration.ZERO); !reads.isEmpty(); clock.advance(Duration.ZERO)) {
      assertThat(reads).hasSize(1);
      long[] before = disks.stream().mapToLong(SimulatedDisk::readBytes).toArray();
      reads.remove().run();
      readsRun++;
      IntStream.range(0, disks.size())
          .filter(it -> disks.get(it).readBytes() > before[it])
          .forEach(order::add);
    }
    return order;
  }

  @Test
  void aNodeReadsOnlyItsOwnShareOfAFieldAndThatOnce() {
    disks.forEach(SimulatedDisk::keepCold);
    long stored = disks.stream().mapToLong(SimulatedDisk::usedBytes).sum();
    assertThat(announce(TENTH, TENTH).stream().map(map::firstReplica)).containsOnly(0);
    assertThat(readBytes()).isBetween(stored / 24, stored / 8);
  }

  @Test
  void itAlsoReadsTheShareOfANodeThatIsAbsent() {
    disks.forEach(SimulatedDisk::keepCold);
    long stored = disks.stream().mapToLong(SimulatedDisk::usedBytes).sum();
    health.adopt(List.of(new PeerHealth.Absence(1, 5000)));
    assertThat(announce(TENTH, TENTH)).contains(0, 1, 2, 3);
    assertThat(readBytes()).isBetween(stored / 12, stored / 4);
  }

  @Test
  void aBacklogHasItsOwnShareOfTheNextFieldsReadOnceEach() {
    disks.forEach(SimulatedDisk::keepCold);
    assertThat(backlog(2, 20)).as("the next exposure is being decided already").isEmpty();
    List<Integer> one = backlog(3, 20, 20.1, 20.2);
    assertThat(one.stream().map(map::firstReplica)).containsOnly(0);
    assertThat(backlog(4, 40, 60, 80, 90)).hasSize(3 * one.size());
  }

  @Test
  void aBacklogLooksAtAFewShardsOfACachedFieldAndReadsAllOfAColdOne() {
    start(16);
    backlog(3, 20, 20, 20);
    assertThat(readsRun).isEqualTo(4);
    disks.forEach(SimulatedDisk::keepCold);
    backlog(3, 60, 60, 60);
    assertThat(readsRun).isEqualTo(4 + 8);
  }

  /** Exposures wait at these right ascensions. */
  private List<Integer> backlog(int count, double... ras) {
    List<ExposureRecord> saved =
        IntStream.range(0, ras.length)
            .mapToObj(
                at ->
                    new ExposureRecord(
                        2 + at,
                        61_000,
                        Band.R,
                        9,
                        new ContentHash(0, 0),
                        new Footprint(ras[at], 0, 2),
                        2))
            .toList();
    InvocationHandler answers =
        (_, method, arguments) ->
            method.getName().equals("peekAtExposures")
                ? CompletableFuture.completedFuture(saved.subList(0, (int) arguments[1]))
                : new Watermarks(1 + count, 1, 1, count);
    Object ledger =
        Proxy.newProxyInstance(
            getClass().getClassLoader(), new Class<?>[] {LedgerClient.class}, answers);
    new WaitingFields(clock, (LedgerClient) ledger, here::expect).advance(1);
    return announce();
  }

  @Test
  void ofACachedFieldOnlyTheIndexIsRead() {
    announce(TENTH);
    long cached = readBytes();
    disks.forEach(SimulatedDisk::keepCold);
    announce(TENTH);
    assertThat(readBytes() - cached).isGreaterThan(cached + 5_000 * 10);
  }

  @Test
  void theWholeSkyIsHeardOfButNotRead() {
    List<Pointing> heard = new ArrayList<>();
    Runnable stop = here.listen(heard::add);
    Pointing all = new Pointing(0, 90, 180);
    assertThat(announce(all)).isEmpty();
    stop.run();
    announce(TENTH);
    assertThat(heard).containsExactly(all);
  }
}
