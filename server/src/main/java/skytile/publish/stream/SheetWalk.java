package skytile.publish.stream;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import skytile.alert.Recipe;
import skytile.cluster.Requester;
import skytile.exposure.DecidedExposure;
import skytile.owner.ListScope;
import skytile.publish.range.StreamPoint;
import skytile.publish.range.StreamRange;
import skytile.publish.sheet.Outline;
import skytile.publish.sheet.Sheet;
import skytile.publish.sheet.Sheets;
import skytile.publish.sheet.Span;
import skytile.publish.sheet.Strides;
import skytile.world.Bisection;
import skytile.world.Futures;

/**
 * Finds the sheet at a position, for one {@link Interest}: among what the node has stored, or else
 * from the tile owners, who are then asked for the next few too. It never blocks, and wakes its
 * owner when it is worth asking again. One thread at a time may use it.
 */
final class SheetWalk implements Requester {
  /** How many sheets are loaded ahead. */
  private static final int SHEETS_AHEAD = 4;

  /** A walk may rest for days, and keeps only this many exposures' records meanwhile. */
  private static final int KEPT_EXPOSURES = 32;

  /**
   * A sheet, or the end of a span that has no more.
   *
   * @param hits null if none of its alerts are wanted
   * @param sheet present unless the hits serve the interest, or are null
   */
  record Stop(
      ListedSpan listed,
      Outline outline,
      int index,
      @Nullable SheetHits hits,
      @Nullable Sheet sheet) {
    StreamPoint end() {
      return outline.endOf(index);
    }
  }

  private record Wait<T>(CompletableFuture<T> future, Consumer<? super T> note) {
    boolean isOver() {
      boolean hasCome = future.state() == CompletableFuture.State.SUCCESS;
      if (hasCome) {
        note.accept(future.resultNow());
      }
      return hasCome;
    }
  }

  private final Streams streams;
  private final Sheets sheets;
  private final StoredHits stored;
  private final StreamRange range;
  private final Strides strides;

  /** Null once it is closed, so that no load on its way keeps a closed stream's watchlist. */
  private volatile @Nullable Interest interest;

  /** All decided exposures from {@link #aheadFrom} on, as far as they go. */
  private List<DecidedExposure> ahead = List.of();

  private long aheadFrom;
  private @Nullable ListedSpan current;
  private @Nullable Wait<?> wait;
  private @Nullable Stop loaded;

  SheetWalk(Streams streams, StreamRange range, Interest interest) {
    this.streams = streams;
    this.range = range;
    this.interest = interest;
    sheets = streams.sheets();
    stored = streams.hits();
    strides = new Strides(sheets.mostScreened());
  }

  @Override
  public boolean hasLeft() {
    return interest == null;
  }

  /** Any thread may call it. */
  void close() {
    interest = null;
  }

  /**
   * The first stop with anything at or after a position. Null until that is at hand, and the
   * position stays the same meanwhile.
   */
  @Nullable Stop at(StreamPoint position) {
    Interest wanted = interest;
    while (wanted != null && (wait == null || wait.isOver())) {
      wait = null;
      Stop stop = loaded != null ? loaded : advance(position, wanted);
      if (stop != null) {
        loaded = null;
        return stop;
      }
    }
    return null;
  }

  /** Prepares for an earlier position, which probably lies in this span. */
  void returnTo(@Nullable ListedSpan listed) {
    wait = null;
    current = listed == null ? current : listed;
  }

  /** Lets go of a sheet that has come, for an owner who cannot use it now. */
  void putAside() {
    wait = wait != null && wait.future.isDone() ? null : wait;
  }

  /** Lets go of all that is large, for an owner who may not go on for long. */
  void rest() {
    if (ahead.size() > KEPT_EXPOSURES) {
      ahead = List.copyOf(ahead.subList(0, KEPT_EXPOSURES));
      strides.forgetPlans();
    }
  }

  /** Gives the stop, or else takes one step towards it. */
  private @Nullable Stop advance(StreamPoint position, Interest wanted) {
    ListedSpan listed = current;
    if (listed == null || !listed.covers(position.exposureId())) {
      enter(position.exposureId(), wanted);
      return null;
    }
    Outline outline = listed.outline();
    if (outline == null) {
      current = null;
      return null;
    }
    int index = outline.sheetAt(position);
    SheetHits hits = index < outline.sheets() ? stored.find(outline.key(index)) : null;
    if (hits != null && wanted.isServedBy(hits)) {
      // The foremost reader keeps the loads going for all.
      if (stored.isFirstVisit(hits)) {
        loadAhead(listed, outline, index + 1, wanted);
      }
      return new Stop(listed, outline, index, hits, null);
    }
    if (index == outline.sheets() || !reaches(listed, outline, index, wanted)) {
      return new Stop(listed, outline, index, null, null);
    }
    await(load(listed, outline, index, wanted), stop -> loaded = stop);
    loadAhead(listed, outline, index + 1, wanted);
    return null;
  }

  private void enter(long exposureId, Interest wanted) {
    ahead = aheadFrom <= exposureId ? notBefore(exposureId) : List.of();
    aheadFrom = exposureId;
    ListedSpan listed = spanAt(exposureId, wanted);
    if (listed != null) {
      await(
          outline(listed, wanted),
          found -> {
            found.ifPresent(outline -> strides.note(listed.span(), outline));
            current = found.isPresent() ? listed : null;
          });
    } else if (ahead.isEmpty()) {
      await(streams.ledger().awaitDecided(exposureId), decided -> ahead = decided);
    } else {
      await(streams.recipes().learn(ahead.getLast().exposure()), _ -> {});
    }
  }

  /** Null if the ledger must be asked first. */
  private @Nullable ListedSpan spanAt(long exposureId, Interest wanted) {
    ListScope scope = wanted.scope();
    boolean listsAll = scope.equals(ListScope.ALL);
    ListedSpan shared = range.isByIds() ? streams.spans().at(exposureId) : null;
    Optional<String> screen =
        wanted
            .screen()
            .or(
                () ->
                    Optional.ofNullable(shared)
                        .filter(this::hasLostHits)
                        .flatMap(wanted::screenInPlaceOf))
            .filter(_ -> !streams.hasFiled(exposureId));
    // A screen costs a replay far less than sheets whose hits are not yet those of its filter.
    Predicate<SheetHits> isOfUse = wanted.asker(this).isReplay() ? wanted::isServedBy : _ -> true;
    if (shared != null && ((listsAll && screen.isEmpty()) || isStored(shared, isOfUse))) {
      return shared;
    }
    List<DecidedExposure> rest = notBefore(exposureId);
    if (rest.isEmpty() || streams.recipes().find(rest.getLast().exposure()).isEmpty()) {
      return null;
    }
    Recipe recipe = streams.recipes().find(rest.getFirst().exposure()).orElseThrow();
    Span plain = Span.first(rest, recipe, range, wanted::reaches, scope);
    // A screen's rows are no shared sheet's, so their histories would come from the store.
    List<DecidedExposure> unfiled =
        screen.isEmpty()
            ? rest
            : rest.stream().takeWhile(it -> !streams.hasFiled(it.id())).toList();
    Span span =
        strides.widen(
            plain,
            unfiled.isEmpty() ? rest : unfiled,
            screen,
            range,
            wanted::reaches,
            streams.lastPublished());
    streams.positions().noteExposures(exposureId, span.exposures());
    // A replay is quick, and would push out the spans of everybody else.
    boolean isShared =
        listsAll
            && range.isByIds()
            && !span.isBlank()
            && span.screening().isEmpty()
            && !wanted.asker(this).isReplay();
    ListedSpan made = isShared ? streams.spans().add(exposureId, span) : null;
    if (made != null && made.covers(exposureId)) {
      return made;
    }
    return new ListedSpan(exposureId, made == null ? span : made.span());
  }

  boolean hasLostHits(ListedSpan listed) {
    return listed.wasSifted && !isStored(listed, _ -> true);
  }

  /** Whether a span is empty, or begins with a sheet whose hits are stored and pass a test. */
  boolean isStored(ListedSpan listed, Predicate<SheetHits> test) {
    Outline outline = listed.outline();
    if (outline == null || outline.sheets() == 0) {
      return outline != null;
    }
    SheetHits hits = stored.find(outline.key(0));
    return hits != null && test.test(hits);
  }

  /** Empty if the span was too long. A shorter one is then chosen in its place. */
  private CompletableFuture<Optional<Outline>> outline(ListedSpan listed, Interest wanted) {
    if (listed.outline() != null) {
      return CompletableFuture.completedFuture(Optional.ofNullable(listed.outline()));
    }
    return sheets
        .outline(listed.span(), wanted.asker(this))
        .thenApply(
            outline -> {
              listed.keep(outline);
              return Optional.of(outline);
            })
        .exceptionallyCompose(
            why -> {
              if (!(Futures.cause(why) instanceof Strides.TooLong)) {
                return CompletableFuture.failedFuture(why);
              }
              strides.noteTooLong(listed.span());
              return CompletableFuture.completedFuture(Optional.empty());
            });
  }

  /** A shared span may have been cut for others. */
  private boolean reaches(ListedSpan listed, Outline outline, int index, Interest wanted) {
    return listed.firstId() <= range.until()
        && wanted.reaches(outline.field(index))
        && listed.span().exposures().stream().anyMatch(it -> wanted.reaches(it.exposure()));
  }

  /**
   * A sift costs about as much as a load. So whoever has a sheet loaded has it sifted too, for all
   * who may come when it has gone again. Replays seldom have followers.
   */
  private CompletableFuture<Stop> load(
      ListedSpan listed, Outline outline, int index, Interest wanted) {
    Sheets.Asker asker = wanted.asker(this);
    CompletableFuture<Sheet> coming =
        sheets.load(listed.span(), outline, index, wanted.needsHeads(), asker);
    var filter = coming.isDone() ? null : wanted.indexed();
    return coming.thenApply(
        sheet -> {
          SheetHits hits = stored.of(outline.key(index), sheet, asker.isLive());
          if (sheet.hasHeads() && outline.span().isCommon() && !asker.isReplay()) {
            stored.sift(hits, sheet, filter);
            if (index == 0) {
              listed.wasSifted = true;
            }
          }
          return new Stop(listed, outline, index, hits, sheet);
        });
  }

  /** Asks for the next sheets of this span, and of those that follow it. */
  private void loadAhead(ListedSpan at, Outline outline, int from, Interest wanted) {
    loadSome(at, outline, from, SHEETS_AHEAD);
    int left = SHEETS_AHEAD - (outline.sheets() - from);
    for (ListedSpan last = at; left > 0 && !range.mayEndAt(last.span().last()); ) {
      ListedSpan next = spanAt(last.lastId() + 1, wanted);
      if (next == null) {
        return;
      }
      int count = left;
      var _ =
          outline(next, wanted)
              .thenAccept(found -> found.ifPresent(it -> loadSome(next, it, 0, count)));
      Span span = next.span();
      left -=
          strides.isRisky(span) ? left : 1 + (int) (span.rows() / sheets.sheetRows(span.recipe()));
      last = next;
    }
  }

  /** Any thread may call it. */
  private void loadSome(ListedSpan listed, Outline outline, int from, int count) {
    Interest wanted = interest;
    int to = Math.min(outline.sheets(), from + count);
    for (int index = from; wanted != null && index < to; index++) {
      SheetHits hits = stored.find(outline.key(index));
      if ((hits == null || !wanted.isServedBy(hits)) && reaches(listed, outline, index, wanted)) {
        var _ = load(listed, outline, index, wanted);
      }
    }
  }

  private List<DecidedExposure> notBefore(long exposureId) {
    if (exposureId < aheadFrom) {
      return List.of();
    }
    int passed = Bisection.first(ahead.size(), at -> ahead.get(at).id() >= exposureId);
    return passed == ahead.size() ? List.of() : ahead.subList(passed, ahead.size());
  }

  private <T> void await(CompletableFuture<T> future, Consumer<? super T> note) {
    wait = new Wait<>(future, note);
    if (future.state() != CompletableFuture.State.SUCCESS) {
      Futures.listen(future, _ -> tell(Interest::wake), why -> tell(it -> it.fail(why)));
    }
  }

  private void tell(Consumer<Interest> news) {
    Interest wanted = interest;
    if (wanted != null) {
      news.accept(wanted);
    }
  }
}
