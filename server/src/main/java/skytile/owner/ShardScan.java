package skytile.owner;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import skytile.alert.AlertColumns;
import skytile.alert.AlertField;
import skytile.alert.Alerts;
import skytile.alert.DetectionBatch;
import skytile.alert.Recipe;
import skytile.exposure.DetectionLayout;
import skytile.exposure.Ids;
import skytile.exposure.Visit;
import skytile.filter.Filter;
import skytile.heads.HeadPage;
import skytile.sky.Ranges;
import skytile.store.read.FoundCurves;
import skytile.store.read.OpenCurves;
import skytile.store.shard.ShardStore;

/**
 * Finds the alerts of one shard that pass a filter, in steps of some milliseconds, between which it
 * holds nothing of the store.
 *
 * <p>It takes the visits in <em>rounds</em>, and reads each object of a round once for all its
 * detections in it. Those decide what they can. Only if the filter names other fields are the
 * remaining <em>candidates</em> given heads, by the walk that defines them.
 */
final class ShardScan {
  private static final int ROUND_ROWS = 1 << 17;

  /** About how many detections a step reads. */
  private static final int STEP_ROWS = 1 << 14;

  /** A costly filter may take a thousand times as long for each. */
  private static final int COSTLY_STEP_ROWS = 256;

  /** So many records and their columns stay in a core's cache. */
  private static final int BATCH_BYTES = 96 << 10;

  private static final int WALKED_ROWS = 1024;

  /** Of light curves, in one step. */
  private static final int WALKED_BYTES = 8 << 20;

  private static final Set<AlertField> LAST_LIMIT =
      EnumSet.range(AlertField.LAST_LIMIT_MJD, AlertField.LAST_LIMIT_FLUX);

  private final Filter filter;
  private final Set<AlertField> fields;
  private final boolean walks;
  private final int stepRows;
  private final DetectionLayout layout;
  private final long[] exposures;
  private final ListScope scope;
  private final AtomicLong passedInAll;

  // The round: its exposures, its objects, and how many of those are read, and are in one step.
  private long after;
  private long through;
  private long[] objects = {};
  private int objectsRead;
  private int stepObjects;

  // Both are by object, within a round.
  private final Rows passed = new Rows();
  private AlertKeys candidates = AlertKeys.NONE;

  /** What the next candidates turned out to need, with their declared columns; or 0. */
  private int pagedBytes;

  private static final class Rows {
    final LongArrayList objectIds = new LongArrayList();
    final LongArrayList alertIds = new LongArrayList();

    void add(long objectId, long alertId) {
      objectIds.add(objectId);
      alertIds.add(alertId);
    }

    AlertKeys unmeasured() {
      return new AlertKeys(
          objectIds.toLongArray(), alertIds.toLongArray(), new int[alertIds.size()]);
    }

    AlertKeys measured(ShardStore store, long through) {
      return alertIds.isEmpty()
          ? AlertKeys.NONE
          : Listings.measured(store, objectIds.toLongArray(), alertIds.toLongArray(), through);
    }
  }

  /**
   * Prepares to scan.
   *
   * @param exposures as {@link Ranges}
   * @param passedInAll gains one for each alert that passes
   */
  ShardScan(
      Filter filter, Recipe recipe, long[] exposures, ListScope scope, AtomicLong passedInAll) {
    this.filter = filter;
    this.exposures = exposures;
    this.scope = scope;
    this.passedInAll = passedInAll;
    fields = filter.fields();
    stepRows = filter.isCostly() ? COSTLY_STEP_ROWS : STEP_ROWS;
    walks = filter.readsPrevious() || !DetectionBatch.FIELDS.containsAll(fields);
    layout = recipe.schema().detection().inRowOrder(filter::reads);
  }

  /** The length of the longest light curve that the next step will walk. */
  int nextCurveBytes() {
    return Arrays.stream(candidates.curveBytes(), 0, nextCandidates())
        .reduce(pagedBytes, Math::max);
  }

  /** Does some of the work. The last step gives the alerts. */
  Optional<AlertKeys> step(Reading reading) {
    int before = passed.alertIds.size();
    if (candidates.size() > 0) {
      walkSome(reading);
    } else {
      if (objectsRead == objects.length) {
        startRound(reading.store());
      }
      readSome(reading.store());
    }
    passedInAll.addAndGet(passed.alertIds.size() - before);
    boolean isDone =
        candidates.size() == 0
            && objectsRead == objects.length
            && through + 1 == exposures[exposures.length - 1];
    return isDone ? Optional.of(passed.unmeasured().sorted()) : Optional.empty();
  }

  private void startRound(ShardStore store) {
    LongOpenHashSet seen = new LongOpenHashSet();
    long[] left = Ranges.from(exposures, through + 1);
    after = left[0] - 1;
    int rows = 0;
    int held = 0;
    for (int range = 0; range < left.length && rows < ROUND_ROWS; range += 2) {
      List<Visit> visits = store.visits(left[range], left[range + 1] - 1, ROUND_ROWS - rows);
      for (Visit visit : visits) {
        for (long id : visit.objectIds()) {
          if (scope.holds(id)) {
            seen.add(id);
            held++;
          }
        }
        rows += visit.size();
      }
      through = rows < ROUND_ROWS ? left[range + 1] - 1 : visits.getLast().exposureId();
    }
    objects = seen.toLongArray();
    Arrays.sort(objects);
    objectsRead = 0;
    stepObjects = 1 + (int) ((long) objects.length * stepRows / Math.max(1, held));
  }

  private void readSome(ShardStore store) {
    int end = Math.min(objects.length, objectsRead + stepObjects);
    long[] some = Arrays.copyOfRange(objects, objectsRead, end);
    objectsRead = end;
    int[] earlier = detectionsBefore(store, some);
    Rows left = walks ? new Rows() : passed;
    DetectionBatch batch = new DetectionBatch(layout);
    try (FoundCurves found = store.find(some, after, through);
        OpenCurves curves = found.open(layout.wanted())) {
      for (int object = 0; object < some.length; object++) {
        curves.write(object, through, layout, batch);
        batch.endObject(some[object], earlier[object]);
        if (batch.recordBytes() >= BATCH_BYTES || object == some.length - 1) {
          test(batch.columns(fields), left);
          batch.clear();
        }
      }
    }
    if (walks) {
      candidates = left.measured(store, through);
    }
  }

  /** How many each object has before the round, or zeros if the filter does not ask. */
  private int[] detectionsBefore(ShardStore store, long[] some) {
    if (!fields.contains(AlertField.N_HISTORY)) {
      return new int[some.length];
    }
    try (FoundCurves found = store.find(some, 0, after)) {
      return found.sizes(after).counts();
    }
  }

  private void test(AlertColumns detections, Rows left) {
    long[] objectIds = detections.longs(AlertField.OBJECT_ID);
    long[] alertIds = detections.longs(AlertField.ALERT_ID);
    BitSet rows = filter.mayPass(detections, DetectionBatch.FIELDS);
    for (int row = rows.nextSetBit(0); row >= 0; row = rows.nextSetBit(row + 1)) {
      if (Ranges.contains(exposures, Ids.exposureOf(alertIds[row]))) {
        left.add(objectIds[row], alertIds[row]);
      }
    }
  }

  private void walkSome(Reading reading) {
    AlertKeys some = candidates.between(0, nextCandidates()).sorted();
    Alerts light;
    try {
      light = reading.walkToFilter(some, !Collections.disjoint(fields, LAST_LIMIT));
      pagedBytes = 0;
    } catch (Reading.TooLong found) {
      pagedBytes = found.bytes;
      return;
    }
    candidates = candidates.between(some.size(), candidates.size());
    filter.passing(HeadPage.of(reading.recipe().schema(), light).columns(fields)).stream()
        .forEach(row -> passed.add(some.objectIds()[row], some.alertIds()[row]));
  }

  /** How many the next step walks. */
  private int nextCandidates() {
    int most = Math.min(candidates.size(), Math.min(WALKED_ROWS, stepRows));
    int count = 0;
    for (long bytes = 0; count < most && bytes < WALKED_BYTES; ) {
      bytes += isTwin(count) ? 0 : candidates.curveBytes()[count];
      count++;
    }
    while (count < candidates.size() && isTwin(count)) {
      count++;
    }
    return count;
  }

  /** Whether a candidate shares the walk of the one before it. */
  private boolean isTwin(int row) {
    return row > 0
        && candidates.objectIds()[row - 1] == candidates.objectIds()[row]
        && candidates.exposureId(row - 1) == candidates.exposureId(row);
  }
}
