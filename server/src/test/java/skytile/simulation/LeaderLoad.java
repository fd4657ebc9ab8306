package skytile.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static skytile.simulation.Timeline.SECOND;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import skytile.catalog.CatalogShelf;
import skytile.cluster.Charter;
import skytile.cluster.ClusterMap;
import skytile.cluster.Member;
import skytile.cluster.Placement;
import skytile.cluster.Replication;
import skytile.control.Controller;
import skytile.exposure.Band;
import skytile.exposure.Exposure;
import skytile.heads.HeadLog;
import skytile.limit.StreamLimits;
import skytile.match.MatchSizes;
import skytile.node.Services;
import skytile.save.files.FileSettings;
import skytile.save.ledger.BacklogBound;
import skytile.save.register.RegisterStore;
import skytile.store.replica.TileSettings;
import skytile.store.shard.SegmentStore;
import skytile.world.Scheduler;
import skytile.world.SimulatedDisk;
import skytile.world.World;

/**
 * Measures the voters' control threads in a large simulated cluster: NODES SHARDS. Time is the
 * simulation's, and what a task costs is the processor time that it really takes. Every node asks
 * for its readiness every two seconds, as a load balancer would make it.
 */
public final class LeaderLoad {
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
  private static final Duration DEAD_AFTER = Duration.ofSeconds(15);

  /** A control thread that adds up its tasks. */
  private static final class Metered implements Scheduler {
    private final Life life;
    private long busyNanos;
    private long longestNanos;

    Metered(Life life) {
      this.life = life;
    }

    @Override
    public long nanoTime() {
      return life.nanoTime();
    }

    @Override
    public long currentTimeMillis() {
      return life.currentTimeMillis();
    }

    @Override
    public void schedule(Duration delay, Runnable task) {
      life.schedule(delay, () -> run(task));
    }

    @Override
    public void execute(Runnable task) {
      life.execute(() -> run(task));
    }

    private void run(Runnable task) {
      long startNanos = THREADS.getCurrentThreadCpuTime();
      task.run();
      long nanos = THREADS.getCurrentThreadCpuTime() - startNanos;
      busyNanos += nanos;
      longestNanos = Math.max(longestNanos, nanos);
    }
  }

  private final Timeline timeline = new Timeline(1);
  private final ClusterMap first;
  private final Links links;
  private final ModelLog log;
  private final List<Life> lives = new ArrayList<>();
  private final List<Metered> voters = new ArrayList<>();
  private final List<Services> nodes = new ArrayList<>();
  private long lastSent;

  private LeaderLoad(int count, int shards) {
    first =
        Placement.found(
            new Charter(10, 2, shards, 3),
            IntStream.range(0, count)
                .mapToObj(id -> new Member(id, "" + id, 7400, "zone " + id % 3, true))
                .toList());
    links = new Links(timeline, count);
    log = new ModelLog(timeline, links, first.voters());
    first.members().forEach(member -> start(member.id()));
  }

  public static void main(String[] args) {
    LeaderLoad cluster = new LeaderLoad(Integer.parseInt(args[0]), Integer.parseInt(args[1]));
    NodeLogs.heard(cluster.timeline, cluster::play);
  }

  private boolean play() {
    System.out.println("phase                    seconds  busy  longest task (ms)");
    phase("starting", 8, () -> {});
    phase("idle", 5, () -> {});
    phase("two exposures", 6, () -> IntStream.of(0, 3).forEach(this::sendAfter));
    phase("the leader dies", 6, () -> lives.get(log.leader().orElseThrow()).kill());
    phase("it is replaced", 16, () -> sendAfter(12));
    Services last = nodes.getLast();
    assertThat(last.ledger().lastWatermarks().lastPublished()).isEqualTo(lastSent);
    assertThat(last.ledger().map().orElseThrow().voters()).isNotEqualTo(first.voters());
    return true;
  }

  private void phase(String name, int seconds, Runnable start) {
    for (Metered voter : voters) {
      voter.busyNanos = 0;
      voter.longestNanos = 0;
    }
    start.run();
    timeline.rest(Duration.ofSeconds(seconds));
    Metered busiest =
        voters.stream().max(Comparator.comparingLong(it -> it.busyNanos)).orElseThrow();
    System.out.printf(
        "%-24s %7d %4d%% %18d%n",
        name,
        seconds,
        100 * busiest.busyNanos / (seconds * SECOND),
        busiest.longestNanos / 1_000_000);
  }

  /** Its detections are all over the sky, and so in every shard. */
  private void sendAfter(int seconds) {
    Exposure exposure = Exposure.blank(++lastSent, 61_000, Band.R, 20_000);
    Arrays.setAll(exposure.keys(), row -> row);
    Arrays.setAll(exposure.ra(), row -> row * 0.018);
    Arrays.setAll(exposure.dec(), row -> row % 97 * 0.5);
    timeline.after(
        seconds * SECOND,
        () -> {
          var _ = nodes.getLast().ledger().save(exposure, exposure.id() - 1, false);
        });
  }

  private void start(int id) {
    Life life = new Life(timeline);
    World plain = life.world();
    Scheduler loop = life;
    if (first.voters().contains(id)) {
      voters.add(new Metered(life));
      loop = voters.getLast();
    }
    StreamLimits.Budget budget = new StreamLimits.Budget(1 << 14, 1 << 14, 1 << 14, 1, 1);
    Services services =
        new Services(
            new World(
                loop,
                plain.workers(),
                plain.readers(),
                plain.files(),
                plain.background(),
                plain.delivery(),
                plain.queries(),
                plain.senders(),
                plain.slowSenders(),
                plain.random()),
            links.of(id, life),
            new SegmentStore(new SimulatedDisk(id)),
            new RegisterStore(new SimulatedDisk(id), RegisterStore.PAGE_ROWS),
            new SimulatedDisk(id),
            new SimulatedDisk(id),
            new HeadLog.Settings(() -> new SimulatedDisk(id), 0),
            CatalogShelf.EMPTY,
            _ -> log.of(id, life),
            new Services.Config(
                id,
                first.members(),
                () -> new Controller.Founding(first),
                Replication.of(3),
                new BacklogBound(120, Integer.MAX_VALUE),
                new FileSettings(
                    FileSettings.USUAL_INLINE_BYTES,
                    FileSettings.USUAL_GROUPED_BYTES,
                    0,
                    200,
                    1 << 20),
                DEAD_AFTER,
                /* isInLeadZone= */ false,
                new TileSettings(1 << 20, Duration.ofSeconds(3), 1 << 20),
                new StreamLimits(64, 64, 1 << 20, 1 << 14, 1 << 18, budget, budget),
                MatchSizes.USUAL,
                4096));
    services.start();
    timeline.after(
        timeline.random.nextLong(2 * SECOND),
        () ->
            life.every(
                Duration.ofSeconds(2),
                () -> {
                  var _ = services.ledger().ownStatus();
                }));
    lives.add(life);
    nodes.add(services);
  }
}
