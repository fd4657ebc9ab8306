package skytile.owner;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import skytile.alert.Alerts;
import skytile.alert.Recipe;
import skytile.buffer.AlertBytes;
import skytile.coverage.LastLimits;
import skytile.exposure.Chips;
import skytile.exposure.Column;
import skytile.exposure.DetectionLayout;
import skytile.exposure.Edition;
import skytile.exposure.Extras;
import skytile.exposure.ExtrasBuffer;
import skytile.exposure.Withdrawals;
import skytile.store.read.FoundCurves;
import skytile.store.read.OpenCurves;
import skytile.store.shard.ShardStore;
import skytile.store.shard.UnsyncedDisk;
import skytile.wire.ByteSink;
import skytile.world.FolderDisk;

/**
 * Times, on one thread, each step from a shard to its alerts, in core-ns an alert. Arguments: an
 * empty FOLDER, and then cases of the form
 * STARS,HISTORY,DAYS_BETWEEN_VISITS,TIMED_VISITS[,WITHDRAWN[,COLUMNS,OF_HISTORIES]]. So many visits
 * are withdrawn, or with a minus as many that are of other fields. Declared columns are floats of
 * noise. The first case warms the compiler.
 */
public final class OwnerBench {
  private static final int VISITS_A_FLUSH = 40;

  private final Map<String, Long> nanos = new LinkedHashMap<>();

  private OwnerBench() {}

  public static void main(String[] args) {
    for (int arg = 1; arg < args.length; arg++) {
      new OwnerBench().run(Path.of(args[0], "case-" + arg), args[arg]);
    }
  }

  private void run(Path folder, String name) {
    String[] words = name.split(",", -1);
    int stars = Integer.parseInt(words[0]);
    int history = Integer.parseInt(words[1]);
    int timed = Integer.parseInt(words[3]);
    StaredShard shard = new StaredShard(new UnsyncedDisk(new FolderDisk(folder)), stars, 1);
    int gone = words.length > 4 ? Integer.parseInt(words[4]) : 0;
    Withdrawals withdrawals =
        new Withdrawals(
            LongStream.rangeClosed(1, Math.abs(gone))
                .map(nth -> gone > 0 ? nth * history / (gone + 1) : -nth)
                .mapToObj(id -> new Withdrawals.Withdrawal(id, Chips.parse("0"), history))
                .toList());
    List<Column> columns =
        IntStream.range(0, words.length > 6 ? Integer.parseInt(words[5]) : 0)
            .mapToObj(
                it -> new Column("own" + it, Column.Type.FLOAT, it < Integer.parseInt(words[6])))
            .toList();
    shard.filling = exposure -> exposure.with(noise(columns, exposure.size(), shard.random));
    Recipe recipe = Recipe.of(new Edition(3, columns));
    MeterRegistry meters = new SimpleMeterRegistry();
    HotObjects hot = new HotObjects(1 << 30, () -> 0);
    Owner owner = new Owner(hot, meters);
    Owner full = new Owner(new HotObjects(0, () -> 0), new SimpleMeterRegistry());
    for (int visit = 0; visit <= history + timed; visit++) {
      long id = shard.visit(60_000 + visit * Double.parseDouble(words[2]), Integer.MAX_VALUE);
      var reading = new Reading(shard.store, recipe, LastLimits.NONE, withdrawals);
      if (visit == history) {
        owner.heads(0, reading, shard.alerts(id, id));
      } else if (visit > history) {
        AlertKeys rows =
            time("list", () -> shard.alerts(id, id).measuredAs(recipe.schema().history()));
        Alerts light = time("hot head", () -> owner.heads(0, reading, rows));
        Owner fresh = new Owner(new HotObjects(1 << 30, () -> 0), new SimpleMeterRegistry());
        time("cold head", () -> fresh.heads(0, reading, rows));
        time("head with no room", () -> full.heads(0, reading, rows));
        time("walked light", () -> reading.walk(rows, null));
        time("walked whole", () -> reading.walkWhole(rows));
        AlertBytes.Builder out = new AlertBytes.Builder(stars, rows.allCurveBytes());
        time(
            "join",
            () ->
                new Heads(rows, recipe, light.heads(), light.headEnds())
                    .join(shard.store, withdrawals, false, out));
        out.discard();
        AlertKeys old = shard.alerts(id - history / 2, id - history / 2);
        time("replayed light", () -> reading.walk(old, null));
        time("decoded", () -> decode(shard.store, rows, recipe.schema().history()));
      }
      if (id % Math.min(VISITS_A_FLUSH, history / 2) == 0) {
        shard.flushAndMerge();
      }
    }
    long alerts = (long) stars * timed;
    nanos.replaceAll((_, sum) -> sum / alerts);
    double walked = meters.counter("skytile.owner.heads", "from", "walk").count() - stars;
    System.out.printf(
        Locale.ROOT,
        "%s: %s; %.1f%% walked, %d B a state%n",
        name,
        nanos,
        100 * walked / alerts,
        hot.bytes() / stars);
    shard.store.close();
  }

  /** What a join does for histories that are not hot. */
  private static int decode(ShardStore store, AlertKeys rows, DetectionLayout entries) {
    ByteBuffer out = ByteBuffer.allocate(rows.longestCurveBytes());
    try (FoundCurves found = store.find(rows.objects(), 0, rows.lastExposure());
        OpenCurves curves = found.open(entries.wanted())) {
      for (int object = 0; object < rows.size(); object++) {
        curves.write(object, rows.lastExposure(), entries, ByteSink.into(out.clear()));
      }
    }
    return out.position();
  }

  private static Extras noise(List<Column> columns, int rows, Random random) {
    ExtrasBuffer extras = new ExtrasBuffer();
    for (int cell = 0; cell < rows * columns.size(); cell++) {
      int number = cell % columns.size();
      extras.put(
          cell / columns.size(),
          number,
          columns.get(number),
          Float.floatToIntBits(random.nextFloat()));
    }
    return extras.build();
  }

  private <T> T time(String step, Supplier<T> work) {
    long start = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    T result = work.get();
    nanos.merge(
        step, ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - start, Long::sum);
    return result;
  }
}
