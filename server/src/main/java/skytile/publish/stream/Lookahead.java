package skytile.publish.stream;

import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import skytile.alert.AlertColumns;
import skytile.exposure.Ids;
import skytile.filter.Filter;
import skytile.owner.AlertKeys;
import skytile.owner.ListScope;

/**
 * The chunks just ahead of one {@link Cursor}. It asks for each one's columns, runs the filter on
 * them, and asks for the alerts that pass. All of those stay in the lane's caches, and are made
 * again if they have gone from there. It holds a span's plan only during a {@link PlanTurns turn},
 * so a stalled or waiting subscriber holds some ids at most.
 */
final class Lookahead {
  private static final CompletableFuture<?> NOTHING = CompletableFuture.completedFuture(null);

  private record Restart(long objectId, long alertId) {}

  private final OpenStream stream;
  private final HeldTurns turns;
  private final SpanPlanner spans;
  private final Optional<Filter> filter;

  private final Deque<Pick> unfiltered = new ArrayDeque<>();
  private final Deque<Pick> filtered = new ArrayDeque<>();

  // The span whose chunks come next.
  private @Nullable Span span;
  private ListScope scope = ListScope.ALL;

  /** Whether this turn at that span has given a chunk, as each must before it ends. */
  private boolean hasUsedTurn;

  /** The pick that the next span starts again from, after picks had to be dropped. */
  private @Nullable Restart restart;

  /** The number in that span of the next alert; below 0 until its plan has come. */
  private int position;

  /** Those of the first unfiltered chunk, while the cursor waits for them. */
  private @Nullable CompletableFuture<AlertColumns> columns;

  /** Whether the filter has run on that chunk, which is a pile-up that moves on in pieces. */
  private boolean isSplitting;

  Lookahead(OpenStream stream, SpanPlanner spans) {
    this.stream = stream;
    this.spans = spans;
    turns = new HeldTurns(stream);
    filter = stream.selection().filter();
  }

  /** What to send next. It stays first until it is removed. */
  Optional<Pick> first() {
    return Optional.ofNullable(filtered.peek());
  }

  void removeFirst() {
    Pick sent = filtered.remove();
    if (sent.isEnd()) {
      turns.release(sent.span());
    }
    if (filtered.isEmpty() && unfiltered.isEmpty()) {
      turns.keepNothing();
    }
  }

  /** Whether all the spans that are known have been sent. */
  boolean isDrained() {
    return filtered.isEmpty() && unfiltered.isEmpty() && span == null && spans.peek().isEmpty();
  }

  /** What there is to wait for, while there is no first pick. */
  CompletableFuture<?> awaited() {
    if (!unfiltered.isEmpty()) {
      return columns == null ? NOTHING : columns;
    }
    PlanTurns.Turn turn = span == null ? null : turns.at(span);
    return turn == null ? NOTHING : turn.ready();
  }

  /** Leaves the plans and the columns to the caches, for a subscriber that may not read on soon. */
  void letGo() {
    columns = null;
    if (turns.releaseAll() && !turns.keep(picks().mapToLong(Pick::keyBytes).sum())) {
      dropPicks();
    }
  }

  /** A stream that has fallen behind while it waited goes on waiting among those that are. */
  void followLane() {
    PlanTurns.Turn turn = span == null ? null : turns.at(span);
    if (span != null && turn != null && turn.isWaitingOutside(stream.lane().planTurns())) {
      turns.release(span);
    }
  }

  private Stream<Pick> picks() {
    return Stream.concat(filtered.stream(), unfiltered.stream());
  }

  /** Goes back to the first alert that has been picked and not sent. */
  private void dropPicks() {
    List<Pick> all = picks().filter(it -> it.isEnd() || !it.rows().wanted.isEmpty()).toList();
    filtered.clear();
    unfiltered.clear();
    isSplitting = false;
    all.stream().takeWhile(Pick::isEnd).forEach(filtered::add);
    List<Pick> dropped = all.subList(filtered.size(), all.size());
    if (!dropped.isEmpty()) {
      Rows rows = dropped.getFirst().rows();
      int row = rows.wanted.nextSetBit(0);
      restart = new Restart(rows.chunk.keys().objectIds()[row], rows.chunk.keys().alertIds()[row]);
      Stream.concat(dropped.stream().map(Pick::span), Stream.ofNullable(span))
          .distinct()
          .toList()
          .reversed()
          .forEach(spans::putBack);
      span = null;
    }
  }

  /** Goes as far as it can without waiting, up to so many chunks ahead. */
  void advance(int depth, BooleanSupplier hasTime) {
    do {
      boolean hasMore = true;
      while (hasMore && filtered.size() + unfiltered.size() < depth) {
        hasMore = addChunk();
      }
    } while (filtered.size() < depth && filterChunk() && hasTime.getAsBoolean());
  }

  private boolean addChunk() {
    if (span == null) {
      span = spans.take().orElse(null);
      if (span == null) {
        return false;
      }
      scope = stream.lane().scope(stream, span);
      position = -1;
    }
    SpanPlan known = planOf(span).orElse(null);
    if (known == null) {
      return false;
    }
    position = position < 0 ? begin(span, known) : position;
    if (position == known.size()) {
      unfiltered.add(pick(span, 0, AlertKeys.NONE, new BitSet()));
      span = null;
    } else {
      addChunk(span, known, known.indexOf(position));
    }
    return true;
  }

  /** A turn that is over gives no more chunks, and is given back once those it gave have gone. */
  private Optional<SpanPlan> planOf(Span of) {
    PlanTurns.Turn turn = turns.at(of);
    if (turn != null && hasUsedTurn && turn.isOver()) {
      if (picks().anyMatch(pick -> pick.span().equals(of))) {
        return Optional.empty();
      }
      turn = null;
    }
    if (turn == null || turn.hasFailed()) {
      turn = turns.take(of, scope);
      hasUsedTurn = false;
    }
    Optional<SpanPlan> plan = turn.plan();
    if (plan.isPresent() && !hasUsedTurn) {
      hasUsedTurn = true;
      turns.keepNothing();
    }
    return plan;
  }

  /** Asks for the following span's plan, and gives the position to start at. */
  private int begin(Span begun, SpanPlan itsPlan) {
    spans.peek().ifPresent(next -> stream.lane().askForPlan(stream, next));
    if (restart != null) {
      int from = itsPlan.positionFrom(restart.objectId(), restart.alertId());
      restart = null;
      return from;
    }
    return stream
        .start()
        .after()
        .filter(mark -> Ids.exposureOf(mark.alertId()) >= begun.first())
        .map(mark -> itsPlan.positionAfter(mark.objectId(), mark.alertId()))
        .orElse(0);
  }

  private void addChunk(Span of, SpanPlan itsPlan, int index) {
    int from = position - itsPlan.startOf(index);
    position = itsPlan.startOf(index + 1);
    if (filter.isPresent() && !filter.get().reaches(itsPlan.field(index))) {
      return;
    }
    BitSet rows = stream.selection().share().rowsOf(itsPlan.keys(index));
    rows.clear(0, from);
    if (!rows.isEmpty()) {
      unfiltered.add(pick(of, index, itsPlan.keys(index), rows));
      if (filter.isPresent()) {
        var _ = stream.lane().columns(stream, unfiltered.getLast(), scope);
      }
    }
  }

  private boolean filterChunk() {
    Pick pick = unfiltered.peek();
    if (pick == null) {
      return false;
    }
    if (filter.isPresent() && !pick.isEnd() && !isSplitting) {
      if (isMissing(columns)) {
        columns = stream.lane().columns(stream, pick, scope);
      }
      AlertColumns known = valueOf(columns);
      if (known == null) {
        columns = filtered.isEmpty() ? columns : null;
        return false;
      }
      columns = null;
      pick.rows().wanted.and(filter.get().passing(known));
    }
    StreamLane lane = stream.lane();
    isSplitting = !pick.rows().wanted.isEmpty() && !lane.fits(pick.rows().chunk);
    if (isSplitting) {
      pick = new Pick(pick.span(), pick.index(), pick.rows().splitOff(lane.chunkBytes()));
    } else {
      unfiltered.remove();
    }
    if (pick.isEnd()) {
      filtered.add(pick);
    } else if (!pick.rows().wanted.isEmpty()) {
      filtered.add(pick);
      lane.alerts(stream, pick).release();
    }
    return true;
  }

  private Pick pick(Span of, int index, AlertKeys keys, BitSet rows) {
    Chunk chunk = new Chunk(keys, of.recipe(), stream.selection().history());
    return new Pick(of, index, new Rows(chunk, rows));
  }

  /** What fails ahead of the subscriber is asked for again. It cuts the stream only if awaited. */
  private static boolean isMissing(@Nullable CompletableFuture<?> future) {
    return future == null || future.isCompletedExceptionally();
  }

  private static <T> @Nullable T valueOf(@Nullable CompletableFuture<T> future) {
    return future != null && future.state() == CompletableFuture.State.SUCCESS
        ? future.resultNow()
        : null;
  }
}
