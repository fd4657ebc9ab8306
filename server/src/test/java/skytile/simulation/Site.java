package skytile.simulation;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import skytile.catalog.CatalogShelf;
import skytile.cluster.Charter;
import skytile.cluster.ClusterMap;
import skytile.cluster.Member;
import skytile.cluster.Placement;
import skytile.cluster.Replication;
import skytile.control.Controller;
import skytile.exposure.ExposureRecord;
import skytile.exposure.RegisterRow;
import skytile.heads.HeadLog;
import skytile.limit.MemoryShare;
import skytile.limit.StreamLimits;
import skytile.match.MatchSizes;
import skytile.node.Services;
import skytile.save.files.FileSettings;
import skytile.save.files.Rotation;
import skytile.save.ledger.BacklogBound;
import skytile.save.ledger.Ledger;
import skytile.save.ledger.Watermarks;
import skytile.save.register.RegisterStore;
import skytile.store.replica.TileSettings;
import skytile.store.shard.SegmentStore;
import skytile.wire.StoredFormat;
import skytile.wire.Wire;
import skytile.world.Futures;
import skytile.world.SimulatedDisk;
import skytile.world.Unavailable;

/** The machines of one simulation, with a size and settings that the seed picks. */
final class Site {
  /** A machine, which outlives its processes. */
  static final class Machine {
    final Member member;
    final SimulatedDisk disk;
    final SimulatedDisk exposures;
    final SimulatedDisk register;
    final SimulatedDisk heads;
    final SimulatedDisk root = new SimulatedDisk(0);
    Life life;
    Services services;

    Machine(Member member, long seed) {
      this(member, new SimulatedDisk(seed), new SimulatedDisk(~seed), new SimulatedDisk(seed * 3));
    }

    Machine(Member member, SimulatedDisk disk, SimulatedDisk exposures, SimulatedDisk register) {
      this.register = register;
      heads = new SimulatedDisk(member.id());
      this.member = member;
      this.disk = disk;
      this.exposures = exposures;
    }

    HeadLog.Settings headLog() {
      return new HeadLog.Settings(() -> heads, HeadLog.DEFAULT_NIGHTS);
    }

    /**
     * Does the same to the folders of its shards, its exposure files, its register and its heads.
     */
    void eachFolder(Consumer<SimulatedDisk> action) {
      action.accept(disk);
      action.accept(exposures);
      action.accept(register);
      action.accept(heads);
    }
  }

  /** Between the zones of a cluster that is {@link #spread}. */
  static final Duration ROUND_TRIP = Duration.ofMillis(150);

  private static final long CLIENT_PATIENCE = 12 * Timeline.SECOND;

  final Timeline timeline;
  final Links links;
  final ModelLog log;
  final ClusterMap first;
  final List<Machine> machines = new ArrayList<>();
  private final List<Services> started = new ArrayList<>();
  final int maxBacklog;
  int maxBacklogDetections = Integer.MAX_VALUE;
  final Duration deadAfter;
  FileSettings files;
  StreamLimits streams;
  MatchSizes matching;
  final TileSettings tiles;
  final int pageRows;

  /** What the settings of a node ask for when it next starts. */
  Replication replication;

  /** By node, for those that next start with another memory than this process's. */
  final Map<Integer, Integer> memoryMib = new HashMap<>();

  /** What the settings of a node say when it next starts. */
  IntPredicate isInLeadZone = _ -> false;

  /** What a leader writes into an empty log. */
  Controller.Founding founding;

  private final Function<Member, Services.Config> config;

  Site(Timeline timeline) {
    this(timeline, 0, 0);
  }

  /** With at least so many machines, founders or not, and shards. */
  Site(Timeline timeline, int leastMachines, int leastShards) {
    this(timeline, 0, leastMachines, leastShards);
  }

  Site(Timeline timeline, int leastFounders, int leastMachines, int leastShards) {
    this(timeline, leastFounders, leastMachines, leastShards, UnaryOperator.identity());
  }

  /** With a change to the map that it is founded with. */
  Site(Timeline timeline, UnaryOperator<ClusterMap> founding) {
    this(timeline, 0, 0, 0, founding);
  }

  /** Six to eight founders, which take even the smallest exposures of a burst in turns. */
  static Site large(Timeline timeline) {
    Site site = new Site(timeline, timeline.random.nextInt(6, 9), 0, 10);
    FileSettings usual = site.files;
    var rotation = new Rotation.Settings(timeline.random.nextInt(3), 100 * Timeline.MILLI);
    site.files =
        new FileSettings(
            0,
            usual.groupedBytes() % 4096,
            usual.slackBytes(),
            usual.reserveBytes(),
            usual.scrubBytesPerSecond(),
            rotation);
    site.restartAll();
    return site;
  }

  private Site(
      Timeline timeline,
      int leastFounders,
      int leastMachines,
      int leastShards,
      UnaryOperator<ClusterMap> founding) {
    this.timeline = timeline;
    SplittableRandom random = timeline.random;
    int founders = Math.max(leastFounders, List.of(1, 3, 3, 3, 4, 5, 5, 6).get(random.nextInt(8)));
    int zones = random.nextInt(4);
    for (int id = 0,
            count = Math.max(leastMachines, founders + (founders == 1 ? 0 : random.nextInt(3)));
        id < count;
        id++) {
      Member member =
          new Member(id, String.valueOf(id), 7400, zones < 2 ? "" : "zone " + id % zones, true);
      machines.add(new Machine(member, random.nextLong()));
    }
    Charter charter =
        new Charter(
            random.nextInt(6, 14),
            random.nextInt(4) == 0 ? 10 : 2,
            Math.max(leastShards, random.nextInt(1, 13)),
            Math.min(3, founders));
    first =
        founding.apply(
            Placement.found(
                charter,
                IntStream.range(0, founders).mapToObj(id -> machines.get(id).member).toList()));
    this.founding = new Controller.Founding(first);
    replication = Replication.of(charter.replicas());
    links = new Links(timeline, machines.size());
    log = new ModelLog(timeline, links, first.voters());
    maxBacklog = random.nextBoolean() ? 120 : random.nextInt(1, 6);
    long slackBytes = 1L << random.nextInt(10, 18);
    deadAfter = Duration.ofSeconds(random.nextBoolean() ? 6 : 1800);
    tiles =
        new TileSettings(
            1L << random.nextInt(12, 20), Duration.ofMillis(random.nextInt(300, 8000)), 1 << 20);
    StreamLimits.Budget budget =
        new StreamLimits.Budget(1 << 14, 1 << 14, 1 << 14, random.nextInt(1, 5), 1);
    int chunkBytes = 1 << random.nextInt(9, 16);
    streams = new StreamLimits(64, 64, 1 << 20, chunkBytes, 64L * chunkBytes, budget, budget);
    // Rows take 300 to 700 bytes here, and a decision about half that.
    int inlineBytes = List.of(0, 0, 400, 2048).get(Long.numberOfTrailingZeros(slackBytes) % 4);
    int groupedBytes = List.of(0, 550, 4096).get((int) tiles.flushPeriod().toMillis() / 4 % 3);
    files = new FileSettings(inlineBytes, groupedBytes, slackBytes, 200, 1 << 20);
    pageRows =
        List.of(2, 5, RegisterStore.PAGE_ROWS)
            .get(Long.numberOfTrailingZeros(tiles.flushBytes()) % 3);
    // All batches are shared out, or some, or none.
    int draw = (int) tiles.flushPeriod().toMillis();
    int sharedFrom = List.of(0, 0, 6, Integer.MAX_VALUE).get(draw % 4);
    matching = new MatchSizes(sharedFrom, Math.max(sharedFrom, 1 << (draw % 7 * 2)));
    config =
        self ->
            new Services.Config(
                self.id(),
                Stream.concat(first.members().stream(), Stream.of(self)).distinct().toList(),
                () -> this.founding,
                replication,
                new BacklogBound(maxBacklog, maxBacklogDetections),
                files,
                deadAfter,
                isInLeadZone.test(self.id()),
                tiles,
                streams,
                matching,
                memoryMib.getOrDefault(self.id(), MemoryShare.PROCESS_MIB));
    timeline.note(
        "%s of %s machines found %s, backlog %s, dead after %s"
            .formatted(founders, machines.size(), charter, maxBacklog, deadAfter));
    machines.forEach(this::start);
  }

  /** The site of the lowest seed, from 1, that fits. */
  static Site where(Predicate<Site> fits) {
    return allWhere(fits).findFirst().orElseThrow();
  }

  /** The sites that fit, by rising seed and without end. */
  static Stream<Site> allWhere(Predicate<Site> fits) {
    return LongStream.iterate(1, seed -> seed + 1)
        .mapToObj(seed -> new Site(new Timeline(seed)))
        .filter(fits);
  }

  boolean hasThreeZones() {
    return first.members().stream().map(Member::zone).distinct().count() == 3;
  }

  /** Moves three zones far apart, and starts their nodes anew with the first as the lead zone. */
  void spread() {
    links.wayNanos = (from, to) -> from % 3 == to % 3 ? 0 : ROUND_TRIP.toNanos() / 2;
    isInLeadZone = node -> node % 3 == 0;
    restartAll();
  }

  void restartAll() {
    machines.forEach(machine -> machine.life.kill());
    machines.forEach(this::start);
  }

  Machine any() {
    return machines.get(timeline.random.nextInt(machines.size()));
  }

  void start(Machine machine) {
    int id = machine.member.id();
    Life life = new Life(timeline);
    machine.life = life;
    machine.services =
        new Services(
            life.world(),
            links.of(id, life),
            new SegmentStore(machine.disk),
            new RegisterStore(machine.register, pageRows),
            machine.exposures,
            machine.root,
            machine.headLog(),
            CatalogShelf.EMPTY,
            _ -> log.of(id, life),
            config.apply(machine.member));
    machine.services.start();
    started.add(machine.services);
  }

  /** Replaces the log with a snapshot that lists these exposures, as release 1 wrote one. */
  void useLogOfRelease1(List<ExposureRecord> old) {
    long last = old.getLast().id();
    Watermarks watermarks = new Watermarks(last, last, last, 0);
    Ledger.Snapshot snapshot =
        new Ledger.Snapshot(
            Optional.of(first),
            watermarks,
            old,
            Optional.empty(),
            Optional.empty(),
            List.of(),
            List.of(),
            0,
            List.of(),
            Optional.empty(),
            List.of(),
            List.of(),
            Optional.empty(),
            0,
            List.of(),
            Optional.empty());
    log.replaceWith(
        Wire.encode(new byte[] {StoredFormat.CURRENT}, Ledger.Snapshot.class, snapshot));
  }

  /** What a power cut would leave of a machine's register. */
  List<RegisterRow> durableRows(Machine machine) {
    SimulatedDisk left = new SimulatedDisk(0);
    for (String name : machine.register.list()) {
      machine.register.durable(name).stream().limit(1).forEach(bytes -> left.write(name, bytes));
    }
    RegisterStore store = RegisterStore.open(left);
    List<RegisterRow> rows = new ArrayList<>();
    for (long after = 0; after < store.end().exposureId(); after = rows.getLast().id()) {
      rows.addAll(store.rows(after, Long.MAX_VALUE));
    }
    return rows;
  }

  /** Frees the memory outside the heap that every process of this run had cached. */
  void close() {
    started.forEach(services -> services.streams().close());
  }

  /** Makes a request of a node as a client would, and calls back once, outside the node. */
  <T> void ask(
      Machine machine,
      Function<Services, CompletableFuture<T>> request,
      Consumer<T> onAnswer,
      Consumer<Throwable> onFailure) {
    CompletableFuture<T> answer = new CompletableFuture<>();
    Services services = machine.services;
    machine.life.execute(
        () ->
            Futures.listen(
                request.apply(services), answer::complete, answer::completeExceptionally));
    timeline.after(
        machine.life.isDead() ? Timeline.MILLI : CLIENT_PATIENCE,
        () -> answer.completeExceptionally(new Unavailable("no answer")));
    Futures.listen(
        answer,
        value -> timeline.after(0, () -> onAnswer.accept(value)),
        failure ->
            timeline.after(timeline.delay(200 * Timeline.MILLI), () -> onFailure.accept(failure)));
  }

  /** The same of any node, until one answers. Only a passing fault may get in the way. */
  <T> void insist(Function<Services, CompletableFuture<T>> request, Consumer<T> onAnswer) {
    ask(
        any(),
        request,
        onAnswer,
        failure -> {
          expectPassing(failure);
          insist(request, onAnswer);
        });
  }

  static void expectPassing(Throwable failure) {
    if (!(failure instanceof Unavailable)) {
      throw new AssertionError("a request failed for a reason that is no passing fault", failure);
    }
  }
}
