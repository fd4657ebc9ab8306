package skytile.publish.stream;

import java.lang.ref.SoftReference;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import skytile.cluster.Requester;
import skytile.exposure.ExposureRecord;
import skytile.filter.Filter;
import skytile.filter.FilterIndex;
import skytile.owner.AlertKeys;
import skytile.owner.ListScope;
import skytile.owner.StreamPart;
import skytile.publish.range.StreamPoint;
import skytile.publish.sheet.Sheet;
import skytile.publish.sheet.Sheets;
import skytile.sky.Cone;
import skytile.world.Bisection;
import skytile.world.Futures;

/**
 * Finds the rows that one stream takes from a position on. It keeps nothing that it could not find
 * again, so the position may go back. Only the stream's own steps may use it.
 */
final class RowFinder implements Interest {
  private final Streams streams;
  private final OpenStream stream;
  private final boolean takesBytes;
  private final Runnable wake;
  private final Consumer<Throwable> fail;
  private final @Nullable Filter filter;

  /** Null for no filter, and for a costly one. */
  private final FilterIndex.@Nullable Entry indexed;

  /** Present for a filter that is not indexed. */
  private final CostlyFilters.@Nullable Name costly;

  private final SheetWalk walk;
  private QuietStreams.@Nullable Sleeper sleeper;

  /** Whether it must look at the next sheet itself, and may not sleep. */
  private boolean isWalking;

  /** Whether it has been woken to tell its progress, and has not. */
  private boolean wasRoused;

  /** One that takes several orders. Slow readers could keep a sheet's keys alive each. */
  private @Nullable SoftReference<TakenRows> unfinished;

  private @Nullable CompletableFuture<?> parts;

  private volatile StreamPoint sleptThrough = StreamPoint.startOf(0);

  /**
   * Puts the stream's filter into the node's index, until it is closed.
   *
   * @param takesBytes false for a subscriber that is only told its alerts' keys
   * @param wake is run, on any thread, when it is worth asking again
   */
  RowFinder(
      Streams streams,
      OpenStream stream,
      boolean takesBytes,
      Runnable wake,
      Consumer<Throwable> fail) {
    this.streams = streams;
    this.stream = stream;
    this.takesBytes = takesBytes;
    this.wake = wake;
    this.fail = fail;
    filter = stream.selection().filter().orElse(null);
    FilterIndex index = streams.hits().filters();
    indexed = filter != null && index.hasRoomFor(filter) ? index.add(filter) : null;
    costly = filter != null && indexed == null ? streams.hits().costly().add(filter) : null;
    walk = new SheetWalk(streams, stream.start(), this);
  }

  /** The rows of the stretch that has this position. Null until they are at hand. */
  @Nullable TakenRows at(StreamPoint position) {
    TakenRows known = unfinished == null ? null : unfinished.get();
    if (known != null && known.covers(position)) {
      return known;
    }
    unfinished = null;
    if (!knowsItsPart()) {
      return null;
    }
    QuietStreams.Sleeper woken = sleeper;
    if (woken != null) {
      if (!woken.isAwake()) {
        return null;
      }
      sleeper = null;
      isWalking = woken.mayHaveHits();
      wasRoused |= !isWalking;
      ListedSpan passed = woken.passed();
      if (passed != null) {
        return TakenRows.nothing(passed, position, StreamPoint.startOf(passed.lastId() + 1));
      }
    }
    if (!isWalking && indexed != null && maySleepAt(position)) {
      sleeper = streams.quiet().sleep(position.exposureId(), stream.start(), this);
      return null;
    }
    SheetWalk.Stop stop = walk.at(position);
    TakenRows taken = stop == null ? null : takenAt(stop, position);
    isWalking = taken == null;
    if (stop != null && taken == null) {
      wake();
    }
    return taken;
  }

  /**
   * Whether news of exposures without alerts should wait. It does while the stream sleeps, which is
   * then woken within half a second.
   */
  boolean postponesProgress() {
    if (sleeper != null && !wasRoused) {
      streams.quiet().rouseSoon(List.of(sleeper));
      return true;
    }
    wasRoused = false;
    return false;
  }

  /** Notes that the rest of these rows will be asked for. */
  void keep(TakenRows taken) {
    if (unfinished == null) {
      unfinished = new SoftReference<>(taken);
    }
  }

  /** Prepares for an earlier position, which probably lies in this span. */
  void returnTo(@Nullable ListedSpan listed) {
    stopSleeping();
    sleptThrough = StreamPoint.startOf(0);
    isWalking = false;
    walk.returnTo(listed);
  }

  /** For a stream that cannot go on just now. */
  void putAside() {
    walk.putAside();
  }

  /** For one that may not go on for long. */
  void rest() {
    unfinished = null;
    walk.rest();
  }

  /** Called once. */
  void close() {
    stopSleeping();
    unfinished = null;
    walk.close();
    if (indexed != null) {
      streams.hits().filters().remove(indexed);
    } else if (filter != null) {
      streams.hits().costly().remove(filter);
    }
  }

  @Override
  public boolean reaches(ExposureRecord exposure) {
    // An empty exposure's footprint is a point, which can take a search of a whole watchlist.
    return filter == null
        || (exposure.detections() > 0
            && (stream.isLive() || filter.mayPass(exposure))
            && filter.reaches(exposure.footprint().cone()));
  }

  @Override
  public boolean reaches(Cone field) {
    return filter == null || filter.reaches(field);
  }

  @Override
  public ListScope scope() {
    return streams.scopes().of(part(), stream.patch(), stream.isLive());
  }

  @Override
  public Optional<String> screen() {
    return stream.screen().filter(_ -> !stream.isLive());
  }

  @Override
  public Optional<String> screenInPlaceOf(ListedSpan lost) {
    return streams.positions().hasCrowd(lost.lastId()) ? Optional.empty() : stream.holdScreen();
  }

  @Override
  public Sheets.Asker asker(Requester requester) {
    return new Sheets.Asker(requester, stream.share(), stream.isLive(), stream.isReplay());
  }

  @Override
  public FilterIndex.@Nullable Entry indexed() {
    return indexed;
  }

  @Override
  public boolean needsHeads() {
    return filter != null || takesBytes;
  }

  @Override
  public boolean isServedBy(SheetHits hits) {
    return filter == null
        ? hits.isMeasured() || !takesBytes
        : indexed != null ? hits.knows(indexed) : hits.knows(Objects.requireNonNull(costly));
  }

  /** It has no row between where it fell asleep and this. Any thread may ask. */
  StreamPoint sleptThrough() {
    return sleptThrough;
  }

  @Override
  public void sleptThrough(StreamPoint point) {
    sleptThrough = point;
  }

  @Override
  public void wake() {
    wake.run();
  }

  @Override
  public void fail(Throwable why) {
    fail.accept(why);
  }

  private StreamPart part() {
    return streams.scopes().inSurvey(stream.selection().share());
  }

  /** Which objects a part has shows only once the survey has an exposure. */
  private boolean knowsItsPart() {
    if (stream.selection().share().count() == 1 || streams.scopes().knowsParts()) {
      return true;
    }
    if (parts == null) {
      parts = stream.inSurvey(stream.selection().share());
      Futures.listen(parts, _ -> wake(), this::fail);
    }
    return false;
  }

  /** It may if it follows the present, and would have to wait for the next sheet anyway. */
  private boolean maySleepAt(StreamPoint position) {
    if (!position.equals(StreamPoint.startOf(position.exposureId()))
        || !stream.isLive()
        || !stream.start().isByIds()
        || stream.start().until() <= streams.lastPublished()) {
      return false;
    }
    ListedSpan next = streams.spans().at(position.exposureId());
    return (next == null || !(walk.isStored(next, this::isServedBy) || walk.hasLostHits(next)))
        && scope().equals(ListScope.ALL);
  }

  private void stopSleeping() {
    if (sleeper != null) {
      sleeper.cancel();
      sleeper = null;
    }
  }

  /** Null if a later sift has just given up on the filter, so that it needs the sheet after all. */
  private @Nullable TakenRows takenAt(SheetWalk.Stop stop, StreamPoint position) {
    SheetHits hits = stop.hits();
    if (hits == null) {
      return TakenRows.nothing(stop.listed(), position, stop.end());
    }
    AlertKeys keys = hits.keys();
    StreamPoint end = stop.end();
    int[] passing = hits.allRows();
    if (filter != null && indexed != null) {
      int[] known = hits.rowsOf(indexed);
      if (known == null && stop.sheet() == null) {
        return null;
      }
      passing = known != null ? known : streams.hits().scan(hits, sheetOf(stop), filter, indexed);
    } else if (filter != null && costly != null) {
      int row = position.rowIn(keys);
      var stretch = new SheetHits.Stretch(costly, row - row % SheetHits.STRETCH_ROWS);
      int[] known = hits.rowsOf(stretch);
      passing = known != null ? known : streams.hits().scan(hits, sheetOf(stop), filter, stretch);
      int to = stretch.from() + SheetHits.STRETCH_ROWS;
      end = to < keys.size() ? StreamPoint.at(keys, to) : end;
    }
    StreamPart part = part();
    boolean isInScope = part.equals(stop.listed().span().scope().part());
    int[] rows =
        isInScope
            ? passing
            : Arrays.stream(passing).filter(row -> part.holds(keys.objectIds()[row])).toArray();
    long until = stream.start().until();
    int count = Bisection.first(rows.length, index -> keys.exposureId(rows[index]) > until);
    int[] cuts = hits.cuts(rows, stream.selection().history());
    return new TakenRows(stop.listed(), hits, rows, count, cuts, position, end);
  }

  private static Sheet sheetOf(SheetWalk.Stop stop) {
    return Objects.requireNonNull(stop.sheet());
  }
}
