package skytile.store.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import skytile.store.Region;
import skytile.store.index.Caches;
import skytile.store.index.RunFile;
import skytile.store.layer.PackedRun;
import skytile.store.layer.Run;
import skytile.store.manifest.Manifest;
import skytile.store.manifest.ShardFiles;
import skytile.store.read.Layers;
import skytile.world.Disk;
import skytile.world.Extents;
import skytile.world.SimulatedDisk;

class WarmingTest {
  /** A file whose bytes are cached once they have been read. */
  private static final class CachingInput implements Disk.Input {
    final Disk.Input file;
    final BitSet cached = new BitSet();

    CachingInput(Disk.Input file) {
      this.file = file;
    }

    @Override
    public long size() {
      return file.size();
    }

    @Override
    public void read(Extents extents, byte[] into) {
      for (int at = 0; at < extents.size(); at++) {
        cached.set((int) extents.position(at), (int) extents.end(at));
      }
      file.read(extents, into);
    }

    @Override
    public boolean isCached(long position, int length) {
      return cached.nextClearBit((int) position) >= position + length;
    }

    @Override
    public void close() {
      file.close();
    }
  }

  @Test
  void itReadsAllThatAFieldNeedsInAFewStepsAndThenOnlyTheIndex() {
    SimulatedDisk disk = new SimulatedDisk(1);
    AgedField field = new AgedField(0, 400_000);
    try (ShardStore shard = new SegmentStore(disk).open(0)) {
      shard.append(
          LongStream.rangeClosed(1, 100).mapToObj(field::fullSlice).toList(), ModelShard.at(100));
      shard.flush();
    }
    String name = disk.list().stream().filter(it -> it.endsWith(".run")).findAny().orElseThrow();
    CachingInput input = new CachingInput(disk.open(name).orElseThrow());
    Run.Label label =
        Manifest.decode(0, disk.read("shard-0000.manifest").orElseThrow()).runs().getFirst();
    RunFile file = new RunFile(name, () -> Optional.of(input), new AtomicBoolean(), new Caches());
    long[] all = field.fullSlice(1).visit().objectIds();
    long[] half = Arrays.copyOfRange(all, all.length / 4, all.length * 3 / 4);
    try (Layers layers = new Layers(List.of(ShardFiles.open(file, label)))) {
      var _ = ((PackedRun) layers.runs().getFirst()).root();
      long opened = disk.readBytes();
      assertThat(layers.isIndexCached(half[0])).isFalse();
      assertThat(disk.readBytes()).as("asking leaves the disk alone").isEqualTo(opened);
      assertThat(layers.isIndexCached(half[0])).as("asking reads no leaf").isFalse();
      assertThat(stepsToWarm(layers, half)).isBetween(2, 3);
      assertThat(layers.isIndexCached(half[0])).isTrue();
      int cached = input.cached.cardinality();
      assertThat((long) cached).isLessThan(label.bytes() / 2);

      assertThat(layers.lightCurves(half, 100).matches().size()).isEqualTo(100 * half.length);
      assertThat(input.cached.cardinality()).isEqualTo(cached);

      long before = disk.readBytes();
      stepsToWarm(layers, half);
      assertThat(disk.readBytes() - before).isLessThan(cached / 30);
    }
  }

  private static int stepsToWarm(Layers layers, long[] ids) {
    long[] ranges = {ids[0], ids[ids.length - 1] + 1};
    int steps = 0;
    for (long from = 0; from != Region.END; steps++) {
      from = layers.readAhead(ranges, from, () -> {});
    }
    return steps;
  }
}
