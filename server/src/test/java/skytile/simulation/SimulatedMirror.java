package skytile.simulation;

import static skytile.simulation.Timeline.SECOND;

import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.Stream;
import skytile.catalog.CatalogShelf;
import skytile.cluster.Member;
import skytile.limit.StreamLimits;
import skytile.mirror.Mirror;
import skytile.save.register.RegisterStore;
import skytile.store.replica.TileSettings;
import skytile.store.shard.SegmentStore;
import skytile.world.SimulatedDisk;

/**
 * A mirror's machine, and everything that goes wrong with it. It may lose any bytes at any time.
 */
final class SimulatedMirror {
  private record Kind(String name, Runnable strike) {}

  final List<Supplier<SimulatedUpstream.Sender>> upstreams = new ArrayList<>();

  final FeedPath path;

  private final Site site;
  private final Timeline timeline;
  private final SplittableRandom random;
  private final String name;
  private final Site.Machine machine;
  private final List<SimulatedDisk> disks;
  private final Mirror.Config config;
  private final List<Mirror> started = new ArrayList<>();
  private boolean isHealed;
  private int pagesCopied;

  SimulatedMirror(Site site, String name, int connections) {
    this.site = site;
    this.name = name;
    timeline = site.timeline;
    random = timeline.random;
    path = new FeedPath(timeline);
    disks = Stream.generate(() -> new SimulatedDisk(random.nextLong())).limit(3).toList();
    machine =
        new Site.Machine(
            new Member(-1, name, 0, "", true), disks.getLast(), disks.get(1), disks.getFirst());
    StreamLimits.Budget budget = new StreamLimits.Budget(1 << 14, 1 << 14, 1 << 14, 2, 1);
    config =
        new Mirror.Config(
            connections,
            1L << random.nextInt(10, 24),
            new TileSettings(
                1L << random.nextInt(12, 20),
                Duration.ofMillis(random.nextInt(300, 8000)),
                1 << 20),
            new StreamLimits(64, 64, 1 << 20, 1 << 14, 1 << 18, budget, budget),
            "simulated",
            InetSocketAddress.createUnresolved(name, 0));
    start();
  }

  /** One that follows all of the site's nodes. */
  static SimulatedMirror of(Site site, int connections) {
    SimulatedMirror mirror = new SimulatedMirror(site, "mirror", connections);
    for (Site.Machine node : site.machines) {
      mirror.upstreams.add(
          () -> new SimulatedUpstream.Sender(node, node.services.feed(), node.services.replicas()));
    }
    return mirror;
  }

  long lastTaken() {
    return mirror().ledger().decided().last();
  }

  Mirror mirror() {
    return started.getLast();
  }

  SimulatedUpstream.Sender asSender() {
    return new SimulatedUpstream.Sender(machine, mirror().feed(), mirror().replicas());
  }

  /** Its routes ask the cluster before they deny anything. Here every request asks first. */
  Listener.Server asServer() {
    Mirror now = mirror();
    return new Listener.Server(
        machine, now.ledger(), now.replicas(), now.streams(), () -> now.ledger().catchUpPast(0));
  }

  boolean isReady() {
    return mirror().ledger().lastStatus().nodes().getFirst().reachable();
  }

  /** Its register and exposures, beside these shards. */
  Mirror.Storage storageWith(SimulatedDisk shards) {
    return new Mirror.Storage(
        disks.get(0),
        new RegisterStore(disks.get(0), site.pageRows),
        disks.get(1),
        new SegmentStore(shards));
  }

  SimulatedDisk registerDisk() {
    return disks.get(0);
  }

  SimulatedDisk exposuresDisk() {
    return disks.get(1);
  }

  SimulatedDisk shardsDisk() {
    return disks.get(2);
  }

  /** Stops it, and gives it a copy of the other's folder. */
  void takeFolderOf(SimulatedMirror other) {
    kill();
    for (int i = 0; i < disks.size(); i++) {
      disks.get(i).restore(other.disks.get(i).copy());
    }
  }

  void kill() {
    machine.life.kill();
  }

  String waitingFor() {
    return mirror().ledger().lastStatus().nodes().getFirst().waitingFor();
  }

  private void start() {
    machine.life = new Life(timeline);
    try {
      started.add(
          new Mirror(
              machine.life.world(),
              storageWith(disks.get(2)),
              machine.headLog(),
              CatalogShelf.EMPTY,
              new SimulatedUpstream(site, machine.life, upstreams, path, () -> pagesCopied++),
              config));
      mirror().start();
    } catch (UncheckedIOException _) {
      // One that cannot read its register stops, and its supervisor starts it again.
      machine.life.kill();
      timeline.after(SECOND, this::revive);
    }
  }

  private void revive() {
    if (machine.life.isDead()) {
      timeline.note("start " + name);
      start();
    }
  }

  void strikeAtRandom() {
    List<Kind> kinds =
        Stream.of(
                new Kind("kill", () -> stop(() -> {})),
                new Kind("power cut", this::cutPower),
                new Kind(
                    "power cut in mid-write",
                    () -> {
                      anyDisk().failAfter(random.nextInt(12));
                      later(2 * SECOND, this::cutPower);
                    }),
                new Kind("pause", this::pause),
                new Kind(
                    "cut link", () -> lasting(() -> path.isCut = true, () -> path.isCut = false)),
                new Kind(
                    "late slices",
                    () -> lasting(() -> path.lateShare = 0.2, () -> path.lateShare = 0)),
                new Kind(
                    "lost slices",
                    () -> lasting(() -> path.lostShare = 0.2, () -> path.lostShare = 0)),
                new Kind("trickling upstream", () -> afflictAnUpstream(path.trickling)),
                new Kind("stale cache", () -> afflictAnUpstream(path.stale)),
                new Kind(
                    "full disk",
                    () ->
                        lasting(
                            () -> disks.forEach(disk -> disk.fillUp(random.nextInt(2000))),
                            this::healDisks)),
                new Kind(
                    "passing disk errors",
                    () ->
                        lasting(
                            () -> anyDisk().failSome(Set.of(SimulatedDisk.Call.values()), 3),
                            this::healDisks)),
                new Kind("rot", () -> anyDisk().flipBit()),
                new Kind("lost file", () -> stop(anyDisk()::loseFile)),
                new Kind("wiped folder", () -> stop(anyDisk()::wipe)))
            .filter(_ -> random.nextInt(3) > 0)
            .toList();
    if (!kinds.isEmpty()) {
      strike(kinds, random.nextLong(SECOND, 8 * SECOND));
    }
  }

  private void strike(List<Kind> kinds, long meanGapNanos) {
    later(
        random.nextLong(2 * meanGapNanos),
        () -> {
          Kind kind = kinds.get(random.nextInt(kinds.size()));
          timeline.note(name + ": " + kind.name());
          kind.strike().run();
          strike(kinds, meanGapNanos);
        });
  }

  void heal() {
    isHealed = true;
    path.heal();
    healDisks();
    machine.life.pause(false);
    revive();
  }

  /** Restarts it with a bad sector in a file of its register's folder. */
  void spoil(String file) {
    disks.getFirst().spoil(file);
    restart();
  }

  void restart() {
    machine.life.kill();
    revive();
  }

  boolean isRunning() {
    return machine.life.isRunning();
  }

  boolean hasCopiedPages() {
    return pagesCopied > 0;
  }

  int pagesCopied() {
    return pagesCopied;
  }

  void close() {
    started.forEach(mirror -> mirror.streams().close());
  }

  void fillDisks() {
    disks.forEach(disk -> disk.fillUp(0));
  }

  void fillRegisterDisk() {
    disks.getFirst().fillUp(0);
  }

  void healDisks() {
    disks.forEach(SimulatedDisk::heal);
  }

  private SimulatedDisk anyDisk() {
    return disks.get(random.nextInt(disks.size()));
  }

  private void afflictAnUpstream(Set<Integer> afflicted) {
    int upstream = random.nextInt(upstreams.size());
    lasting(() -> afflicted.add(upstream), () -> afflicted.remove(upstream));
  }

  private void cutPower() {
    stop(() -> disks.forEach(SimulatedDisk::powerCut));
  }

  private void pause() {
    Life life = machine.life;
    lasting(() -> life.pause(true), () -> life.pause(false));
  }

  private void stop(Runnable whileDown) {
    machine.life.kill();
    lasting(whileDown, this::revive);
  }

  private void lasting(Runnable begin, Runnable end) {
    begin.run();
    later(timeline.delay(25 * SECOND), end);
  }

  private void later(long nanos, Runnable task) {
    timeline.after(
        nanos,
        () -> {
          if (!isHealed) {
            task.run();
          }
        });
  }
}
