package skytile.serve.api;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.zip.DeflaterInputStream;
import java.util.zip.InflaterInputStream;
import skytile.catalog.CatalogLabel;
import skytile.filter.Filter;
import skytile.serve.http.BodyReader;
import skytile.serve.http.Call;
import skytile.serve.http.Json;
import skytile.serve.http.Part;
import skytile.serve.http.Query;
import skytile.table.input.WatchlistReader;
import skytile.world.BadInput;

/**
 * A filter as a request gave it, in a form that a declaration can keep. Its names are stored.
 *
 * @param parts of the body by name, each deflated and in Base64
 */
public record StoredFilter(
    Optional<String> where,
    Optional<Double> radius,
    String watchlistColumns,
    String watchlistUnits,
    Map<String, String> parts) {
  public static final StoredFilter NONE = of(Optional.empty());

  /** Reads those of requests, within bounds on cores and memory. */
  public static final class Reader {
    public static final List<String> PARAMETERS =
        List.of("where", "radius", WatchlistOptions.COLUMNS, WatchlistOptions.UNITS);

    private static final int MAX_BODY_BYTES = 4 << 20;

    /** Every node holds every topic's filter, and a small compressed part can make a large one. */
    private static final int MEMORY_BYTES_A_CHAR = 32;

    private final BodyReader bodies = new BodyReader(MAX_BODY_BYTES, 2L * MAX_BODY_BYTES);
    private final FilterFactory filters;

    /** The supplier blocks while it reads what the survey has declared. */
    public Reader(Supplier<Vocabulary> declared) {
      filters = new FilterFactory(declared);
    }

    /**
     * A filter that is sound, how many characters it counts as, and the catalogues that it reads.
     */
    public record Weighed(StoredFilter filter, long chars, List<CatalogLabel> catalogs) {}

    public Weighed read(Call call) {
      Query query = call.query();
      WatchlistOptions options = WatchlistOptions.of(query);
      try (BodyReader.Body body = bodies.open(call, 0)) {
        List<Part> parts = partsOf(call, body);
        record Made(long memoryBytes, List<CatalogLabel> catalogs) {}
        Made made =
            filters.handOver(
                query.text("where"),
                parts,
                options,
                /* withMatches= */ false,
                filter ->
                    filter
                        .map(it -> new Made(it.memoryBytes(), it.catalogs()))
                        .orElse(new Made(0, List.of())));
        Map<String, String> packed = new TreeMap<>();
        parts.forEach(it -> packed.put(it.name(), pack(it.bytes())));
        var filter =
            new StoredFilter(
                query.text("where"),
                options.radiusArcsec().stream().boxed().findAny(),
                query.text(WatchlistOptions.COLUMNS).orElse(""),
                query.text(WatchlistOptions.UNITS).orElse(""),
                packed);
        return new Weighed(
            filter,
            Math.max(Json.bytes(filter).length, made.memoryBytes() / MEMORY_BYTES_A_CHAR),
            made.catalogs());
      }
    }

    private static List<Part> partsOf(Call call, BodyReader.Body body) {
      if (call.mediaType().startsWith("multipart/")) {
        return StreamRoutes.distinct(body.parts(3));
      }
      BadInput.require(
          body.bytes().length == 0,
          "a body must be multipart/form-data, with a part named watchlist, exclude or region");
      return List.of();
    }
  }

  public static StoredFilter of(Optional<String> where) {
    return new StoredFilter(where, Optional.empty(), "", "", Map.of());
  }

  /** Throws {@link BadInput} if it names a column or a catalogue that is not known. */
  public Optional<Filter> build(Vocabulary known) {
    if (where.isEmpty() && parts.isEmpty()) {
      return Optional.empty();
    }
    var options =
        new WatchlistOptions(
            radius.stream().mapToDouble(it -> it).findAny(),
            WatchlistReader.mapping(watchlistColumns, watchlistUnits));
    List<Part> unpacked =
        parts.entrySet().stream()
            .map(it -> new Part(it.getKey(), "", unpack(it.getValue())))
            .toList();
    return Optional.of(FilterFactory.make(where, known, unpacked, options, false));
  }

  private static String pack(byte[] bytes) {
    return Base64.getEncoder()
        .encodeToString(readAll(new DeflaterInputStream(new ByteArrayInputStream(bytes))));
  }

  private static byte[] unpack(String text) {
    return readAll(
        new InflaterInputStream(new ByteArrayInputStream(Base64.getDecoder().decode(text))));
  }

  private static byte[] readAll(InputStream in) {
    try (in) {
      return in.readAllBytes();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
