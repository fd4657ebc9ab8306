package skytile.store.shard;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.LongSupplier;
import skytile.store.layer.Run;
import skytile.store.read.Layers;
import skytile.world.Unavailable;

/**
 * Keeps the runs of shards that are being copied readable after a merge has replaced them. Pins
 * belong to shards and not to readers, so many readers hold no more than one. A pin that goes only
 * makes its reader ask for a new offer. Any thread may call.
 */
public final class RunPins {
  /** A shard's pins go once nobody has read it for this long. */
  static final Duration IDLE = Duration.ofMinutes(2);

  /** However much it is read, a run goes this long after it was merged away. */
  static final Duration LONGEST = Duration.ofMinutes(30);

  /** Each run that is merged away holds a descriptor and its root. */
  private static final int MAX_RETIRED = 1024;

  private static final class Pinned {
    /** When each run was last seen in the manifest. */
    final Map<Run, Long> seenNanos = new LinkedHashMap<>();

    long readNanos;
  }

  private final Store store;
  private final LongSupplier nanoTime;
  private final Map<ShardStore, Pinned> shards = new LinkedHashMap<>();

  public RunPins(Store store, LongSupplier nanoTime) {
    this.store = store;
    this.nanoTime = nanoTime;
  }

  /** Pins a shard's present runs, and renews its other pins. */
  public synchronized void pin(ShardStore shard) {
    try (Layers layers = ((SegmentShard) shard).snapshot()) {
      Pinned pinned = shards.computeIfAbsent(shard, _ -> new Pinned());
      pinned.readNanos = nanoTime.getAsLong();
      for (Run run : layers.runs()) {
        if (run.bytes() > Offer.ENCLOSED_BYTES
            && pinned.seenNanos.put(run, pinned.readNanos) == null) {
          run.hold();
        }
      }
    }
  }

  /** As {@link Offering#read}, but of pinned runs too. */
  public byte[] read(ShardStore shard, Offer.Stretch stretch) {
    try (Layers held = hold(shard)) {
      return Offering.read(held.runs(), stretch);
    }
  }

  private synchronized Layers hold(ShardStore shard) {
    pin(shard);
    List<Run> runs = List.copyOf(Objects.requireNonNull(shards.get(shard)).seenNanos.keySet());
    runs.forEach(Run::hold);
    return new Layers(runs);
  }

  public synchronized boolean isEmpty() {
    return shards.isEmpty();
  }

  /**
   * Lets go of what has expired, and of all runs that are merged away if they take a quarter of the
   * spare room. It blocks, and is to be called every second or so.
   */
  public void expire() {
    expired(store.spareBytes() / 4).forEach(Run::release);
  }

  private synchronized List<Run> expired(long roomBytes) {
    long now = nanoTime.getAsLong();
    Set<Run> retired = new HashSet<>();
    shards.forEach(
        (shard, pinned) -> {
          Set<Run> present = presentRuns(shard);
          pinned.seenNanos.replaceAll((run, seen) -> present.contains(run) ? now : seen);
          pinned.seenNanos.keySet().stream()
              .filter(run -> !present.contains(run))
              .forEach(retired::add);
        });
    boolean yields =
        retired.size() > MAX_RETIRED || retired.stream().mapToLong(Run::bytes).sum() > roomBytes;
    List<Run> expired = new ArrayList<>();
    for (Pinned pinned : shards.values()) {
      List<Run> over =
          pinned.seenNanos.entrySet().stream()
              .filter(
                  it ->
                      now - pinned.readNanos > IDLE.toNanos()
                          || now - it.getValue() > LONGEST.toNanos()
                          || (yields && retired.contains(it.getKey())))
              .map(Map.Entry::getKey)
              .toList();
      over.forEach(pinned.seenNanos::remove);
      expired.addAll(over);
    }
    shards.values().removeIf(pinned -> pinned.seenNanos.isEmpty());
    return expired;
  }

  /** None, once it is closed. */
  private static Set<Run> presentRuns(ShardStore shard) {
    try (Layers layers = ((SegmentShard) shard).snapshot()) {
      return Set.copyOf(layers.runs());
    } catch (Unavailable _) {
      return Set.of();
    }
  }
}
