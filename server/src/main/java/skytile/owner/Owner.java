package skytile.owner;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAccumulator;
import org.jspecify.annotations.Nullable;
import skytile.alert.Alerts;
import skytile.alert.LightAlerts;
import skytile.alert.ObjectState;
import skytile.alert.RunningAlerts;
import skytile.exposure.ExtrasWanted;
import skytile.store.read.FoundCurves;
import skytile.store.read.OpenCurves;
import skytile.store.shard.ShardStore;

/**
 * Works out live alerts' scalar fields. An alert comes from its object's state, or else from a walk
 * through its history, which leaves a new state. Any thread may use it, though two that want the
 * same objects at once may both walk.
 */
final class Owner {

  private final HotObjects hot;
  private final Map<Integer, StoreTag> tags = new ConcurrentHashMap<>();
  private final Counter fromStates;
  private final Counter fromWalks;

  /** The last exposure that it was asked for. */
  private final LongAccumulator newest = new LongAccumulator(Math::max, 0);

  Owner(HotObjects hot, MeterRegistry meters) {
    this.hot = hot;
    fromStates = counter("state", meters);
    fromWalks = counter("walk", meters);
  }

  /** Some light alerts of one shard. It blocks. */
  Alerts heads(int shard, Reading reading, AlertKeys rows) {
    StoreTag tag = tagOf(shard, reading.store());
    newest.accumulate(rows.lastExposure());
    // A state that has gone past an alert stays as it is, for the alerts to come.
    AlertKeys passed = rows.exposureId(0) < newest.get() ? hot.passed(tag, rows) : AlertKeys.NONE;
    Draft draft = new Draft(rows);
    if (passed.size() > 0) {
      draft.add(passed, walk(reading, passed, null));
    }
    AlertKeys lacking = draft.lacking();
    long[] objects = lacking.objects();
    @Nullable ObjectState[] states = hot.take(tag, objects);
    AlertKeys rest = lacking.size() == 0 ? lacking : advance(reading, lacking, states, draft);
    try {
      if (rest.size() > 0) {
        Alerts walked = walk(reading, rest, keeper(rest, objects, states));
        if (rest.size() == rows.size()) {
          return walked;
        }
        draft.add(rest, walked);
      }
    } finally {
      hot.offer(tag, states);
    }
    return draft.found().finish();
  }

  /** Some alerts, which are worked out in any order. */
  private static final class Draft {
    private final AlertKeys rows;

    /** Most often all rows are walked at once, and then it is never made. */
    private @Nullable LightAlerts found;

    private int likelyRow;

    Draft(AlertKeys rows) {
      this.rows = rows;
    }

    LightAlerts found() {
      if (found == null) {
        found = new LightAlerts(rows.size());
      }
      return found;
    }

    AlertKeys lacking() {
      return found == null ? rows : rows.where(row -> !found().has(row));
    }

    /** A state also gives the alerts on its way, which nobody has asked for. */
    void add(long objectId, long alertId, byte[] bytes, int length, byte[] previous) {
      int row = rowOf(objectId, alertId);
      if (row >= 0) {
        found().put(row, bytes, 0, length, previous, 0);
      }
    }

    void add(AlertKeys keys, Alerts light) {
      for (int row = 0; row < keys.size(); row++) {
        found().put(rowOf(keys.objectIds()[row], keys.alertIds()[row]), light, row);
      }
    }

    private int rowOf(long objectId, long alertId) {
      int row = has(likelyRow, alertId) ? likelyRow : rows.firstFrom(objectId, alertId);
      likelyRow = row + 1;
      return has(row, alertId) ? row : -1;
    }

    private boolean has(int row, long alertId) {
      return row < rows.size() && rows.alertIds()[row] == alertId;
    }
  }

  /** The same for a stream that is behind. It changes nothing that live streams depend on. */
  Alerts pastHeads(Reading reading, AlertKeys rows) {
    return walk(reading, rows, null);
  }

  private StoreTag tagOf(int shard, ShardStore store) {
    return tags.compute(shard, (_, it) -> it != null && it.isOf(store) ? it : new StoreTag(store));
  }

  /** Brings the states up to the last of the rows, and gives the rows that they did not yield. */
  private AlertKeys advance(
      Reading reading, AlertKeys rows, @Nullable ObjectState[] states, Draft draft) {
    long through = rows.lastExposure();
    List<ObjectState> usable = new ArrayList<>(states.length);
    long earliest = through;
    for (ObjectState state : states) {
      if (state != null && state.leadsTo(through, reading.recipe(), reading.withdrawals())) {
        usable.add(state);
        earliest = Math.min(earliest, state.through());
      }
    }
    if (usable.isEmpty()) {
      return rows;
    }
    long[] ids = new long[usable.size()];
    long[] after = new long[ids.length];
    int[] all = new int[ids.length];
    for (int i = 0; i < ids.length; i++) {
      ids[i] = usable.get(i).objectId();
      after[i] = usable.get(i).through();
      all[i] = i;
    }
    var alerts =
        new RunningAlerts(reading.recipe(), reading.limits(), reading.withdrawals(), draft::add);
    try (FoundCurves found = reading.store().find(ids, earliest, through);
        OpenCurves tails = found.open(all, after, new ExtrasWanted(earliest + 1, false))) {
      int made = 0;
      for (int i = 0; i < ids.length; i++) {
        made += alerts.advance(usable.get(i), tails, i, through);
      }
      fromStates.increment(made);
    }
    return draft.lacking();
  }

  /** Puts the new states of the rows' objects in the place of those that they had. */
  private ObjectState.Keeper keeper(
      AlertKeys rows, long[] objects, @Nullable ObjectState[] states) {
    // One that could not give its alert will never get past it.
    long[] walked = rows.objects();
    for (int at = 0; at < objects.length; at++) {
      if (states[at] != null && Arrays.binarySearch(walked, objects[at]) >= 0) {
        states[at] = null;
      }
    }
    return hot.keeper(state -> states[Arrays.binarySearch(objects, state.objectId())] = state);
  }

  private Alerts walk(Reading reading, AlertKeys rows, ObjectState.@Nullable Keeper keeper) {
    Alerts light = reading.walk(rows, keeper);
    fromWalks.increment(rows.size());
    return light;
  }

  private static Counter counter(String source, MeterRegistry meters) {
    return Counter.builder("skytile.owner.heads")
        .description(
            "Alerts whose scalar fields this node has worked out, apart from their histories")
        .tag("from", source)
        .register(meters);
  }
}
