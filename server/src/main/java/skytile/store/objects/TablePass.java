package skytile.store.objects;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.stream.LongStream;
import skytile.alert.ObjectRows;
import skytile.alert.ObjectSchema;
import skytile.exposure.ExtrasWanted;
import skytile.sky.Ranges;
import skytile.store.shard.FoundCurves;
import skytile.store.shard.OpenCurves;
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

  final Standpoint standpoint;
  final long[] ranges;
  private long position;
  private long work;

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

  /** Works out a step's worth of the rows that are not as they were at another exposure. */
  Changes changesSince(long other, long[] within, ShardStore store, TableRoom.Sizes sizes) {
    long asOf = standpoint.exposureId();
    long end = within[within.length - 1];
    long[] ids =
        other == asOf
            ? new long[0]
            : touched(
                store, within, Math.min(other, asOf), Math.max(other, asOf), sizes.blockRows() + 1);
    if (ids.length == 0) {
      return new Changes(end, ids, ObjectRows.ofIds(schema(), ids), 0);
    }
    try (FoundCurves found = store.find(ids, 0, asOf)) {
      int[] counts = found.sizes(asOf).counts();
      IntArrayList founded = new IntArrayList();
      int taken = 0;
      long walked = 0;
      for (;
          taken < Math.min(ids.length, sizes.blockRows()) && walked < sizes.stepWork();
          taken++) {
        walked += OBJECT_WORK + counts[taken];
        if (counts[taken] > 0) {
          founded.add(taken);
        }
      }
      try (OpenCurves curves =
          found.open(founded.toIntArray(), new long[founded.size()], ExtrasWanted.ALL)) {
        ObjectRows rows =
            standpoint.walk().rows(founded.intStream().mapToLong(at -> ids[at]).toArray(), curves);
        return new Changes(
            taken < ids.length ? ids[taken] : end, Arrays.copyOf(ids, taken), rows, walked);
      }
    }
  }

  /** The first objects that may have gained a detection or lost one between two exposures. */
  private long[] touched(ShardStore store, long[] within, long after, long through, int limit) {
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
