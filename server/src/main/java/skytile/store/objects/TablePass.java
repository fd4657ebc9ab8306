package skytile.store.objects;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.BiFunction;
import java.util.stream.LongStream;
import skytile.alert.ObjectRows;
import skytile.alert.ObjectSchema;
import skytile.alert.ObjectWalk;
import skytile.exposure.CurveSource;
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
   * @param walked how many of those took their whole histories
   */
  record Changes(long end, long[] ids, ObjectRows rows, int walked, long work) {
    static Changes none(ObjectSchema schema, long end, long work) {
      return new Changes(end, new long[0], ObjectRows.ofIds(schema, new long[0]), 0, work);
    }
  }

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
    if (ids.length == 0) {
      return Changes.none(schema(), end, listed.length);
    }
    Changes resumed = resume(stretch, ids, end, store, sizes.stepWork());
    long[] done = resumed.rows().ids();
    long[] rest =
        Arrays.stream(ids)
            .filter(id -> id < resumed.end() && Arrays.binarySearch(done, id) < 0)
            .toArray();
    Changes walked =
        read(
            rest,
            0,
            resumed.end(),
            store,
            sizes.stepWork(),
            (some, curves) ->
                standpoint
                    .walk()
                    .rows(Arrays.stream(some).mapToLong(at -> rest[at]).toArray(), curves));
    long[] taken = Arrays.copyOf(ids, Ranges.boundsUpTo(ids, walked.end() - 1));
    long stepWork = resumed.work() + walked.work();
    stepObjects = (int) (1 + 2L * taken.length * sizes.stepWork() / stepWork);
    ObjectRows rows = ObjectRows.merge(resumed.rows().between(0, walked.end()), walked.rows());
    return new Changes(walked.end(), taken, rows, walked.walked(), stepWork);
  }

  /** Takes further what it can of the rows of long histories, which are all in the patch. */
  private Changes resume(Stretch stretch, long[] ids, long end, ShardStore store, int stepWork) {
    long after = stretch.asOf().exposureId();
    if (after >= standpoint.exposureId() || stretch.patch().rows() == 0) {
      return Changes.none(schema(), end, 0);
    }
    PackedRows.Reader patch = stretch.patch().readAhead().open(schema());
    long[] withdrawn = withdrawnObjects(after, standpoint.exposureId(), store);
    BitSet chosen = new BitSet();
    for (long id : ids) {
      int row = Arrays.binarySearch(patch.rows().ids(), id);
      if (row >= 0
          && ObjectWalk.hasSums(patch.rows(), row)
          && Arrays.binarySearch(withdrawn, id) < 0) {
        chosen.set(row);
      }
    }
    ObjectRows earlier = patch.select(chosen);
    return read(
        earlier.ids(),
        after,
        end,
        store,
        stepWork,
        (some, tails) ->
            standpoint.walk().resumed(earlier.select(some), tails, standpoint.heads()));
  }

  /**
   * Makes rows from what follows an exposure in the curves of the first of these objects, which are
   * given by their indexes. Those that are not yet founded are passed over.
   */
  private Changes read(
      long[] ids,
      long after,
      long end,
      ShardStore store,
      int stepWork,
      BiFunction<int[], CurveSource, ObjectRows> maker) {
    if (ids.length == 0) {
      return Changes.none(schema(), end, 0);
    }
    try (FoundCurves found = store.find(ids, after, standpoint.exposureId())) {
      int[] counts = found.sizes(standpoint.exposureId()).counts();
      IntArrayList founded = new IntArrayList();
      int taken = 0;
      long read = 0;
      for (; taken < ids.length && read < stepWork; taken++) {
        read += OBJECT_WORK + counts[taken];
        if (after > 0 || counts[taken] > 0) {
          founded.add(taken);
        }
      }
      try (OpenCurves curves =
          found.open(founded.toIntArray(), new long[founded.size()], ExtrasWanted.ALL)) {
        ObjectRows rows = maker.apply(founded.toIntArray(), curves);
        return new Changes(
            taken < ids.length ? ids[taken] : end,
            Arrays.copyOf(ids, taken),
            rows,
            after == 0 ? rows.size() : 0,
            read);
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
    long[] all = withdrawnObjects(after, through, store);
    if (all.length == 0) {
      return detected;
    }
    LongStream withdrawn =
        Arrays.stream(
                all,
                Ranges.boundsUpTo(all, within[0] - 1),
                Ranges.boundsUpTo(all, within[within.length - 1]))
            .filter(id -> Ranges.contains(within, id))
            .limit(limit);
    return LongStream.concat(Arrays.stream(detected), withdrawn)
        .sorted()
        .distinct()
        .limit(limit)
        .toArray();
  }

  /** The objects of the exposures that are withdrawn, wholly or in part, between two. They rise. */
  private long[] withdrawnObjects(long after, long through, ShardStore store) {
    long[] exposures = standpoint.withdrawals().apply(through).exposuresAnew(after, through);
    if (exposures.length == 0) {
      return exposures;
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
    return withdrawnObjects;
  }
}
