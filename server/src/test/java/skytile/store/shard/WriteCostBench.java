package skytile.store.shard;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import skytile.cluster.Charter;
import skytile.exposure.Band;
import skytile.exposure.Decision;
import skytile.exposure.Exposure;
import skytile.exposure.Ids;
import skytile.exposure.Slice;
import skytile.save.access.Slicer;
import skytile.store.Pace;
import skytile.store.write.Tuning;
import skytile.world.FolderDisk;

/**
 * Plays ordinary exposures through a store as a node's upkeep does, and counts the bytes that the
 * kernel is given to write. It also times the reads of every tenth exposure. Fewer than 256 shards
 * get their share of each field. Linux only. Arguments: FOLDER SHARDS EXPOSURES FIELDS MAX_DEPTH
 * EXPOSURES_BETWEEN_IDLE_TIMES PACE.
 */
public final class WriteCostBench {
  private static final int TILE_BITS = 38;
  private static final int OBJECTS_A_TILE = 68;

  private final Charter charter;
  private final int tiles;
  private final SplittableRandom random = new SplittableRandom(1);

  private WriteCostBench(int shards) {
    charter = new Charter(10, 2, shards, 1);
    tiles = 2930 * shards / 256;
  }

  public static void main(String[] args) throws IOException {
    int[] numbers = IntStream.range(1, 6).map(at -> Integer.parseInt(args[at])).toArray();
    Tuning usual = Tuning.DEFAULT;
    Tuning tuning =
        new Tuning(
            usual.leafEntries(),
            usual.directoryEntries(),
            usual.mergeStepBytes(),
            usual.blockDetections(),
            usual.runBytes(),
            numbers[3]);
    Store store = new SegmentStore(new UnsyncedDisk(new FolderDisk(Path.of(args[0]))), tuning);
    new WriteCostBench(numbers[0])
        .play(store, numbers[1], numbers[2], numbers[4], Pace.valueOf(args[6]));
  }

  private void play(Store store, int exposures, int fields, int aNight, Pace pace)
      throws IOException {
    List<ShardStore> shards = IntStream.range(0, charter.shards()).mapToObj(store::open).toList();
    long detections = 0;
    long[] written = new long[3];
    long readNanos = 0;
    for (int id = 1; id <= exposures; id++) {
      List<Optional<Slice>> slices = exposure(id, id % fields);
      for (int shard = 0; shard < shards.size(); shard++) {
        shards.get(shard).append(slices.get(shard).stream().toList(), ModelShard.at(id));
        detections += slices.get(shard).map(Slice::size).orElse(0);
        readNanos +=
            id % 10 == 0 && slices.get(shard).isPresent()
                ? read(shards.get(shard), slices.get(shard).get())
                : 0;
      }
      boolean isIdle = id % aNight == 0 || id == exposures;
      if (isIdle
          || shards.stream().mapToLong(ShardStore::unflushedBytes).sum()
              >= (96L << 20) * shards.size() / 256) {
        written[0] += bytesOf(() -> store.flush(shards));
        written[1] += bytesOf(() -> merge(shards, pace));
        written[2] += bytesOf(() -> merge(shards, isIdle ? Pace.IDLE : pace));
      }
    }
    System.out.printf(
        "bytes a detection: %.1f flushed, %.1f merged at once, %.1f merged when idle, %.1f kept; a"
            + " whole exposure's reads take %.0f ms%n",
        (double) written[0] / detections,
        (double) written[1] / detections,
        (double) written[2] / detections,
        (double) shards.stream().mapToLong(ShardStore::diskBytes).sum() / detections,
        readNanos / 1e6 / (exposures / 10.0) * 256 / shards.size());
  }

  private static void merge(List<ShardStore> shards, Pace pace) {
    shards.parallelStream()
        .forEach(
            shard -> {
              for (boolean due = true; due; ) {
                due = shard.merge(pace);
              }
            });
  }

  /** The sums for the resolver, and then the lengths and the curves for a stream. */
  private static long read(ShardStore shard, Slice slice) {
    long[] ids = Arrays.stream(slice.visit().objectIds()).distinct().toArray();
    long[] cells =
        Arrays.stream(ids).flatMap(id -> Arrays.stream(new long[] {id, id + 1})).toArray();
    long start = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    shard.objects(cells, Long.MAX_VALUE);
    shard.lightCurveBytes(ids);
    shard.lightCurves(ids);
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - start;
  }

  private static long bytesOf(Runnable work) throws IOException {
    long before = kernelBytes();
    work.run();
    return kernelBytes() - before;
  }

  private static long kernelBytes() throws IOException {
    return Long.parseLong(
        Files.readAllLines(Path.of("/proc/self/io")).get(5).substring("write_bytes: ".length()));
  }

  /** It detects 16% of the field's objects, and a fifth of its detections are new ones. */
  private List<Optional<Slice>> exposure(int id, int field) {
    long[] ids = new long[tiles * OBJECTS_A_TILE];
    int size = 0;
    for (long tile = 4096L * (1000 + field), end = tile + tiles; tile < end; tile++) {
      SplittableRandom sky = new SplittableRandom(tile);
      for (int object = 0; object < OBJECTS_A_TILE; object++) {
        long known = sky.nextLong(1L << TILE_BITS);
        int draw = random.nextInt(25);
        if (draw < 5) {
          ids[size++] = tile << TILE_BITS | (draw == 0 ? random.nextLong(1L << TILE_BITS) : known);
        }
      }
    }
    Band band = List.of(Band.values()).get(random.nextInt(Band.values().length));
    Exposure rows = Exposure.blank(id, 61_000 + id / 2880.0, band, size);
    byte[] confidences = new byte[size];
    int firstChip = random.nextInt(60);
    for (int row = 0; row < size; row++) {
      rows.keys()[row] = Ids.key(firstChip + row / 212, row % 212);
      confidences[row] = AgedField.measure(rows, row, ids[row], random);
    }
    int[] shifts = random.ints(3 * 256, -30_000, 30_000).toArray();
    return Slicer.cut(charter, rows, new Decision(Arrays.copyOf(ids, size), confidences, shifts));
  }
}
