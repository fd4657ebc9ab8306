package skytile.owner;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Metrics;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import skytile.alert.Alerts;
import skytile.alert.ObjectState;
import skytile.alert.RunningAlerts;
import skytile.exposure.ExtrasWanted;
import skytile.limit.MemoryShare;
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

  /** It serves the alerts that this one's states have passed. */
  private final @Nullable Owner trailing;

  // The first and the last exposure that it was asked for.
  private final LongAccumulator oldest = new LongAccumulator(Math::min, Long.MAX_VALUE);
  private final LongAccumulator newest = new LongAccumulator(Math::max, 0);

  Owner(HotObjects hot, RecentHeads recent, MeterRegistry meters) {
    this(hot, recent, meters, null);
  }

  Owner(HotObjects hot, RecentHeads recent, MeterRegistry meters, @Nullable Owner trailing) {
    this.trailing = trailing;
    this.hot = hot;
    this.recent = recent;
    fromStates = counter("state", meters);
    fromWalks = counter("walk", meters);
  }

  /** That of a node, with two smaller ones for the streams that lag. */
  static Owner ofNode(LongSupplier nanoTime) {
    long states = MemoryShare.HOT_OBJECTS.bytes();
    long heads = MemoryShare.RECENT_HEADS.bytes();
    MeterRegistry meters = Metrics.globalRegistry;
    Function<@Nullable Owner, Owner> small =
        next ->
            new Owner(
                new HotObjects(states / 8, nanoTime), new RecentHeads(heads / 16), meters, next);
    return new Owner(
        new HotObjects(states / 4 * 3, nanoTime),
        new RecentHeads(heads / 8 * 7),
        meters,
        small.apply(small.apply(null)));
  }

  /** Some light alerts of one shard. It blocks. */
  Alerts heads(int shard, Reading reading, AlertKeys rows) {
    StoreTag tag = tagOf(shard, reading.store());
    try (var draft = recent.new Draft(tag, reading.recipe(), rows)) {
      oldest.accumulate(rows.exposureId(0));
      newest.accumulate(rows.lastExposure());
      AlertKeys lacking = draft.lacking();
      AlertKeys passed =
          rows.exposureId(0) < newest.get() ? hot.passed(tag, lacking) : AlertKeys.NONE;
      if (passed.size() > 0) {
        draft.add(
            passed,
            trailing == null
                ? walk(reading, passed, null)
                : trailing.heads(shard, reading, passed));
        lacking = draft.lacking();
      }
      if (lacking.size() > 0) {
        long[] objects = lacking.objects();
        @Nullable ObjectState[] states = hot.take(tag, objects);
        AlertKeys rest = advance(reading, lacking, states, draft);
        try {
          if (rest.size() > 0) {
            walk(reading, rest, objects, states, draft);
          }
        } finally {
          hot.offer(tag, states);
        }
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
    if (rows.size() == 0 || !reading.isCached(rows)) {
      return false;
    }
    try {
      var _ = heads(shard, reading.withoutPages(), rows);
      return true;
    } catch (Reading.TooLong wide) {
      return false;
    }
  }

  /**
   * The same for a stream that lags, of alerts that live streams have had and objects that are
   * still hot. Other replays are left to walk. It changes nothing that live streams depend on.
   */
  Optional<Alerts> again(int shard, Reading reading, AlertKeys rows) {
    StoreTag tag = tagOf(shard, reading.store());
    Optional<Alerts> found = recent.find(tag, reading.recipe(), rows);
    return found.isEmpty()
            && trailing != null
            && rows.exposureId(0) >= oldest.get()
            && hot.hasAny(tag, rows.objectIds())
        ? Optional.of(trailing.heads(shard, reading, rows))
        : found;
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
    draft.add(rows, walk(reading, rows, keeper));
  }

  private Alerts walk(Reading reading, AlertKeys rows, ObjectState.@Nullable Keeper keeper) {
    Alerts light = reading.walk(rows, keeper);
    fromWalks.increment(rows.size());
    return light;
  }

  private static Counter counter(String source, MeterRegistry meters) {
    return Counter.builder("skytile.owner.heads")
        .description("Live alerts whose scalar fields this node has worked out as their owner")
        .tag("from", source)
        .register(meters);
  }
}
