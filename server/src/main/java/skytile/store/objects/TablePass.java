package skytile.store.objects;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.LongStream;
import skytile.alert.ObjectRows;
import skytile.alert.ObjectSchema;
import skytile.exposure.ExtrasWanted;
import skytile.sky.Ranges;
import skytile.store.read.FoundCurves;
import skytile.store.read.OpenCurves;
import skytile.store.shard.ShardStore;

/**
 * One reader's way through some ranges of a shard's table, by rising id. For one thread at a time.
 */
public final class TablePass {
  /**
   * What differs between two exposures, in some ranges and below an id.
   *
   * @param ids at least the objects whose rows differ
   * @param rows of those among them that the standpoint has
   */
  record Changes(long end, long[] ids, ObjectRows rows, long work) {}

  /** An object costs about as much as this many of its detections. */
  private static final int OBJECT_WORK = 16;

  /** With more ranges than this in a stretch, listing all of it costs less than seeking each. */
  private static final int SOUGHT_RANGES = 512;

  final Standpoint standpoint;
  private final long[] ranges;
  private long position;
  private long work;

  /** Twice as many as a step is likely to walk, since finding more would be in vain. */
  private int stepObjects = Integer.MAX_VALUE;

  // The objects of the exposures that were last asked for, since most stretches ask for the same.
  private long[] withdrawnExposures = {};
  private long[] withdrawnObjects = {};

  public TablePass(Standpoint standpoint, long[] ranges, long from) {
    this.standpoint = standpoint;
    this.ranges = ranges;
    moveTo(from, 0);
  }

  public ObjectSchema schema() {
    return standpoint.walk().schema();
  }

  /** The first id that it has yet to pass, or {@link Ranges#END}. */
  public long position() {
    return position;
  }

  public boolean isDone() {
    return position == Ranges.END;
  }

  /** About how many detections could have been walked in the time that it has taken. */
  public long work() {
    return work;
  }

  void moveTo(long id, long moreWork) {
    position = Ranges.next(ranges, id);
    work += moreWork;
  }

  boolean wantsAllOf(Stretch stretch) {
    return position == stretch.from()
        && ranges[Ranges.boundsUpTo(ranges, position)] >= stretch.to();
  }

  /** How many of its ranges lie between its position and an id. */
  int rangesUpTo(long end) {
    return (Ranges.boundsUpTo(ranges, end - 1) - Ranges.boundsUpTo(ranges, position)) / 2 + 1;
  }

  /** The rows of the rising ids that it has yet to pass, below an id. */
  BitSet wanted(long[] ids, long end) {
    BitSet rows = Ranges.holding(ranges, ids);
    rows.clear(0, Ranges.boundsUpTo(ids, position - 1));
    rows.clear(Ranges.boundsUpTo(ids, end - 1), ids.length);
    return rows;
  }

  /** Works out a step's worth of the wanted rows that are not as a stretch has them. */
  Changes changesIn(Stretch stretch, ShardStore store, TableRoom.Sizes sizes) {
    int fitting =
        sizes.blockRows() * ObjectSchema.PLAIN.columns().size() / schema().columns().size();
    int limit = Math.clamp(fitting, 1, stepObjects);
    long[] listed = touched(stretch, store, limit + 1);
    long end = listed.length > limit ? listed[limit] : stretch.to();
    long[] ids = wanted(listed, end).stream().mapToLong(at -> listed[at]).toArray();
    return ids.length == 0
        ? new Changes(end, ids, ObjectRows.ofIds(schema(), ids), listed.length)
        : walk(ids, end, store, sizes.stepWork());
  }

  private Changes walk(long[] ids, long end, ShardStore store, int stepWork) {
    try (FoundCurves found = store.find(ids, 0, standpoint.exposureId())) {
      int[] counts = found.sizes(standpoint.exposureId()).counts();
      IntArrayList founded = new IntArrayList();
      int taken = 0;
      long walked = 0;
      for (; taken < ids.length && walked < stepWork; taken++) {
        walked += OBJECT_WORK + counts[taken];
        if (counts[taken] > 0) {
          founded.add(taken);
        }
      }
      stepObjects = (int) (1 + 2L * taken * stepWork / walked);
      try (OpenCurves curves =
          found.open(founded.toIntArray(), new long[founded.size()], ExtrasWanted.ALL)) {
        ObjectRows rows =
            standpoint.walk().rows(founded.intStream().mapToLong(at -> ids[at]).toArray(), curves);
        return new Changes(
            taken < ids.length ? ids[taken] : end, Arrays.copyOf(ids, taken), rows, walked);
      }
    }
  }

  /**
   * The first objects that may have gained a detection or lost one between the stretch's exposure
   * and its own.
   */
  private long[] touched(Stretch stretch, ShardStore store, int limit) {
    long after = Math.min(stretch.asOf().exposureId(), standpoint.exposureId());
    long through = Math.max(stretch.asOf().exposureId(), standpoint.exposureId());
    if (after == through) {
      return new long[0];
    }
    long[] within =
        rangesUpTo(stretch.to()) > SOUGHT_RANGES
            ? new long[] {position, stretch.to()}
            : Ranges.between(ranges, position, stretch.to());
    long[] detected = store.detectedAfter(within, after, limit);
    long[] exposures = standpoint.withdrawals().apply(through).exposuresAnew(after, through);
    if (exposures.length == 0) {
      return detected;
    }
    if (!Arrays.equals(exposures, withdrawnExposures)) {
      withdrawnObjects =
          Arrays.stream(exposures)
              .boxed()
              .flatMap(id -> store.visits(id, id, 1).stream())
              .flatMapToLong(visit -> Arrays.stream(visit.objectIds()))
              .sorted()
              .distinct()
              .toArray();
      withdrawnExposures = exposures;
    }
    LongStream withdrawn =
        Arrays.stream(
                withdrawnObjects,
                Ranges.boundsUpTo(withdrawnObjects, within[0] - 1),
                Ranges.boundsUpTo(withdrawnObjects, within[within.length - 1]))
            .filter(id -> Ranges.contains(within, id))
            .limit(limit);
    return LongStream.concat(Arrays.stream(detected), withdrawn)
        .sorted()
        .distinct()
        .limit(limit)
        .toArray();
  }
}
