package skytile.store.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import skytile.exposure.LightCurves;
import skytile.exposure.Slice;
import skytile.store.CorruptData;
import skytile.store.write.Tuning;
import skytile.world.Disk;
import skytile.world.FolderDisk;

/** The store on real files and real threads. */
class StoreOnFilesTest {
  @TempDir Path folder;

  @Test
  void readersSeeWholeExposuresWhileOthersAppendFlushMergeAndScrub() throws Exception {
    ModelShard model = new ModelShard(new SplittableRandom(2), 60);
    List<Slice> slices = Stream.generate(() -> model.next(20)).limit(300).toList();
    LightCurves whole = model.lightCurves(model.allIds());
    Store store = new SegmentStore(new FolderDisk(folder), new Tuning(8, 3, 4000, 5, 9000, 3));
    AtomicBoolean done = new AtomicBoolean();
    try (ShardStore shard = store.open(0);
        var threads = Executors.newCachedThreadPool()) {
      Runnable read = () -> checkPrefix(shard, slices, whole);
      List<Future<?>> loops = new ArrayList<>();
      for (Runnable job :
          List.<Runnable>of(shard::flush, shard::merge, () -> shard.scrub(9999), read, read)) {
        loops.add(threads.submit(() -> repeat(job, done)));
      }
      try {
        for (Slice slice : slices) {
          shard.append(List.of(slice), ModelShard.at(slice.visit().exposureId()));
          Thread.sleep(2);
        }
      } finally {
        done.set(true);
      }
      for (Future<?> loop : loops) {
        loop.get();
      }
      shard.flush();
    }
    try (ShardStore reopened = store.open(0)) {
      model.checkAll(reopened);
    }
  }

  private static void repeat(Runnable job, AtomicBoolean done) {
    while (!done.get()) {
      job.run();
      LockSupport.parkNanos(100_000);
    }
  }

  private static void checkPrefix(ShardStore shard, List<Slice> slices, LightCurves whole) {
    long before = shard.applied();
    LightCurves seen = shard.lightCurves(whole.objectIds());
    int bytes = 0;
    for (Slice slice : slices) {
      if (slice.visit().exposureId() <= before || bytes < seen.bytes().length) {
        bytes += IntStream.range(0, slice.size()).map(slice::recordBytes).sum();
      }
    }
    assertThat(seen.bytes().length).isEqualTo(bytes);
    for (int object = 0; object < seen.ends().length; object++) {
      byte[] curve = Arrays.copyOfRange(seen.bytes(), seen.start(object), seen.ends()[object]);
      int start = whole.start(object);
      assertThat(curve).isEqualTo(Arrays.copyOfRange(whole.bytes(), start, start + curve.length));
    }
  }

  @Test
  void lightCurvesLargerThanEveryBufferSurviveMergesAndAreMissedWhenCutOff() throws IOException {
    ModelShard model = new ModelShard(new SplittableRandom(3), 3);
    Disk disk = new FolderDisk(folder.resolve("not/there/yet"));
    try (ShardStore shard = new SegmentStore(disk).open(0)) {
      for (int visit = 0; visit < 10; visit++) {
        shard.append(List.of(model.next(30_000), model.next(2)), model.lineage());
        shard.flush();
      }
      model.checkAll(shard);
      assertThat(shard.merge()).as("ten levels are due for a merge").isTrue();
      do {
        model.checkAll(shard);
      } while (shard.merge());
      Path run = folder.resolve("not/there/yet").resolve(disk.list().getFirst());
      try (FileChannel file = FileChannel.open(run, StandardOpenOption.WRITE)) {
        file.truncate(file.size() / 2);
      }
      assertThatThrownBy(() -> model.checkAll(shard)).isInstanceOf(CorruptData.class);
    }
  }
}
