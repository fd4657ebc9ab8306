package skytile.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Metrics;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.AfterEach;
import skytile.exposure.Band;
import skytile.exposure.Exposure;
import skytile.filter.Filter;
import skytile.filter.Where;
import skytile.limit.Holder;
import skytile.limit.Origin;
import skytile.limit.StreamLimits;
import skytile.owner.StreamPart;
import skytile.publish.chunk.ChunkBytes;
import skytile.publish.chunk.LongAlert;
import skytile.publish.range.Selection;
import skytile.publish.range.Selection.Bounds;
import skytile.publish.stream.OpenStream;
import skytile.publish.stream.Subscriber;
import skytile.world.Futures;

/** Nodes whose building takes simulated time and is counted, and readers that check their bytes. */
abstract class TimedDelivery {
  static final int ROWS = 1100;

  /** Its memory holds under three of the four fields, so one that returns is read again. */
  long spoolBytes = 9 << 20;

  static final Duration INTERVAL = Duration.ofSeconds(3);

  /** What it takes the node to send an alert with a very long history. */
  private static final long PAGING_NANOS = 100 * Timeline.MILLI;

  final List<Reader> readers = new ArrayList<>();
  private final Map<Long, Long> checksums = new HashMap<>();
  Site site;
  long last;

  /** Where readers begin. */
  long first = 1;

  long headNanos = 600_000;
  long historyNanos = 300_000;

  /** How many times as much a history costs if its neighbour is not read with it. */
  int scatteredCost = 1;

  int fields = 4;

  /** Whether readers take their steps in their clients' shares of the senders. */
  boolean sharesSenders;

  /** By how much the exposures' ids rise. */
  long idStep = 1;

  private final SimpleMeterRegistry meters = new SimpleMeterRegistry();
  long heads;
  long histories;

  final class Reader implements Subscriber {
    final int modulus;
    final Holder client = Holder.pinned(new Origin("client " + readers.size(), ""));
    final LongList alertIds = new LongArrayList();
    CompletableFuture<?> room = CompletableFuture.completedFuture(true);
    Site.Machine machine;
    OpenStream stream;
    final boolean history;
    long completed = first - 1;

    /** What an alert takes its reader, and what it takes the node to send. */
    long pauseNanos;

    long sendNanos;

    /** How long each of its steps waits for a thread that renders. */
    long renderNanos;

    int longAlerts;

    Reader(int modulus, Site.Machine at) {
      this(modulus, true, at);
    }

    Reader(int modulus, boolean history, Site.Machine at) {
      this.history = history;
      this.modulus = modulus;
      readers.add(this);
      connect(at);
    }

    void connect(Site.Machine to) {
      machine = to;
      Bounds bounds =
          alertIds.isEmpty()
              ? Bounds.between(first * idStep, Long.MAX_VALUE)
              : Bounds.after(alertIds.getLast());
      Optional<Filter> filter =
          Optional.of("alertId % " + modulus + " = 0").filter(_ -> modulus > 1).map(Where::parse);
      var selection = new Selection(bounds, StreamPart.WHOLE, filter, history);
      to.life.execute(
          () ->
              Futures.listen(
                  to.services.streams().open(selection, client),
                  opened -> {
                    stream = opened;
                    opened.deliverTo(this, executorOf(opened));
                  },
                  _ -> site.timeline.after(Timeline.SECOND, () -> connect(to))));
    }

    private Executor executorOf(OpenStream opened) {
      if (renderNanos > 0) {
        Executor costly = opened.newExecutor(() -> true, this::failed);
        return task -> site.timeline.after(renderNanos, () -> costly.execute(task));
      }
      return sharesSenders ? opened.newExecutor(() -> false, this::failed) : machine.life;
    }

    void freeze() {
      room = new CompletableFuture<>();
    }

    void wake() {
      room.complete(null);
    }

    @Override
    public CompletableFuture<?> room() {
      return room;
    }

    @Override
    public OptionalLong readerNanos() {
      return sendNanos > 0 && pauseNanos == 0 ? OptionalLong.of(0) : OptionalLong.empty();
    }

    @Override
    public int take(ChunkBytes chunk, int from, int to) {
      for (int row = from; row < to; row++) {
        CRC32C sum = new CRC32C();
        sum.update(chunk.alerts().view(row));
        if (history
            && checksums.computeIfAbsent(chunk.alertId(row), _ -> sum.getValue())
                != sum.getValue()) {
          throw new AssertionError("alert " + chunk.alertId(row) + " has other bytes than before");
        }
        alertIds.add(chunk.alertId(row));
      }
      if (pauseNanos + sendNanos > 0) {
        freeze();
        site.timeline.after((pauseNanos + sendNanos) * (to - from), this::wake);
      }
      return to;
    }

    @Override
    public void take(LongAlert alert) {
      longAlerts++;
      if (sendNanos > 0) {
        freeze();
        site.timeline.after(PAGING_NANOS, this::wake);
      }
    }

    @Override
    public void completed(long exposureId) {
      completed = exposureId / idStep;
    }

    @Override
    public void ended() {}

    @Override
    public void failed(Throwable why) {
      throw new AssertionError(why);
    }
  }

  @AfterEach
  void close() {
    site.close();
    Metrics.removeRegistry(meters);
  }

  static List<String> spoolFiles(Site.Machine node) {
    return node.disk.list().stream().filter(it -> it.startsWith("spool-")).toList();
  }

  int delivered() {
    return readers.stream().mapToInt(it -> it.alertIds.size()).sum();
  }

  void start(int nodes) {
    site = Site.where(it -> it.machines.size() == nodes && it.first.members().size() == nodes);
    site.streams =
        new StreamLimits(
            64,
            64,
            1 << 20,
            1 << 16,
            spoolBytes,
            new StreamLimits.Budget(1 << 21, 1 << 21, 1 << 17, 8, 1),
            new StreamLimits.Budget(1 << 20, 1 << 17, 1 << 17, 2, 1));
    Metrics.addRegistry(meters);
    site.restartAll();
    site.timeline.rest(Duration.ofSeconds(30));
    site.machines.forEach(this::observe);
  }

  /**
   * Counts what a node builds, and has heads and histories share one processor. A light alert costs
   * once, as {@link HeadLogSimulationTest} shows of a real head log.
   */
  private void observe(Site.Machine machine) {
    Set<Long> logged = new HashSet<>();
    long[] freeNanos = {machine.life.nanoTime(), machine.life.nanoTime()};
    OwnerCalls.intercept(
        machine,
        call -> {
          if (call.kind() == OwnerCalls.Kind.LISTING) {
            return CompletableFuture.completedFuture(null);
          }
          long before = workNanos();
          heads += call.givesHeads() ? call.alertIds().stream().filter(logged::add).count() : 0;
          histories += call.givesHeads() ? 0 : costOf(call.alertIds());
          long nowNanos = machine.life.nanoTime();
          int own = call.givesHeads() ? 0 : 1;
          long nanos = workNanos() - before;
          freeNanos[own] =
              Math.max(freeNanos[own], nowNanos) + (freeNanos[1 - own] > nowNanos ? 2 : 1) * nanos;
          CompletableFuture<Void> turn = new CompletableFuture<>();
          machine.life.schedule(
              Duration.ofNanos(freeNanos[own] - nowNanos), () -> turn.complete(null));
          return turn;
        });
  }

  /** A row costs its distance from the one before it in the call, up to that of a lone row. */
  private long costOf(List<Long> alertIds) {
    long cost = 0;
    long previous = -scatteredCost;
    for (long id : alertIds.stream().sorted().toList()) {
      cost += Math.min(scatteredCost, id - previous);
      previous = id;
    }
    return cost;
  }

  /** How often the owners have really worked out the mean alert's head. */
  double madeHeads() {
    var counters = meters.find("skytile.owner.heads").counters();
    return counters.stream().mapToDouble(Counter::count).sum() / ROWS / last;
  }

  private long workNanos() {
    return heads * headNanos + histories * historyNanos;
  }

  void assertAllHaveEverything() {
    site.timeline.runUntil(
        () -> readers.stream().allMatch(it -> it.completed == last), Duration.ofMinutes(10));
    LongList all = readers.getFirst().alertIds;
    assertThat(all.size()).isEqualTo((last + 1 - first) * ROWS).isEqualTo(checksums.size());
    for (Reader reader : readers) {
      assertThat(reader.alertIds.toLongArray())
          .isEqualTo(all.longStream().filter(id -> id % reader.modulus == 0).toArray());
    }
  }

  void save() {
    save(0.02, (int) ((last + 1) % fields));
  }

  /** All rows lie on one spot, as after failed astrometry. */
  void savePile() {
    save(0, -30);
  }

  private void save(double degreesApart, int dec) {
    Exposure exposure = Exposure.blank(++last * idStep, 61_000.0 + last, Band.R, ROWS);
    for (int row = 0; row < ROWS; row++) {
      exposure.keys()[row] = row;
      exposure.ra()[row] = 10 + row * degreesApart;
      exposure.dec()[row] = dec;
    }
    CompletableFuture<Object> saved = new CompletableFuture<>();
    site.insist(
        node -> node.ledger().save(exposure, exposure.id() - idStep, false), saved::complete);
    site.timeline.runUntil(saved::isDone, Duration.ofMinutes(1));
  }
}
