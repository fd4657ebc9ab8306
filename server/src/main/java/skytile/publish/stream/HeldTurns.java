package skytile.publish.stream;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import skytile.owner.ListScope;

/**
 * What one stream holds of the {@link PlanTurns}. Its own steps use it, and whoever stops the
 * stream gives everything back, since no step may run after that.
 */
final class HeldTurns {
  private final OpenStream stream;

  /** By the span's last exposure. */
  private final Map<Long, PlanTurns.Turn> turns = new LinkedHashMap<>();

  private @Nullable PlanTurns keptIn;
  private long keptBytes;

  HeldTurns(OpenStream stream) {
    this.stream = stream;
    stream.whenStopped(this::releaseAll);
  }

  synchronized PlanTurns.@Nullable Turn at(Span span) {
    return turns.get(span.last());
  }

  /** In place of the one that it has at this span, if any. */
  PlanTurns.Turn take(Span span, ListScope scope) {
    release(span);
    PlanTurns.Turn turn = stream.lane().turnAt(stream, span, scope);
    synchronized (this) {
      turns.put(span.last(), turn);
    }
    if (stream.isStopped()) {
      releaseAll();
    }
    return turn;
  }

  void release(Span span) {
    PlanTurns.Turn turn;
    synchronized (this) {
      turn = turns.remove(span.last());
    }
    if (turn != null) {
      turn.release();
    }
  }

  /** Says whether there were any. */
  boolean releaseAll() {
    List<PlanTurns.Turn> all;
    synchronized (this) {
      all = new ArrayList<>(turns.values());
      turns.clear();
    }
    all.forEach(PlanTurns.Turn::release);
    if (stream.isStopped()) {
      keepNothing();
    }
    return !all.isEmpty();
  }

  /** Asks to keep so many bytes of keys without a turn, in place of those that it kept before. */
  synchronized boolean keep(long bytes) {
    keepNothing();
    PlanTurns lane = stream.lane().planTurns();
    if (stream.isStopped() || !lane.keep(bytes)) {
      return false;
    }
    keptIn = lane;
    keptBytes = bytes;
    return true;
  }

  synchronized void keepNothing() {
    if (keptIn != null) {
      keptIn.keep(-keptBytes);
      keptIn = null;
    }
  }
}
