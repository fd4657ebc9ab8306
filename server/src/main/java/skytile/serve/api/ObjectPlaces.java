package skytile.serve.api;

import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntMaps;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import skytile.filter.Filter;
import skytile.filter.SkyRegion;
import skytile.filter.Watchlist;
import skytile.limit.Limiter;
import skytile.limit.MemoryShare;
import skytile.publish.lookup.WatchedObjects;
import skytile.publish.objects.ObjectView;
import skytile.serve.http.BodyReader;
import skytile.serve.http.Call;
import skytile.serve.http.Part;
import skytile.sky.Healpix;
import skytile.sky.Ranges;
import skytile.world.BadInput;

/** Turns the watchlist and the region of a query into ids, so that no owner has to read them. */
final class ObjectPlaces {
  /**
   * Where the objects must lie.
   *
   * @param rows of the watchlist: each object's nearest cone. A wider place adds to the same map
   * @param wider present if the search of the watchlist has stopped at some id. It goes further
   */
  record Place(
      long[] ranges,
      Optional<Watchlist> watchlist,
      Long2IntMap rows,
      Optional<Supplier<Place>> wider) {
    static Place of(long[] ranges) {
      return new Place(ranges, Optional.empty(), Long2IntMaps.EMPTY_MAP, Optional.empty());
    }

    long memoryBytes() {
      return watchlist.map(Filter::memoryBytes).orElse(0L)
          + (long) LightCurvesRoute.FOUND_BYTES * rows.size();
    }
  }

  /** What a query's body holds. */
  record Sent(Optional<SkyRegion> region, Optional<Watchlist> watchlist) {
    static final Sent NOTHING = new Sent(Optional.empty(), Optional.empty());

    /** The same on every machine, whatever the files' formats. It is empty for no body. */
    String fingerprint() {
      return region.map(it -> " region " + it.fingerprint()).orElse("")
          + watchlist.map(it -> " watchlist " + it.fingerprint()).orElse("");
    }
  }

  /** The objects that an answer is likely to need: so many, from an id on. */
  record Need(long fromId, long objects) {
    static final Need ALL = new Need(0, Long.MAX_VALUE);
  }

  private static final int MAX_BODY_BYTES = MemoryShare.FILTER_BODIES.statedBytes();

  private final BodyReader bodies = new BodyReader(MAX_BODY_BYTES, MAX_BODY_BYTES);
  private final FilterFactory filters = new FilterFactory(() -> Vocabulary.NONE);
  private final HandlerLimiter searches = new HandlerLimiter("queries with a watchlist", 3);
  private final Limiter listings = new Limiter("listings of objects in the making", 4);

  /** Reads the body, and counts what that takes of memory until the taker returns. */
  <T> T handOver(Call call, WatchlistOptions options, Function<Sent, T> taker) {
    try (BodyReader.Body body = bodies.open(call, 0)) {
      List<Part> parts = body.parts(3);
      List<Part> region = parts.stream().filter(it -> it.name().equals("region")).limit(1).toList();
      List<Part> list =
          parts.stream().filter(it -> it.name().equals("watchlist")).limit(1).toList();
      BadInput.require(
          !parts.isEmpty() && region.size() + list.size() == parts.size(),
          "the body needs a part named watchlist or region, and at most one of each");
      return filters.handOver(
          Optional.empty(),
          region,
          WatchlistOptions.NONE,
          false,
          moc ->
              filters.handOver(
                  Optional.empty(),
                  list,
                  options,
                  !list.isEmpty(),
                  cones ->
                      taker.apply(
                          new Sent(
                              moc.map(SkyRegion.class::cast), cones.map(Watchlist.class::cast)))));
    }
  }

  <T> T within(Sent sent, ObjectView view, Supplier<Need> need, Function<Place, T> taker) {
    long[] ranges = sent.region.map(SkyRegion::ranges).orElse(Ranges.wholeSky());
    return sent.watchlist.isEmpty()
        ? taker.apply(Place.of(ranges))
        : searches.pass(() -> taker.apply(watched(sent.watchlist.get(), ranges, view, need.get())));
  }

  private Place watched(Watchlist list, long[] within, ObjectView view, Need need) {
    long[] cover = Ranges.from(Ranges.common(within, list.cover()), need.fromId);
    var search = new WatchedObjects(view.cluster(), list, cover, LightCurvesRoute.MAX_OBJECTS);
    return goOn(list, search, need.objects, view);
  }

  private Place goOn(Watchlist list, WatchedObjects search, long objects, ObjectView view) {
    boolean isWhole = LightCurvesRoute.search(search, objects, listings, view.threads());
    Long2IntMap rows = search.rows();
    long[] ids = rows.keySet().toLongArray();
    Arrays.sort(ids);
    return new Place(
        Ranges.ofCells(Healpix.MAX_ORDER, ids),
        Optional.of(list),
        rows,
        isWhole ? Optional.empty() : Optional.of(() -> goOn(list, search, 4L * rows.size(), view)));
  }
}
