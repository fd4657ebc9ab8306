package skytile.bench;

import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.apache.commons.io.file.PathUtils;
import skytile.alert.Recipe;
import skytile.association.Association;
import skytile.association.KnownObjects;
import skytile.cluster.Charter;
import skytile.exposure.Decision;
import skytile.exposure.DecisionHash;
import skytile.exposure.Exposure;
import skytile.exposure.ExposureFile;
import skytile.exposure.Slice;
import skytile.match.ExposureBatch;
import skytile.save.access.Slicer;
import skytile.save.ledger.Lineage;
import skytile.store.Pace;
import skytile.store.shard.SegmentStore;
import skytile.store.shard.ShardStore;
import skytile.store.shard.UnsyncedDisk;
import skytile.world.FolderDisk;

/**
 * Times each step from an exposure's file to its merged runs, in one process with no network and no
 * syncs. Arguments: CASE FOLDER SHARDS. With the common pool's parallelism at 0, all runs on one
 * thread. The checksum of the decisions shows that a change has altered none.
 */
final class WritePathBenchmark {
  private static final int FOUNDINGS = 5;
  private static final long FLUSHED_ROWS = 1_000_000;
  private static final long WARM_UP_ROWS = 2_400_000;
  private static final long TIMED_ROWS = 6_000_000;

  private final Map<String, List<Long>> nanos = new LinkedHashMap<>();
  private final Charter charter;
  private final SegmentStore store;
  private final List<ShardStore> shards;
  private long checksum;

  private WritePathBenchmark(Path folder, int shardCount) {
    charter = new Charter(10, 2, shardCount, 1);
    store = new SegmentStore(new UnsyncedDisk(new FolderDisk(folder)));
    shards = IntStream.range(0, shardCount).mapToObj(store::open).toList();
  }

  public static void main(String[] args) throws IOException {
    Bench.Past past = Bench.past(Case.named(args[0]), new BenchOptions(), 0, 0);
    Path folder = Files.createTempDirectory(Path.of(args[1]), "write-path");
    try {
      new WritePathBenchmark(folder, Integer.parseInt(args[2])).run(past);
    } finally {
      PathUtils.deleteDirectory(folder);
    }
  }

  private void run(Bench.Past past) {
    int size = past.exposure().apply(past.last() + 1).size();
    int warmUps = (int) (WARM_UP_ROWS / size);
    int timed = (int) (TIMED_ROWS / size);
    List<byte[]> files =
        IntStream.rangeClosed(1, FOUNDINGS + warmUps + timed)
            .mapToObj(i -> past.exposure().apply(i <= FOUNDINGS ? i : past.last() + i))
            .map(ExposureFile::encode)
            .toList();
    files.subList(0, FOUNDINGS + warmUps).forEach(this::play);
    nanos.clear();
    OperatingSystemMXBean system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    long cpuNanos = system.getProcessCpuTime();
    files.subList(FOUNDINGS + warmUps, files.size()).forEach(this::play);
    nanos.forEach(
        (step, all) ->
            System.out.printf(
                "%s %.1f, ", step, all.stream().mapToLong(Long::longValue).sum() / 1e6 / timed));
    System.out.printf(
        "all CPU %.0f ms an exposure; checksum %x%n",
        (system.getProcessCpuTime() - cpuNanos) / 1e6 / timed, checksum);
    shards.forEach(ShardStore::close);
  }

  private void play(byte[] file) {
    long after = shards.getFirst().applied();
    Exposure rows = time("decode", () -> ExposureFile.decodeRows(file));
    ExposureBatch batch =
        time(
            "prepare",
            () -> new ExposureBatch(charter, List.of(Association.prepare(rows, 2, Recipe.NEWEST))));
    List<KnownObjects> proposed =
        time(
            "propose",
            () ->
                batch.patches(batch.shards()).parallelStream()
                    .map(asked -> shards.get(asked.shard()).objects(asked.area(), after))
                    .toList());
    Decision decision = time("rule", () -> batch.decide(proposed).getFirst());
    time("pack", () -> ExposureFile.encode(decision));
    checksum += time("hash", () -> DecisionHash.of(rows, decision)).hashCode();
    List<Optional<Slice>> slices = time("slice", () -> Slicer.cut(charter, rows, decision));
    timeShards(
        "append",
        at ->
            shards.get(at).append(slices.get(at).stream().toList(), Lineage.unstamped(rows.id())));
    if (rows.id() % Math.ceilDiv(FLUSHED_ROWS, rows.size()) == 0) {
      time("flush", () -> store.flush(shards, () -> {}, _ -> Long.MAX_VALUE));
      timeShards("merge", at -> mergeAll(shards.get(at)));
    }
  }

  private static void mergeAll(ShardStore shard) {
    for (boolean due = true; due; ) {
      due = shard.merge(Pace.BACKLOG);
    }
  }

  private void timeShards(String step, IntConsumer work) {
    time(
        step,
        () -> {
          IntStream.range(0, shards.size()).parallel().forEach(work);
          return true;
        });
  }

  private <T> T time(String step, Supplier<T> work) {
    long start = System.nanoTime();
    T result = work.get();
    nanos.computeIfAbsent(step, _ -> new ArrayList<>()).add(System.nanoTime() - start);
    return result;
  }
}
