package skytile.publish.sheet;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Metrics;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.apache.commons.lang3.ArrayUtils;
import skytile.alert.Recipe;
import skytile.cluster.Requester;
import skytile.cluster.SharedCache;
import skytile.exposure.Ids;
import skytile.limit.Origin;
import skytile.limit.QueuedLoads;
import skytile.limit.ReadQueue;
import skytile.limit.StreamLimits;
import skytile.owner.AlertKeys;
import skytile.owner.ListScope;
import skytile.owner.PagedHeads;
import skytile.owner.TileOwners;
import skytile.sky.Ranges;
import skytile.spool.HistorySpool;
import skytile.world.Futures;
import skytile.world.SharedPool;
import skytile.world.World;

/**
 * Gets listings and sheets from the tile owners, and caches them. Nobody holds one across a wait,
 * so the caches bound them all. Any thread may use it.
 *
 * <p>There is a lane for live streams and one for the others, each with its own caches and its own
 * limit on calls, so that no replay delays a live sheet or pushes it out. One that has left the
 * caches comes from the owners' head logs again.
 */
public final class Sheets {
  /** A cache holds at least this many, so that those loaded ahead do not push out the next. */
  private static final int LEAST_SHEETS = 16;

  private static final int PACKED_ROW_BYTES = 256;
  private static final int FULL_ROW_BYTES = 512;
  private static final int LEAST_ROWS = 1024;
  private static final int MOST_ROWS = 32_768;

  /** The cache holds at least this many screened listings. */
  private static final int LEAST_SCREENED = 8;

  private static final int MOST_SCREENED = 1 << 18;

  /** For whom something is loaded. */
  public record Asker(Requester requester, Origin origin, boolean isLive, boolean isReplay) {
    ReadQueue.Position at(Span.Key span, int sheet) {
      return new ReadQueue.Position(origin, isReplay, span.first(), sheet);
    }
  }

  /** A sheet from before all owners knew the previous detections is not found once they do. */
  private record Kind(Sheet.Key sheet, boolean hasHeads, boolean hasPrevious) {}

  private final TileOwners owners;
  private final HistorySpool spool;
  private final BooleanSupplier hasLiveFilters;

  private final Screens screens = new Screens();
  private final SharedPool senders;
  private final LongSupplier nanoTime;
  private final int sheetRows;
  private final int mostScreened;
  private final Lane live;
  private final Lane behind;

  public Sheets(
      World world,
      TileOwners owners,
      HistorySpool spool,
      BooleanSupplier hasLiveFilters,
      StreamLimits limits) {
    this.hasLiveFilters = hasLiveFilters;
    this.owners = owners;
    this.spool = spool;
    senders = world.senders();
    nanoTime = world.loop()::nanoTime;
    long sheetBytes = limits.replay().sheetCacheBytes() / LEAST_SHEETS;
    int leastRows = Math.min(LEAST_ROWS, limits.chunkBytes() / Sheet.KEY_BYTES);
    sheetRows = Math.clamp(sheetBytes / PACKED_ROW_BYTES, leastRows, MOST_ROWS);
    mostScreened =
        Math.clamp(limits.replay().keyBytes() / Sheet.KEY_BYTES / LEAST_SCREENED, 1, MOST_SCREENED);
    live = new Lane(true, limits.live());
    behind = new Lane(false, limits.replay());
    behind.listings.alsoRead(live.listings);
    behind.sheets.alsoRead(live.sheets);
  }

  /** The most rows that a sheet has. Declared columns make them fewer, and the sheet no larger. */
  public int sheetRows(Recipe recipe) {
    return Math.ceilDiv(
        sheetRows * FULL_ROW_BYTES, FULL_ROW_BYTES + recipe.schema().detection().maxAddedBytes());
  }

  public static Counter builtBytes(boolean isLive) {
    return Counter.builder("skytile.stream.fetched.bytes")
        .description("Bytes of alerts that were built for this node's streams")
        .tag("lane", isLive ? "live" : "replay")
        .register(Metrics.globalRegistry);
  }

  public Screens screens() {
    return screens;
  }

  /** About the most alerts that a screened span of several exposures has. */
  public int mostScreened() {
    return mostScreened;
  }

  /** Comes once the span is published. */
  public CompletableFuture<Outline> outline(Span span, Asker asker) {
    Lane lane = asker.isLive ? live : behind;
    return lane.listing(span, asker).thenApply(Listing::outline);
  }

  private Kind kind(Sheet.Key key, boolean hasHeads) {
    return new Kind(key, hasHeads, hasHeads && owners.knowPrevious());
  }

  /** The object of an alert, if a cached listing of its whole exposure has it. */
  public Optional<Long> objectOf(long alertId, Recipe recipe) {
    long exposureId = Ids.exposureOf(alertId);
    return behind
        .listings
        .peek(new Span.Key(exposureId, exposureId, recipe, ListScope.ALL, ""))
        .flatMap(
            listing -> {
              int row = ArrayUtils.indexOf(listing.keys.alertIds(), alertId);
              return row < 0 ? Optional.empty() : Optional.of(listing.keys.objectIds()[row]);
            });
  }

  /** A sheet, if it is cached. One with heads also serves those who need none. */
  public Optional<Sheet> find(Sheet.Key key, boolean needsHeads) {
    Optional<Sheet> full = behind.sheets.peek(kind(key, true));
    return needsHeads || full.isPresent() ? full : behind.sheets.peek(kind(key, false));
  }

  /** A sheet, from a cache or else from the owners. */
  public CompletableFuture<Sheet> load(
      Span span, Outline outline, int index, boolean needsHeads, Asker asker) {
    Kind kind = kind(outline.key(index), needsHeads);
    return find(kind.sheet, needsHeads)
        .map(CompletableFuture::completedFuture)
        .orElseGet(() -> (asker.isLive ? live : behind).sheet(span, outline, kind, asker));
  }

  /** A sheet that has left the caches, by its keys. The caller bounds how many are on their way. */
  public CompletableFuture<Sheet> loadAgain(Sheet.Key key, AlertKeys keys, boolean isLive) {
    Kind kind = kind(key, true);
    return (isLive ? live : behind)
        .sheets.get(
            kind,
            () ->
                owners
                    .pages(keys, key.span().recipe(), isLive)
                    .thenApply(heads -> new Sheet(keys, heads, kind.hasPrevious)));
  }

  private record Listing(AlertKeys keys, Outline outline) {
    long heapBytes() {
      return 1024 + (long) Sheet.KEY_BYTES * keys.size();
    }
  }

  private final class Lane {
    final boolean isLive;
    final Executor executor;
    final SharedCache<Span.Key, Listing> listings;
    final SharedCache<Kind, Sheet> sheets;

    // Heads and screens can take long, and a listing should not wait for those of another stream.
    final QueuedLoads listingCalls;
    final QueuedLoads sheetCalls;
    final QueuedLoads screeningCalls;

    /** A larger listing counts as several calls, which bounds the memory of those on their way. */
    final long rowsOfCall;

    Lane(boolean isLive, StreamLimits.Budget budget) {
      this.isLive = isLive;
      executor = isLive ? senders.first() : senders.forMany();
      listings =
          new SharedCache<>(
              halvedIfLive(budget.keyBytes()),
              it -> Math.min(it.heapBytes(), budget.keyBytes() / 2));
      sheets =
          new SharedCache<>(
              () -> budget.sheetCacheBytes() / 2,
              it -> Math.min(it.heapBytes(), budget.sheetCacheBytes() / LEAST_SHEETS));
      int atOnce = Math.max(1, budget.fetches() / 2);
      listingCalls = new QueuedLoads(atOnce, isLive, executor);
      sheetCalls = new QueuedLoads(atOnce, isLive, executor);
      screeningCalls = new QueuedLoads(atOnce, isLive, executor);

      rowsOfCall = budget.keyBytes() / Sheet.KEY_BYTES / atOnce;
    }

    /** Both lanes' caches are full once streams are behind, and the collector then needs room. */
    private LongSupplier halvedIfLive(long bytes) {
      return () -> isLive ? bytes / 2 : bytes;
    }

    CompletableFuture<Listing> listing(Span span, Asker asker) {
      Span.Key key = span.key();
      Supplier<CompletableFuture<Listing>> job =
          () -> {
            long startNanos = nanoTime.getAsLong();
            Function<AlertKeys, Listing> cut =
                keys -> {
                  int rows = span.sheetRows(keys.size(), sheetRows(key.recipe()));
                  long nanos = nanoTime.getAsLong() - startNanos;
                  return new Listing(keys, new Outline(key, keys, rows, nanos));
                };
            return isLive
                    && !span.isBlank()
                    && key.isCommon()
                    && span.rows() <= sheetRows(key.recipe())
                ? listByHeads(key, cut)
                : list(span, key, span.exposures().size() > 1 ? mostScreened : 0).thenApply(cut);
          };
      // A screen bounds the listing of several exposures, but may pass all of a single one.
      long calls = 1 + span.rows() / rowsOfCall;
      boolean isScreened = span.screening().isPresent();
      return inTurn(
          listings,
          key,
          isScreened ? screeningCalls : listingCalls,
          isScreened && span.exposures().size() > 1 ? 1 : calls,
          asker.requester,
          asker.at(key, 0),
          job);
    }

    /**
     * A live span of about one sheet needs no listing beside its heads, which are cached at once.
     */
    private CompletableFuture<Listing> listByHeads(
        Span.Key span, Function<AlertKeys, Listing> cut) {
      boolean hasPrevious = owners.knowPrevious();
      return pages(span)
          .thenApply(
              heads -> {
                Listing listing = cut.apply(heads.keys());
                for (int index = 0; index < listing.outline.sheets(); index++) {
                  Kind kind = new Kind(listing.outline.key(index), true, hasPrevious);
                  Sheet sheet = sheet(listing.outline.cut(index, heads), kind);
                  var _ = sheets.get(kind, () -> CompletableFuture.completedFuture(sheet));
                }
                return listing;
              });
    }

    CompletableFuture<Sheet> sheet(Span span, Outline outline, Kind kind, Asker asker) {
      int index = kind.sheet.index();
      Supplier<CompletableFuture<Sheet>> job =
          () ->
              kind.hasHeads
                  ? heads(span, outline, index).thenApply(heads -> sheet(heads, kind))
                  : keys(span, outline, index).thenApply(keys -> new Sheet(keys, null, false));
      return inTurn(
          sheets, kind, sheetCalls, 1, asker.requester, asker.at(outline.span(), index), job);
    }

    /** What was listed for one filter's sake is a few rows of many pages, and is asked by keys. */
    private CompletableFuture<PagedHeads> heads(Span span, Outline outline, int index) {
      return outline.span().isCommon()
          ? pages(outline.around(index)).thenApply(heads -> outline.cut(index, heads))
          : keys(span, outline, index)
              .thenCompose(keys -> owners.pages(keys, span.recipe(), isLive));
    }

    private CompletableFuture<PagedHeads> pages(Span.Key part) {
      return owners.pages(part.first(), part.last(), part.recipe(), part.scope(), isLive);
    }

    private Sheet sheet(PagedHeads heads, Kind kind) {
      builtBytes(isLive).increment((double) heads.packedBytes());
      if (!isLive || hasLiveFilters.getAsBoolean()) {
        // A filter takes an object now and then, and its history must not have gaps by then.
        senders.forMany().execute(() -> spool.follow(heads));
      }
      return new Sheet(heads.keys(), heads, kind.hasPrevious);
    }

    private CompletableFuture<AlertKeys> keys(Span span, Outline outline, int index) {
      return behind
          .listings
          .peek(outline.span())
          .map(listing -> CompletableFuture.completedFuture(listing.keys))
          .orElseGet(() -> list(span, outline.around(index), 0))
          .thenApply(keys -> outline.cut(index, keys));
    }

    /** Lists a span, or a part of it. Only a limit lets a screening fail as too long. */
    private CompletableFuture<AlertKeys> list(Span span, Span.Key part, int limit) {
      if (span.screening().isEmpty()) {
        return owners
            .list(part.first(), part.last(), part.recipe(), part.scope(), isLive)
            .thenApplyAsync(AlertKeys::merge, executor);
      }
      Screening screening = span.screening().get();
      long[] exposures = Ranges.between(screening.exposures(), part.first(), part.last() + 1);
      return owners
          .screen(exposures, part.recipe(), part.scope(), screens.named(screening.screen()), limit)
          .thenApplyAsync(
              lists -> AlertKeys.merge(lists.orElseThrow(Strides.TooLong::new)), executor);
    }

    /** Drops a job that nobody wants by its turn, so the limit on streams bounds waiting work. */
    private static <K, V> CompletableFuture<V> inTurn(
        SharedCache<K, V> cache,
        K key,
        QueuedLoads calls,
        long weight,
        Requester asker,
        ReadQueue.Position place,
        Supplier<CompletableFuture<V>> job) {
      CompletableFuture<V> value =
          cache.get(
              key,
              asker,
              all ->
                  calls.run(
                      key,
                      weight,
                      place,
                      () ->
                          all.hasLeft()
                              ? Futures.unavailable("its subscribers have left")
                              : job.get()));
      calls.join(key, place);
      return value;
    }
  }
}
