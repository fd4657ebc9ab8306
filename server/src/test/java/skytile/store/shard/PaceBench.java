package skytile.store.shard;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.DoubleSupplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import skytile.association.SearchArea;
import skytile.cluster.Charter;
import skytile.exposure.Band;
import skytile.exposure.Curve;
import skytile.exposure.Exposure;
import skytile.exposure.ExtrasWanted;
import skytile.exposure.Ids;
import skytile.exposure.Slice;
import skytile.sky.Healpix;
import skytile.sky.Position;
import skytile.store.Pace;
import skytile.store.read.FoundCurves;
import skytile.store.read.OpenCurves;
import skytile.wire.ByteSink;
import skytile.world.FolderDisk;

/**
 * Counts the processor time that an eighth of a replica's shards take, on one thread, for all that
 * a fast pace asks of them: matching, appending, flushing, merging and reading for alerts.
 * Arguments: FOLDER stare|fields ROWS VISITS TIMED_VISITS. The folder must not exist.
 *
 * <p>A stare sees the same stars each time, among noise that lies all over a wide field, and their
 * histories are written one object at a time. Otherwise four crowded fields take turns, each visit
 * sees some of the stars, and a few hundred histories are walked together.
 */
public final class PaceBench {
  private static final Charter CHARTER = new Charter(10, 2, 256, 3);
  private static final int SHARDS = 32;
  private static final int ORDER_ROWS = 300;
  private static final long FLUSH_BYTES = (96L << 20) * SHARDS / 256;

  private final SplittableRandom random = new SplittableRandom(1);
  private final Map<String, Long> nanos = new LinkedHashMap<>();
  private final Map<String, Long> allocated = new LinkedHashMap<>();
  private final ByteBuffer out = ByteBuffer.allocateDirect(64 << 20);
  private final Long2IntOpenHashMap counts = new Long2IntOpenHashMap();
  private final Store store;
  private final List<ShardStore> shards;
  private final boolean stares;
  private final int rows;
  private final long[][] stars;
  private long detections;
  private long entries;

  private PaceBench(Path folder, boolean stares, int rows) {
    this.stares = stares;
    this.rows = rows;
    store = new SegmentStore(new UnsyncedDisk(new FolderDisk(folder)));
    shards = IntStream.range(0, SHARDS).mapToObj(store::open).toList();
    stars = new long[stares ? 1 : 4][];
    Arrays.setAll(
        stars,
        field ->
            stares
                ? ours(rows * 3 / 5, 0, () -> random.nextGaussian(0, 5))
                : ours(3 * rows, field, () -> random.nextDouble(-1.55, 1.55)));
  }

  public static void main(String[] args) throws IOException {
    System.setProperty("java.util.concurrent.ForkJoinPool.common.parallelism", "0");
    var bench = new PaceBench(Path.of(args[0]), args[1].equals("stare"), Integer.parseInt(args[2]));
    int visits = Integer.parseInt(args[3]);
    int timed = Integer.parseInt(args[4]);
    for (int id = 1; id <= visits + timed; id++) {
      if (id == visits + 1) {
        bench.nanos.clear();
        bench.allocated.clear();
        bench.detections = 0;
        bench.entries = 0;
      }
      bench.visit(id, id > visits - 20);
    }
    bench.nanos.forEach(
        (step, all) ->
            System.out.printf(
                Locale.ROOT,
                "%-8s %6.0f ns and %4d bytes a detection %7.2f an entry%n",
                step,
                (double) all / bench.detections,
                bench.allocated.getOrDefault(step, 0L) / bench.detections,
                (double) all / bench.entries));
    double all = (double) bench.detections / timed * (visits + timed);
    long written =
        Long.parseLong(Files.readAllLines(Path.of("/proc/self/io")).get(1).replace("wchar: ", ""));
    System.out.printf(
        Locale.ROOT,
        "mean history %.1f; bytes a detection: %.1f stored, %.1f written%n",
        (double) bench.entries / bench.detections,
        bench.shards.stream().mapToLong(ShardStore::diskBytes).sum() / all,
        written / all);
  }

  private long[] ours(int count, int field, DoubleSupplier offset) {
    return LongStream.generate(
            () -> Healpix.index(29, 150 + 3 * field + offset.getAsDouble(), offset.getAsDouble()))
        .limit(count)
        .filter(id -> CHARTER.shardOf(id) < SHARDS)
        .toArray();
  }

  private void visit(int id, boolean reads) {
    int field = id % stars.length;
    double reach = stares ? 20 : 1.55;
    LongStream seen =
        Arrays.stream(stars[field])
            .filter(star -> stares || random.nextDouble() < Math.pow(star % 1000 / 1000.0, 2.75));
    long[] noise = ours(rows * (stares ? 2 : 1) / 5, field, () -> random.nextDouble(-reach, reach));
    long[] all = LongStream.concat(seen, Arrays.stream(noise)).sorted().distinct().toArray();
    int[] histories = Arrays.stream(all).mapToInt(it -> counts.addTo(it, 1)).toArray();
    for (int shard = 0; shard < SHARDS; shard++) {
      int own = shard;
      long[] ids = Arrays.stream(all).filter(it -> CHARTER.shardOf(it) == own).toArray();
      if (ids.length > 0) {
        visit(shards.get(shard), observe(id, ids), ids, reads);
      }
    }
    detections += all.length;
    entries += Arrays.stream(histories).sum();
    if (stares && reads) {
      time("write", () -> writeOneByOne(all, histories, id - 1));
    }
    if (shards.stream().mapToLong(ShardStore::unflushedBytes).sum() >= FLUSH_BYTES) {
      time("flush", () -> store.flush(shards));
      time("merge", () -> shards.forEach(PaceBench::merge));
    }
  }

  private void visit(ShardStore shard, Exposure exposure, long[] ids, boolean reads) {
    long id = exposure.id();
    if (reads) {
      SearchArea area = around(ids);
      time("match", () -> shard.objects(area, id - 1));
    }
    byte[] confidences = new byte[ids.length];
    random.nextBytes(confidences);
    int[] shifts =
        IntStream.range(0, 4 * 196)
            .map(at -> at % 4 == 0 ? at / 4 : random.nextInt(-5000, 5000))
            .toArray();
    Slice slice = Slice.of(exposure, ids, exposure.rows(), confidences, shifts);
    time("append", () -> shard.append(List.of(slice), ModelShard.at(id)));
    if (!reads) {
      return;
    }
    time("list", () -> shard.lightCurveBytes(ids, id));
    if (stares) {
      time("tails", () -> walk(shard, ids, id - 1, id));
    } else {
      time("walk", () -> walkByOrder(shard, ids, id));
    }
  }

  private static void walkByOrder(ShardStore shard, long[] ids, long id) {
    for (int from = 0; from < ids.length; from += ORDER_ROWS) {
      walk(shard, Arrays.copyOfRange(ids, from, Math.min(ids.length, from + ORDER_ROWS)), 0, id);
    }
  }

  /** Each object's cell of order 16, and seven beside it. */
  private static SearchArea around(long[] ids) {
    TreeMap<Long, Long> masks = new TreeMap<>();
    for (long id : ids) {
      masks.merge(Healpix.parent(id, 13), 0xffL << (Healpix.parent(id, 16) & 56), (a, b) -> a | b);
    }
    return new SearchArea(
        masks.keySet().stream()
            .flatMapToLong(
                it -> LongStream.of(Healpix.firstId(13, it), Healpix.firstId(13, it + 1)))
            .toArray(),
        masks.values().stream().mapToLong(it -> it).toArray());
  }

  private Exposure observe(int id, long[] ids) {
    Exposure exposure = Exposure.blank(id, 61_000 + id / 100.0, Band.R, ids.length);
    for (int row = 0; row < ids.length; row++) {
      Position anchor = Healpix.centre(ids[row]);
      exposure.keys()[row] = Ids.key((int) (CHARTER.tileOf(ids[row]) % 196), random.nextInt(rows));
      exposure.ra()[row] = anchor.raDeg() + random.nextGaussian(0, 0.1 / 3600);
      exposure.dec()[row] = anchor.decDeg() + random.nextGaussian(0, 0.1 / 3600);
      exposure.flux()[row] = (float) Math.exp(random.nextGaussian(8, 1));
      exposure.fluxErr()[row] = random.nextFloat(100, 300);
      exposure.flags()[row] = random.nextInt(20) == 0 ? 1 << random.nextInt(4) : 0;
    }
    return exposure;
  }

  private static void walk(ShardStore shard, long[] ids, long after, long id) {
    Curve curve = new Curve(true, 0);
    try (FoundCurves found = shard.find(ids, after, id);
        OpenCurves open = found.open(new ExtrasWanted(id, true))) {
      for (int object = 0; object < ids.length; object++) {
        curve.startObject(id, id);
        curve.recordsEnd = 0;
        open.read(object, curve);
      }
    }
  }

  private void writeOneByOne(long[] ids, int[] histories, long through) {
    for (int at = 0; at < ids.length; at++) {
      if (out.remaining() < out.capacity() / 4) {
        out.clear();
      }
      if (histories[at] > 0) {
        ShardStore shard = shards.get(CHARTER.shardOf(ids[at]));
        try (FoundCurves found = shard.find(new long[] {ids[at]}, 0, through);
            OpenCurves one = found.open(ExtrasWanted.NONE)) {
          one.write(0, through, ByteSink.into(out));
        }
      }
    }
  }

  private static void merge(ShardStore shard) {
    for (boolean due = true; due; ) {
      due = shard.merge(Pace.BACKLOG);
    }
  }

  private void time(String step, Runnable work) {
    var thread = (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();
    long start = thread.getCurrentThreadCpuTime();
    long startBytes = thread.getCurrentThreadAllocatedBytes();
    work.run();
    nanos.merge(step, thread.getCurrentThreadCpuTime() - start, Long::sum);
    allocated.merge(step, thread.getCurrentThreadAllocatedBytes() - startBytes, Long::sum);
  }
}
