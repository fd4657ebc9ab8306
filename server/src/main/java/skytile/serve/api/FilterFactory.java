package skytile.serve.api;

import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import skytile.filter.Exclusion;
import skytile.filter.Filter;
import skytile.filter.SkyRegion;
import skytile.filter.Watchlist;
import skytile.filter.Where;
import skytile.limit.BulkWork;
import skytile.limit.Limiter;
import skytile.limit.MemoryShare;
import skytile.serve.http.Call;
import skytile.serve.http.Part;
import skytile.table.Mapping;
import skytile.table.input.WatchlistReader;
import skytile.world.BadInput;

/**
 * Makes subscribers' filters, within bounds on cores and memory. The bound on bodies is not enough:
 * anyone may ask, and four kilobytes of compressed Avro make a watchlist of 80 MB.
 */
final class FilterFactory {
  /** A part that is not compressed makes a filter of at most 40 times its size. */
  private static final int SMALL_PART_BYTES = MemoryShare.FILTER_BODIES.statedBytes() / 256;

  /** For filters that are made, and not yet under the streams' own limit. Any one part fits. */
  private static final int WAITING_BYTES = MemoryShare.FILTERS_OPENING.statedBytes();

  static final int MAX_ROWS = MemoryShare.rowsAt(MemoryShare.PROCESS_MIB, Watchlist.MAX_POSITIONS);
  private static final int MAX_CELLS =
      MemoryShare.rowsAt(MemoryShare.PROCESS_MIB, SkyRegion.MAX_CELLS);

  private final Supplier<Vocabulary> declared;

  private record Charged(Filter filter, Limiter.Permit memory) {}

  private final HandlerLimiter smallTurns = new HandlerLimiter("readings of filters", 4);
  private final HandlerLimiter largeTurns =
      new HandlerLimiter("reading of a large or compressed filter", 1);
  private final Limiter waitingBytes =
      new Limiter("bytes of filters for streams that are opening", WAITING_BYTES);

  /** The supplier blocks while it reads what the survey has declared. */
  FilterFactory(Supplier<Vocabulary> declared) {
    this.declared = declared;
  }

  /**
   * Makes the filter, if there is any, and counts its memory until the taker returns.
   *
   * @param withMatches whether the watchlist is to tell which of its cones hold an alert
   */
  <T> T handOver(
      Optional<String> where,
      List<Part> parts,
      WatchlistOptions options,
      boolean withMatches,
      Function<Optional<Filter>, T> taker) {
    List<String> names = parts.stream().map(Part::name).toList();

    BadInput.require(
        options.mapping().equals(Mapping.NONE) || names.contains("watchlist"),
        "watchlistColumns and watchlistUnits are about a watchlist, and there is none");
    if (options.radiusArcsec().isPresent()
        && !names.contains("watchlist")
        && !names.contains("exclude")) {
      throw new BadInput("radius is the default for a watchlist's rows, and there is no watchlist");
    }
    if (where.isEmpty() && parts.isEmpty()) {
      return taker.apply(Optional.empty());
    }
    Charged made =
        withNames(
            where, known -> inTurn(parts, () -> make(where, known, parts, options, withMatches)));
    try (var _ = made.memory()) {
      return taker.apply(Optional.of(made.filter()));
    }
  }

  /** A quorum read can be slow. So it takes no turn, and most filters do without it. */
  private Charged withNames(Optional<String> where, Function<Vocabulary, Charged> making) {
    if (where.filter(Where::mayNameAnOlderColumn).isEmpty()) {
      try {
        return making.apply(Vocabulary.NONE);
      } catch (Where.UnknownName _) {
        // It may be the survey's own.
      }
    }
    return making.apply(declared.get());
  }

  private Charged inTurn(List<Part> parts, Supplier<Filter> filter) {
    Supplier<Charged> make = () -> charge(filter.get());
    try {
      return parts.stream().allMatch(FilterFactory::isSmall)
          ? smallTurns.pass(make)
          : largeTurns.pass(() -> BulkWork.readFilter(make));
    } catch (BadInput.TooLarge past) {
      throw MemoryShare.explain(past, MemoryShare.PROCESS_MIB);
    }
  }

  private Charged charge(Filter filter) {
    if (filter.memoryBytes() > WAITING_BYTES) {
      throw new BadInput.TooLarge(
          "the parts take %s bytes of memory together, and the limit is %s"
              .formatted(filter.memoryBytes(), WAITING_BYTES));
    }
    return new Charged(filter, waitingBytes.take(Call.holder(), filter.memoryBytes()));
  }

  private static boolean isSmall(Part part) {
    return part.bytes().length <= SMALL_PART_BYTES
        && !WatchlistReader.mayBeCompressed(part.bytes());
  }

  static Filter make(
      Optional<String> where,
      Vocabulary known,
      List<Part> parts,
      WatchlistOptions options,
      boolean withMatches) {
    return Stream.<Filter>concat(
            where.map(text -> Where.parse(text, known.columns(), known.catalogs())).stream(),
            parts.stream().map(part -> read(part, options, withMatches)))
        .reduce(Filter::and)
        .orElseThrow();
  }

  private static Filter read(Part part, WatchlistOptions options, boolean withMatches) {
    if (withMatches && part.name().equals("watchlist")) {
      part.requireOneReading();
    }
    return switch (part.name()) {
      case "watchlist" -> options.read(part, withMatches);
      case "exclude" -> new Exclusion(options.read(part, false));
      case "region" -> SkyRegion.read(part.bytes(), MAX_CELLS);
      default ->
          throw new BadInput(
              "the body's part '" + part.name() + "' is not watchlist, exclude or region");
    };
  }
}
