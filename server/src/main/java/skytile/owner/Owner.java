package skytile.owner;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import skytile.alert.Alerts;
import skytile.alert.ObjectState;
import skytile.alert.RunningAlerts;
import skytile.exposure.ExtrasWanted;
import skytile.store.shard.FoundCurves;
import skytile.store.shard.OpenCurves;
import skytile.store.shard.ShardStore;

/**
 * Works out live alerts' scalar fields. An alert comes from those that were lately worked out, or
 * else from its object's state, or else from a walk through its history, which leaves a new state.
 * Any thread may use it, though two that want the same objects at once may both walk.
 */
final class Owner {
  /** Walking shorter histories delays a first exposure by little. */
  private static final int LEAST_PRIMED_BYTES = 8 << 10;

  private final HotObjects hot;
  private final RecentHeads recent;
  private final Map<Integer, StoreTag> tags = new ConcurrentHashMap<>();
  private final Counter fromStates;
  private final Counter fromWalks;

  Owner(HotObjects hot, RecentHeads recent, MeterRegistry meters) {
    this.hot = hot;
    this.recent = recent;
    fromStates = counter("state", meters);
    fromWalks = counter("walk", meters);
  }

  /** Some light alerts of one shard. It blocks. */
  Alerts heads(int shard, Reading reading, AlertKeys rows) {
    StoreTag tag = tagOf(shard, reading.store());
    try (var draft = recent.new Draft(tag, reading.recipe(), rows)) {
      AlertKeys lacking = draft.lacking();
      if (lacking.size() > 0) {
        long[] objects = lacking.objects();
        @Nullable ObjectState[] states = hot.take(tag, objects);
        AlertKeys rest = advance(reading, lacking, states, draft);
        if (rest.size() > 0) {
          walk(reading, rest, objects, states, draft);
        }
        hot.offer(tag, states);

        fromWalks.increment(rest.size());
      }
      return draft.finish();
    }
  }

  /**
   * Makes the states of an exposure's long histories, if there is room to spare, and says whether
   * it did. It reads no history from the disk or in pages.
   */
  boolean prime(int shard, Reading reading, long exposureId) {
    if (!hot.hasRoomToSpare()) {
      return false;
    }
    AlertKeys all = Listings.list(reading.store(), exposureId, exposureId, ListScope.ALL);
    int[] lengths = all.curveBytes();
    AlertKeys rows =
        all.where(
            row ->
                lengths[row] >= LEAST_PRIMED_BYTES && lengths[row] <= ShardStore.HELD_CURVE_BYTES);
    boolean isCheap = rows.size() > 0 && reading.isCached(rows);
    if (isCheap) {
      var _ = heads(shard, reading, rows);
    }
    return isCheap;
  }

  /**
   * Some light alerts, if all were lately worked out. It changes nothing that live streams depend
   * on.
   */
  Optional<Alerts> ready(int shard, Reading reading, AlertKeys rows) {
    return recent.find(tagOf(shard, reading.store()), reading.recipe(), rows);
  }

  private StoreTag tagOf(int shard, ShardStore store) {
    return tags.compute(shard, (_, it) -> it != null && it.isOf(store) ? it : new StoreTag(store));
  }

  /** Brings the states up to the last of the rows, and gives the rows that they did not yield. */
  private AlertKeys advance(
      Reading reading, AlertKeys rows, @Nullable ObjectState[] states, RecentHeads.Draft draft) {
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
      Reading reading,
      AlertKeys rows,
      long[] objects,
      @Nullable ObjectState[] states,
      RecentHeads.Draft draft) {
    for (int row = 0; row < rows.size(); row++) {
      int object = Arrays.binarySearch(objects, rows.objectIds()[row]);
      ObjectState old = states[object];
      // One that could not give this alert will never get past it.
      states[object] = old != null && old.through() < rows.exposureId(row) ? null : old;
    }
    var keeper =
        new ObjectState.Keeper() {
          @Override
          public boolean wants(long objectId, int detections) {
            ObjectState kept = states[Arrays.binarySearch(objects, objectId)];
            return (kept == null || kept.through() < rows.lastExposure())
                && hot.wants(objectId, detections);
          }

          @Override
          public void take(ObjectState state) {
            int object = Arrays.binarySearch(objects, state.objectId());
            ObjectState old = states[object];
            states[object] = old == null || old.through() <= state.through() ? state : old;
          }
        };
    Alerts light = reading.walk(rows, keeper);
    for (int row = 0; row < rows.size(); row++) {
      draft.add(rows.alertIds()[row], light.heads(), light.headStart(row), light.headEnds()[row]);
    }
  }

  private static Counter counter(String source, MeterRegistry meters) {
    return Counter.builder("skytile.owner.heads")
        .description("Live alerts whose scalar fields this node has worked out as their owner")
        .tag("from", source)
        .register(meters);
  }
}
