package skytile.owner;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.stream.IntStream;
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
  private final WalkedHistories histories;
  private final Map<Integer, StoreTag> tags = new ConcurrentHashMap<>();
  private final Counter fromStates;
  private final Counter fromWalks;

  /** The last exposure that it was asked for. */
  private final LongAccumulator newest = new LongAccumulator(Math::max, 0);

  Owner(HotObjects hot, WalkedHistories histories, MeterRegistry meters) {
    this.histories = histories;
    this.hot = hot;
    fromStates = counter("state", meters);
    fromWalks = counter("walk", meters);
  }

  /** Some light alerts of one shard. It blocks. */
  Alerts heads(int shard, Reading reading, AlertKeys rows) {
    StoreTag tag = tagOf(shard, reading.store());
    Draft draft = new Draft(rows);
    newest.accumulate(rows.lastExposure());
    // A state that has gone past an alert stays as it is, for the alerts to come.
    AlertKeys passed = rows.exposureId(0) < newest.get() ? hot.passed(tag, rows) : AlertKeys.NONE;
    if (passed.size() > 0) {
      draft.add(passed, walk(tag, reading, passed, null));
    }
    AlertKeys lacking = draft.lacking();
    if (lacking.size() > 0) {
      long[] objects = lacking.objects();
      @Nullable ObjectState[] states = hot.take(tag, objects);
      AlertKeys rest = advance(reading, lacking, states, draft);
      try {
        if (rest.size() > 0) {
          walk(tag, reading, rest, objects, states, draft);
        }
      } finally {
        hot.offer(tag, states);
      }
    }
    return draft.found.finish();
  }

  /** Some alerts, which are worked out in any order. */
  private static final class Draft {
    final AlertKeys rows;
    final LightAlerts found;
    private final Long2IntOpenHashMap rowOf;

    Draft(AlertKeys rows) {
      this.rows = rows;
      found = new LightAlerts(rows.size());
      rowOf = new Long2IntOpenHashMap(rows.alertIds(), IntStream.range(0, rows.size()).toArray());
    }

    AlertKeys lacking() {
      return rows.where(row -> !found.has(row));
    }

    /** A state also gives the alerts on its way, which nobody has asked for. */
    void add(long alertId, byte[] bytes, int from, int to, byte[] previous) {
      if (rowOf.containsKey(alertId)) {
        found.put(rowOf.get(alertId), bytes, from, to, previous, 0);
      }
    }

    void add(AlertKeys keys, Alerts light) {
      for (int row = 0; row < keys.size(); row++) {
        found.put(rowOf.get(keys.alertIds()[row]), light, row);
      }
    }
  }

  /** The same for a stream that is behind. It changes nothing that live streams depend on. */
  Alerts pastHeads(int shard, Reading reading, AlertKeys rows) {
    return walk(tagOf(shard, reading.store()), reading, rows, null);
  }

  /** As {@link WalkedHistories#find}. */
  @Nullable ByteBuffer[] walkedHistories(int shard, ShardStore store, AlertKeys rows) {
    return histories.find(tagOf(shard, store), rows);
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

  private void walk(
      StoreTag tag,
      Reading reading,
      AlertKeys rows,
      long[] objects,
      @Nullable ObjectState[] states,
      Draft draft) {
    // One that could not give its alert will never get past it.
    for (long objectId : rows.objectIds()) {
      states[Arrays.binarySearch(objects, objectId)] = null;
    }
    var keeper =
        new ObjectState.Keeper() {
          @Override
          public boolean wants(long objectId, int detections) {
            return hot.wants(objectId, detections);
          }

          @Override
          public void take(ObjectState state) {
            states[Arrays.binarySearch(objects, state.objectId())] = state;
          }
        };
    draft.add(rows, walk(tag, reading, rows, keeper));
  }

  private Alerts walk(
      StoreTag tag, Reading reading, AlertKeys rows, ObjectState.@Nullable Keeper keeper) {
    Alerts light = reading.walk(rows, keeper, histories, tag);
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
