package skytile.publish.stream;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import skytile.filter.Filter;
import skytile.limit.Holder;
import skytile.limit.Limiter;
import skytile.limit.Origin;
import skytile.limit.StreamLimits;
import skytile.publish.range.Selection;
import skytile.world.Futures;
import skytile.world.Unavailable;

/** Counts a node's open streams against its limits. Any thread may use it. */
final class StreamSlots {
  /** Beyond each limit, for those whose pause may be that of a slow reader. */
  private static final int SPARE_PLACES = 64;

  private final StreamLimits limits;
  private final Limiter streams;
  private final Limiter replays;
  private final ReplayTurns turns;
  private final Limiter filterBytes;
  private final Set<Slot> open = new LinkedHashSet<>();

  /** The partitions that one Kafka connection reads count as one replay. */
  private final Map<Holder, Replay> replaying = new HashMap<>();

  /** The streams that have each list, of which the oldest pays for its one copy. */
  private final Map<Object, SequencedSet<Slot>> sharing = new HashMap<>();

  private record Replay(Limiter.Permit permit, Set<Slot> slots, long sinceNanos) {}

  StreamSlots(StreamLimits limits, LongSupplier nanos) {
    turns = new ReplayTurns(nanos);
    this.limits = limits;
    streams = Limiter.ofReaders("open streams", limits.streams(), SPARE_PLACES);
    replays = Limiter.ofReaders("replays", limits.replays(), SPARE_PLACES);
    filterBytes = new Limiter("bytes of watchlists and regions", limits.filterBytes());
  }

  synchronized int streams() {
    return open.size();
  }

  boolean isUnderHalfFull() {
    return streams.used() < limits.streams() / 2 && replays.used() < limits.replays() / 2;
  }

  /** Gives a slot, for which others may be evicted, or throws {@link Unavailable}. */
  synchronized Slot enter(Selection selection, boolean isReplay, Holder client) {
    Slot slot = new Slot(client);
    try {
      // The narrower limits come first: whoever is evicted under them frees a stream too.
      if (isReplay) {
        joinReplay(slot);
      }
      selection.filter().ifPresent(filter -> charge(slot, filter));
      slot.permits.add(streams.take(slot, 1));
    } catch (Unavailable full) {
      slot.leave();
      throw full;
    }
    open.add(slot);
    return slot;
  }

  private void charge(Slot slot, Filter filter) {
    long bytes = filter.memoryBytes();
    slot.lists = filter.sharedBytes();
    for (var list : slot.lists.entrySet()) {
      SequencedSet<Slot> others =
          sharing.computeIfAbsent(list.getKey(), _ -> new LinkedHashSet<>());
      bytes -= others.isEmpty() ? 0 : list.getValue();
      others.add(slot);
    }
    slot.filterPermit = filterBytes.take(slot, bytes);
    slot.permits.add(slot.filterPermit);
    slot.payFor(bytes);
    // Evicting a stream frees nothing while another has its list.
    if (filterBytes.used() > limits.filterBytes()) {
      throw new Unavailable("this node is making room for the stream's filter");
    }
  }

  private void joinReplay(Slot slot) {
    Replay replay = replaying.get(slot.client);
    if (replay == null) {
      replay = new Replay(takeReplay(slot), new LinkedHashSet<>(), turns.begin(slot.client));
      replaying.put(slot.client, replay);
    }
    replay.slots.add(slot);
    slot.isReplay = true;
  }

  private Limiter.Permit takeReplay(Slot slot) {
    try {
      return replays.take(slot, 1);
    } catch (Unavailable full) {
      if (!slot.client.takesTurns()) {
        throw full;
      }
      List<ReplayTurns.Running> running = new ArrayList<>();
      replaying.forEach(
          (client, it) ->
              running.add(
                  new ReplayTurns.Running(
                      client, it.sinceNanos, it.slots.stream().anyMatch(Slot::hasAdvanced))));
      Holder last = turns.ask(slot.client, running).orElseThrow(() -> full);
      List.copyOf(Objects.requireNonNull(replaying.get(last)).slots).forEach(Slot::interrupt);
      return replays.take(slot, 1);
    }
  }

  private synchronized void leaveReplay(Slot slot) {
    slot.isReplay = false;
    Replay replay = replaying.get(slot.client);
    if (replay != null && replay.slots.remove(slot) && replay.slots.isEmpty()) {
      replaying.remove(slot.client);
      replay.permit.close();
    }
  }

  /** One stream's share of the limits. */
  final class Slot implements Holder {
    private final Holder client;
    private final List<Limiter.Permit> permits = new ArrayList<>();
    private Map<Object, Long> lists = Map.of();
    private Limiter.@Nullable Permit filterPermit;
    private long paidBytes;
    private volatile boolean isReplay;
    private final CompletableFuture<Void> interrupted = new CompletableFuture<>();
    private volatile BooleanSupplier advanced = () -> false;

    private Slot(Holder client) {
      this.client = client;
    }

    @Override
    public Origin origin() {
      return client.origin();
    }

    @Override
    public State state() {
      return client.state();
    }

    @Override
    public long waitedNanos() {
      return client.waitedNanos();
    }

    @Override
    public void evict() {
      leave();
      client.evict();
    }

    /** Says how to tell that its stream has finished an exposure, and how to end it at a turn. */
    void offerTurns(BooleanSupplier hasAdvanced, Runnable end) {
      if (client.takesTurns()) {
        advanced = hasAdvanced;
        Futures.whenDone(interrupted, end);
      }
    }

    private boolean hasAdvanced() {
      return advanced.getAsBoolean();
    }

    private void interrupt() {
      leave();
      interrupted.complete(null);
    }

    boolean isReplay() {
      return isReplay;
    }

    void caughtUp() {
      if (isReplay) {
        leaveReplay(this);
      }
    }

    private void leaveList(Object list, long bytes) {
      SequencedSet<Slot> others = Objects.requireNonNull(sharing.get(list));
      boolean wasPayer = others.getFirst().equals(this);
      others.remove(this);
      if (others.isEmpty()) {
        sharing.remove(list);
      } else if (wasPayer) {
        others.getFirst().payFor(bytes);
      }
    }

    private void payFor(long moreBytes) {
      paidBytes += moreBytes;
      if (filterPermit != null) {
        filterPermit.resize(Math.min(paidBytes, limits.filterBytes()));
      }
    }

    void leave() {
      synchronized (StreamSlots.this) {
        caughtUp();
        permits.forEach(Limiter.Permit::close);
        lists.forEach(this::leaveList);
        lists = Map.of();
        open.remove(this);
      }
    }
  }
}
