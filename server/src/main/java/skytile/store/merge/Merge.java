package skytile.store.merge;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import skytile.store.Pace;
import skytile.store.Region;
import skytile.store.layer.Layer;
import skytile.store.layer.Run;
import skytile.store.manifest.RegionWriter;
import skytile.store.manifest.ShardFiles;
import skytile.store.manifest.UpkeepSpace;
import skytile.store.read.Layers;
import skytile.store.write.MergeOrder;

/**
 * Rewrites layers of consecutive exposures as packed runs, a step at a time, so that it can give
 * way to others. A flush into a shard's own run is a merge of the layers in memory.
 */
public final class Merge implements AutoCloseable {
  private final Layers inputs;
  private final Region region;
  private final RegionWriter writer;
  private final UpkeepSpace room;
  private final long inputBytes;
  private long promisedBytes;

  /** Made by the first step, since opening them reads the disk. */
  private @Nullable MergeOrder levels;

  /** The inputs stay open until the merge is closed, because nothing else retires them. */
  public Merge(List<? extends Layer> layers, ShardFiles files) {
    inputs = new Layers(layers);
    region = regionOf(layers);
    writer = new RegionWriter(files, region);
    room = files.room();
    inputBytes = inputs.runs().stream().mapToLong(Run::bytes).sum();
    room.begin(inputs.runs());
    promise(inputBytes);
  }

  public static Region regionOf(List<? extends Layer> layers) {
    return Region.ofExposures(
        layers.getFirst().region().after(), layers.getLast().region().through());
  }

  /**
   * The newest of these runs, as many as are due for a merge and have room; or none.
   *
   * @param idleThrough the last exposure that the shard had when it was opened, or last idle
   */
  public static List<Run> due(List<Run> runs, Pace pace, long idleThrough, ShardFiles files) {
    List<List<Run>> levels =
        List.copyOf(
            runs.stream()
                .collect(groupingBy(run -> run.region().through(), LinkedHashMap::new, toList()))
                .values());
    IntFunction<List<Run>> runsFrom =
        level -> levels.stream().skip(level).flatMap(List::stream).toList();
    Predicate<List<Run>> fits = files.room().fitting(pace);
    int first =
        new MergePolicy(files.shard(), files.tuning().maxDepth())
            .firstDue(
                levels.stream().map(level -> describe(level, idleThrough)).toList(),
                pace,
                from -> depth(levels.subList(from, levels.size())),
                from -> fits.test(runsFrom.apply(from)));
    return runsFrom.apply(first);
  }

  private static MergePolicy.Level describe(List<Run> level, long idleThrough) {
    return new MergePolicy.Level(
        level.stream().mapToLong(Run::bytes).sum(),
        level.getFirst().label().isSection(),
        level.stream().mapToInt(run -> run.label().format()).min().orElseThrow(),
        level.getFirst().region().through() > idleThrough);
  }

  /** The most levels that a read of one place must open. */
  private static int depth(List<List<Run>> levels) {
    Int2IntOpenHashMap depths = new Int2IntOpenHashMap();
    for (List<Run> level : levels) {
      BitSet cells = new BitSet();
      level.forEach(
          run ->
              run.sky().cellsIn(run.region().fromKey(), run.region().toKey()).forEach(cells::set));
      cells.stream().forEach(cell -> depths.addTo(cell, 1));
    }
    return depths.values().intStream().max().orElse(0);
  }

  public List<Run> inputs() {
    return inputs.runs();
  }

  /** Writes about this many bytes, and says whether all is now written. */
  public boolean step(long bytes) {
    if (levels == null) {
      levels = new MergeOrder(inputs.layers());
    }
    for (long end = writer.bytes() + Math.min(bytes, Long.MAX_VALUE / 2); writer.bytes() < end; ) {
      if (levels.key() == Region.END) {
        return true;
      }
      levels.copyTo(writer.writerFor(levels.key()));
    }
    levels.pause();
    writer.pause();
    promise(Math.max(0, inputBytes - writer.bytes()));
    return false;
  }

  private void promise(long bytes) {
    room.promise(bytes - promisedBytes);
    promisedBytes = bytes;
  }

  public List<Run> finish() {
    return writer.finish(region.through());
  }

  @Override
  public void close() {
    promise(0);
    writer.close();
  }
}
