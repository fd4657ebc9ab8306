package skytile.owner;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import skytile.alert.Alerts;
import skytile.alert.Recipe;
import skytile.buffer.AlertBytes;
import skytile.coverage.LastLimits;
import skytile.exposure.Chips;
import skytile.exposure.Withdrawals;
import skytile.store.shard.UnsyncedDisk;
import skytile.world.FolderDisk;

/**
 * Times, on one thread, each step from a shard to its alerts, in core-ns an alert. Arguments: an
 * empty FOLDER, and then cases of the form
 * STARS,HISTORY,DAYS_BETWEEN_VISITS,TIMED_VISITS[,WITHDRAWN]. So many visits are withdrawn, or with
 * a minus as many that are of other fields. The first case warms the compiler.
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
    MeterRegistry meters = new SimpleMeterRegistry();
    HotObjects hot = new HotObjects(1 << 30, () -> 0);
    Owner owner = new Owner(hot, new RecentHeads(1 << 20), meters);
    Owner full =
        new Owner(new HotObjects(0, () -> 0), new RecentHeads(0), new SimpleMeterRegistry());
    for (int visit = 0; visit <= history + timed; visit++) {
      long id = shard.visit(60_000 + visit * Double.parseDouble(words[2]), Integer.MAX_VALUE);
      var reading = new Reading(shard.store, Recipe.of(3), LastLimits.NONE, withdrawals);
      if (visit == history) {
        owner.heads(0, reading, shard.alerts(id, id));
      } else if (visit > history) {
        AlertKeys rows = time("list", () -> shard.alerts(id, id));
        Alerts light = time("hot head", () -> owner.heads(0, reading, rows));
        Owner fresh =
            new Owner(
                new HotObjects(1 << 30, () -> 0), new RecentHeads(0), new SimpleMeterRegistry());
        time("cold head", () -> fresh.heads(0, reading, rows));
        time("head with no room", () -> full.heads(0, reading, rows));
        time("walked light", () -> reading.walk(rows, false, false));
        time("walked whole", () -> reading.walk(rows, true, false));
        AlertBytes.Builder out = new AlertBytes.Builder(stars, rows.allCurveBytes());
        time(
            "join",
            () ->
                new Heads(rows, Recipe.of(3), light.heads(), light.headEnds())
                    .join(shard.store, withdrawals, false, out));
        out.discard();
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

  private <T> T time(String step, Supplier<T> work) {
    long start = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    T result = work.get();
    nanos.merge(
        step, ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - start, Long::sum);
    return result;
  }
}
