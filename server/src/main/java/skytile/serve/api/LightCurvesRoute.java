package skytile.serve.api;

import it.unimi.dsi.fastutil.longs.Long2IntMap;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.LongFunction;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.avro.Schema;
import skytile.arrow.TableWriter;
import skytile.filter.Watchlist;
import skytile.limit.BulkWork;
import skytile.limit.Limiter;
import skytile.limit.MemoryShare;
import skytile.publish.lookup.CurveBatches;
import skytile.publish.lookup.Lookups;
import skytile.publish.lookup.WatchedObjects;
import skytile.serve.http.BodyReader;
import skytile.serve.http.Call;
import skytile.serve.http.Part;
import skytile.serve.http.Response;
import skytile.serve.http.Route;
import skytile.serve.http.StreamConnection;
import skytile.table.input.ObjectIdReader;
import skytile.world.BadInput;
import skytile.world.Futures;
import skytile.world.Unavailable;

/** Many light curves as one table: {@code POST /v1/light-curves}. */
final class LightCurvesRoute {
  static final int MAX_OBJECTS = MemoryShare.rowsAt(MemoryShare.PROCESS_MIB, 1_000_000);
  private static final int MAX_BODY_BYTES = MemoryShare.FILTER_BODIES.statedBytes();
  private static final int MEMORY_BYTES = MemoryShare.LIGHT_CURVE_TABLES.statedBytes();
  private static final int TURNS = 4;

  /** An object's id, and its place in the map of a watchlist's rows. */
  static final int FOUND_BYTES = 40;

  private static final byte[] NO_CONE = {};

  /** What a request names, with the permit for the memory that answering it takes. */
  private sealed interface Wanted {
    Limiter.Permit memory();
  }

  private record ById(long[] objectIds, Limiter.Permit memory) implements Wanted {}

  private record ByCone(Watchlist watchlist, long[] cover, Limiter.Permit memory)
      implements Wanted {}

  /** As {@link CurveSender#send} takes them. */
  private record Found(
      CurveBatches curves,
      long[] objectIds,
      LongFunction<byte[]> coneOf,
      Supplier<Stream<byte[]>> unmatched,
      Map<String, String> headers) {}

  private final Lookups lookups;
  private final BodyReader bodies = new BodyReader(MAX_BODY_BYTES, MAX_BODY_BYTES);
  private final HandlerLimiter readings = new HandlerLimiter("reading of a table of objects", 1);
  private final Limiter memory = new Limiter("bytes for tables of light curves", MEMORY_BYTES);
  private final Limiter turns = new Limiter("pages of light curves in the making", TURNS);

  LightCurvesRoute(Lookups lookups) {
    this.lookups = lookups;
  }

  Route route() {
    return Route.of("POST", "/v1/light-curves", this::answer)
        .withBody()
        .taking(
            "format",
            "radius",
            "limits",
            "unmatched",
            WatchlistOptions.COLUMNS,
            WatchlistOptions.UNITS);
  }

  private Response answer(Call call) {
    TableFormat type =
        call.query()
            .oneOf("format", "parquet", "arrow", "csv")
            .flatMap(TableFormat::named)
            .or(() -> TableFormat.accepted(call, TableFormat.PARQUET.mediaType))
            .orElseThrow();
    WatchlistOptions options = WatchlistOptions.of(call.query());
    boolean hasLimits = call.query().flag("limits").orElse(false);
    boolean hasUnmatched = call.query().flag("unmatched").orElse(false);
    Wanted wanted;
    try (BodyReader.Body body = bodies.open(call, 0)) {
      List<Part> parts = body.parts(2);
      BadInput.require(
          parts.size() == 1 && List.of("objects", "watchlist").contains(parts.getFirst().name()),
          "the body needs just one part, named objects or watchlist");
      BadInput.require(
          !hasUnmatched || parts.getFirst().name().equals("watchlist"),
          "unmatched is about a watchlist's rows, and there is no watchlist");
      wanted = readings.pass(() -> readInTurn(parts.getFirst(), options));
    }
    try {
      return respond(call, wanted, type, hasLimits, hasUnmatched);
    } catch (RuntimeException refusal) {
      wanted.memory().close();
      throw refusal;
    }
  }

  private Wanted readInTurn(Part part, WatchlistOptions options) {
    try {
      return BulkWork.readFilter(() -> read(part, options));
    } catch (BadInput.TooLarge past) {
      throw MemoryShare.explain(past, MemoryShare.PROCESS_MIB);
    }
  }

  private Wanted read(Part part, WatchlistOptions options) {
    if (part.name().equals("objects")) {
      BadInput.require(
          options.radiusArcsec().isEmpty(),
          "radius is the default for a watchlist's rows, and there is no watchlist");
      long[] ids = ObjectIdReader.read(part.bytes(), MAX_OBJECTS);
      return new ById(ids, charge((long) Long.BYTES * ids.length));
    }
    part.requireOneReading();
    Watchlist watchlist = options.read(part, true);
    long[] cover = watchlist.cover();
    long bytes = watchlist.memoryBytes() + (long) Long.BYTES * cover.length;
    return new ByCone(watchlist, cover, charge(bytes + (long) FOUND_BYTES * MAX_OBJECTS));
  }

  private Limiter.Permit charge(long bytes) {
    return memory.take(Call.holder(), CurveSender.MEMORY_BYTES + bytes);
  }

  private Response respond(
      Call call, Wanted wanted, TableFormat type, boolean hasLimits, boolean hasUnmatched) {
    Executor threads = lookups.threads().shareOf(Call.holder().origin());
    Found found = findVouched(wanted, threads, hasUnmatched);
    CurveBatches curves = found.curves();
    Map<String, String> headers = new HashMap<>(found.headers());
    headers.put("Skytile-As-Of", Long.toString(curves.asOf()));
    Schema schema = CurveRows.schema(curves.layout(), hasLimits, wanted instanceof ByCone);
    LongPredicate isWithdrawn = Call.await(lookups.withdrawals(curves.asOf())).asOf(curves.asOf());
    Consumer<StreamConnection> send =
        body -> {
          try (TableWriter table = type.writer(schema)) {
            new CurveSender(
                    curves,
                    lookups.longHistories(),
                    table,
                    hasLimits,
                    isWithdrawn,
                    turns,
                    threads,
                    body)
                .send(found.objectIds(), found.coneOf(), found.unmatched().get());
          }
        };
    return type.respond(call, headers, send, wanted.memory()::close);
  }

  /** No rows for an id or a cone mean that there is no such object, which a mirror must confirm. */
  private Found findVouched(Wanted wanted, Executor threads, boolean hasUnmatched) {
    CurveBatches curves = Call.await(lookups.batches());
    return switch (wanted) {
      case ById named -> {
        boolean isStale =
            lookups.mayTrail()
                && firstUnknown(named.objectIds(), curves, threads).stream()
                    .anyMatch(id -> hasMovedPast(curves, "has no object " + id));
        yield new Found(
            isStale ? Call.await(lookups.batches()) : curves,
            named.objectIds(),
            _ -> NO_CONE,
            Stream::empty,
            Map.of());
      }
      case ByCone cones -> {
        Found found = find(cones, curves, threads, hasUnmatched);
        boolean denies =
            found.objectIds().length == 0 || found.unmatched().get().findAny().isPresent();
        if (denies && hasMovedPast(curves, "has no object in some cones")) {
          found = find(cones, Call.await(lookups.batches()), threads, hasUnmatched);
        }
        long foundBytes = (long) FOUND_BYTES * found.objectIds().length;
        cones
            .memory()
            .resize(CurveSender.MEMORY_BYTES + cones.watchlist().memoryBytes() + foundBytes);
        yield found;
      }
    };
  }

  private boolean hasMovedPast(CurveBatches curves, String lack) {
    try {
      return Call.await(lookups.catchUpPast(curves.asOf()));
    } catch (Unavailable why) {
      throw new Unavailable(
          "this mirror %s as of exposure %s, but the cluster may have: %s"
              .formatted(lack, curves.asOf(), why.getMessage()));
    }
  }

  private OptionalLong firstUnknown(long[] ids, CurveBatches curves, Executor threads) {
    for (int from = 0; from < ids.length; from += CurveSender.MEASURED_OBJECTS) {
      Call.requireWanted();
      long[] some =
          Arrays.copyOfRange(ids, from, Math.min(ids.length, from + CurveSender.MEASURED_OBJECTS));
      OptionalLong unknown = Call.await(turns.run(1, 0, threads, () -> curves.firstUnknown(some)));
      if (unknown.isPresent()) {
        return unknown;
      }
    }
    return OptionalLong.empty();
  }

  /** All objects are found before the answer starts, so that too many are a refusal and no cut. */
  private Found find(ByCone cones, CurveBatches curves, Executor threads, boolean hasUnmatched) {
    Watchlist watchlist = cones.watchlist();
    WatchedObjects search = new WatchedObjects(curves, watchlist, cones.cover(), MAX_OBJECTS);
    var _ = search(search, Long.MAX_VALUE, turns, threads);
    Long2IntMap rows = search.rows();
    long[] ids = rows.keySet().toLongArray();
    Arrays.sort(ids);
    IntFunction<byte[]> cone = row -> CurveRows.cone(row, watchlist.nameOf(row));
    BitSet unmatched = search.unmatched();
    return new Found(
        curves,
        ids,
        id -> cone.apply(rows.get(id)),
        () -> hasUnmatched ? unmatched.stream().mapToObj(cone) : Stream.empty(),
        Map.of("Skytile-Unmatched", Integer.toString(unmatched.cardinality())));
  }

  /**
   * Goes on by rising id until it has over so many objects, and says whether it has ended. Blocks.
   */
  static boolean search(WatchedObjects search, long objects, Limiter turns, Executor threads) {
    Queue<WatchedObjects.Listing> pending = new ArrayDeque<>();
    while (!pending.isEmpty()
        || (search.rows().size() <= objects && pending.addAll(search.nextGroup()))) {
      Call.requireWanted();
      var steps =
          Stream.generate(pending::remove)
              .limit(Math.min(TURNS, pending.size()))
              .map(next -> turns.run(1, 0, threads, () -> search.step(next, threads)))
              .toList();
      Call.await(Futures.all(steps)).forEach(pending::addAll);
    }
    return !search.hasGroups();
  }
}
