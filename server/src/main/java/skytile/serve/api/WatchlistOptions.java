package skytile.serve.api;

import java.util.OptionalDouble;
import skytile.filter.Watchlist;
import skytile.serve.http.Part;
import skytile.serve.http.Query;
import skytile.sky.Cone;
import skytile.table.Mapping;
import skytile.table.input.WatchlistReader;

/**
 * What a request's parameters say of its lists of cones.
 *
 * @param radiusArcsec for the rows of either list that have none
 * @param mapping the columns and units of the part "watchlist" alone
 */
record WatchlistOptions(OptionalDouble radiusArcsec, Mapping mapping) {
  static final WatchlistOptions NONE = new WatchlistOptions(OptionalDouble.empty(), Mapping.NONE);

  static final String COLUMNS = "watchlistColumns";
  static final String UNITS = "watchlistUnits";

  static WatchlistOptions of(Query query) {
    return new WatchlistOptions(
        query.decimal("radius", 0, Cone.WHOLE_SKY_ARCSEC).stream()
            .mapToDouble(Double::doubleValue)
            .findAny(),
        WatchlistReader.mapping(query.text(COLUMNS).orElse(""), query.text(UNITS).orElse("")));
  }

  /** For a request whose radius is that of a cone. */
  WatchlistOptions withoutRadius() {
    return new WatchlistOptions(OptionalDouble.empty(), mapping);
  }

  Watchlist read(Part part, boolean withMatches) {
    return Watchlist.read(
        part.bytes(),
        part.name().equals("watchlist") ? mapping : Mapping.NONE,
        radiusArcsec,
        withMatches,
        FilterFactory.MAX_ROWS);
  }
}
