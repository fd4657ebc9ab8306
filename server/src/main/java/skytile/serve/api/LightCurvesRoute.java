package skytile.serve.api;

import it.unimi.dsi.fastutil.longs.Long2IntMap;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.OptionalDouble;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.avro.Schema;
import org.apache.commons.lang3.ArrayUtils;
import skytile.arrow.CsvTableWriter;
import skytile.arrow.ParquetTableWriter;
import skytile.arrow.TableWriter;
import skytile.filter.Watchlist;
import skytile.limit.BulkWork;
import skytile.limit.Limiter;
import skytile.limit.MemoryShare;
import skytile.publish.lookup.CurveBatches;
import skytile.publish.lookup.Lookups;
import skytile.publish.lookup.WatchedObjects;
import skytile.publish.stream.ArrowStream;
import skytile.serve.http.BodyReader;
import skytile.serve.http.Call;
import skytile.serve.http.Part;
import skytile.serve.http.Response;
import skytile.serve.http.Route;
import skytile.table.ObjectIdReader;
import skytile.world.BadInput;
import skytile.world.Futures;
import skytile.world.Unavailable;

/** Many light curves as one table: {@code POST /v1/light-curves}. */
final class LightCurvesRoute {
  private static final int MAX_OBJECTS = MemoryShare.rowsAt(MemoryShare.PROCESS_MIB, 1_000_000);
  private static final int MAX_BODY_BYTES = MemoryShare.FILTER_BODIES.statedBytes();
  private static final int MEMORY_BYTES = MemoryShare.LIGHT_CURVE_TABLES.statedBytes();
  private static final int TURNS = 4;
  private static final String PARQUET = "application/vnd.apache.parquet";
  private static final String CSV = "text/csv";
  private static final Map<String, String> FORMATS =
      Map.of("parquet", PARQUET, "arrow", ArrowStream.MEDIA_TYPE, "csv", CSV);

  /** An object's id, and its place in the map of a watchlist's rows. */
  private static final int FOUND_BYTES = 40;

  private static final byte[] NO_CONE = {};

  /** What a request names, with the permit for the memory that answering it takes. */
  private sealed interface Wanted {
    Limiter.Permit memory();
  }

  private record ById(long[] objectIds, Limiter.Permit memory) implements Wanted {}

  private record ByCone(Watchlist watchlist, long[] cover, Limiter.Permit memory)
      implements Wanted {}

  private final Lookups lookups;
  private final BodyReader bodies = new BodyReader(MAX_BODY_BYTES, MAX_BODY_BYTES);
  private final HandlerLimiter readings = new HandlerLimiter("reading of a table of objects", 1);
  private final Limiter memory = new Limiter("bytes for tables of light curves", MEMORY_BYTES);
  private final Limiter turns = new Limiter("pages of light curves in the making", TURNS);

  LightCurvesRoute(Lookups lookups) {
    this.lookups = lookups;
  }

  Route route() {
    return Route.of("POST", "/v1/light-curves", this::answer).taking("format", "radius");
  }

  private Response answer(Call call) {
    String type =
        call.query()
            .oneOf("format", "parquet", "arrow", "csv")
            .map(FORMATS::get)
            .orElse(call.preferred(PARQUET, ArrowStream.MEDIA_TYPE, CSV));
    OptionalDouble radius = FilterFactory.radiusArcsec(call.query());
    Wanted wanted;
    try (BodyReader.Body body = bodies.open(call, 0)) {
      List<Part> parts = body.parts(2);
      BadInput.require(
          parts.size() == 1 && List.of("objects", "watchlist").contains(parts.getFirst().name()),
          "the body needs just one part, named objects or watchlist");
      wanted = readings.pass(() -> readInTurn(parts.getFirst(), radius));
    }
    try {
      return respond(wanted, type);
    } catch (RuntimeException refusal) {
      wanted.memory().close();
      throw refusal;
    }
  }

  private Wanted readInTurn(Part part, OptionalDouble radius) {
    try {
      return BulkWork.readFilter(() -> read(part, radius));
    } catch (BadInput.TooLarge past) {
      throw MemoryShare.explain(past, MemoryShare.PROCESS_MIB);
    }
  }

  private Wanted read(Part part, OptionalDouble radius) {
    if (part.name().equals("objects")) {
      BadInput.require(
          radius.isEmpty(),
          "radius is the default for a watchlist's rows, and there is no watchlist");
      long[] ids = ObjectIdReader.read(part.bytes(), MAX_OBJECTS);
      return new ById(ids, charge((long) Long.BYTES * ids.length));
    }
    Watchlist watchlist = Watchlist.read(part.bytes(), radius, true, FilterFactory.MAX_ROWS);
    long[] cover = watchlist.cover();
    long bytes = watchlist.memoryBytes() + (long) Long.BYTES * cover.length;
    return new ByCone(watchlist, cover, charge(bytes + (long) FOUND_BYTES * MAX_OBJECTS));
  }

  private Limiter.Permit charge(long bytes) {
    return memory.take(Call.holder(), CurveSender.MEMORY_BYTES + bytes);
  }

  private Response respond(Wanted wanted, String type) {
    CurveBatches curves = Call.await(lookups.batches());
    Consumer<CurveSender> sending =
        switch (wanted) {
          case ById named -> find(named, curves);
          case ByCone cones -> find(cones, curves);
        };
    Schema schema = CurveRows.schema(wanted instanceof ByCone);
    TableWriter table =
        switch (type) {
          case PARQUET -> new ParquetTableWriter(schema);
          case CSV -> new CsvTableWriter(schema);
          default -> TableWriter.arrow(schema);
        };
    Limiter.Permit permit = wanted.memory();
    return new Response.Streamed(
        type.equals(CSV) ? CSV + "; charset=utf-8" : type,
        Map.of("Skytile-As-Of", Long.toString(curves.asOf())),
        body -> {
          try (permit) {
            sending.accept(
                new CurveSender(
                    curves, lookups.longHistories(), table, turns, lookups.threads(), body));
          }
        });
  }

  /** An unknown id has no rows, which a mirror that is behind cannot vouch for. */
  private Consumer<CurveSender> find(ById named, CurveBatches curves) {
    long[] ids = named.objectIds();
    boolean isBehind = lookups.isBehind();
    for (int from = 0; isBehind && from < ids.length; from += CurveSender.MEASURED_OBJECTS) {
      long[] some =
          Arrays.copyOfRange(ids, from, Math.min(ids.length, from + CurveSender.MEASURED_OBJECTS));
      int[] lengths = Call.await(turns.run(1, 0, lookups.threads(), () -> curves.measure(some)));
      int unknown = ArrayUtils.indexOf(lengths, 0);
      if (unknown >= 0) {
        throw new Unavailable(
            "this mirror is behind, and has no object %s as of exposure %s"
                .formatted(some[unknown], curves.asOf()));
      }
    }
    return sender -> sender.send(ids, _ -> NO_CONE);
  }

  /** All objects are found before the answer starts, so that too many are a refusal and no cut. */
  private Consumer<CurveSender> find(ByCone cones, CurveBatches curves) {
    Watchlist watchlist = cones.watchlist();
    WatchedObjects search = new WatchedObjects(curves, watchlist, cones.cover(), MAX_OBJECTS);
    Queue<WatchedObjects.Listing> pending = new ArrayDeque<>();
    while (!pending.isEmpty() || pending.addAll(search.nextGroup())) {
      var steps =
          Stream.generate(pending::remove)
              .limit(Math.min(TURNS, pending.size()))
              .map(
                  next ->
                      turns.run(
                          1, 0, lookups.threads(), () -> search.step(next, lookups.threads())))
              .toList();
      Call.await(Futures.all(steps)).forEach(pending::addAll);
    }
    Long2IntMap rows = search.rows();
    long[] ids = rows.keySet().toLongArray();
    Arrays.sort(ids);
    cones
        .memory()
        .resize(
            CurveSender.MEMORY_BYTES + watchlist.memoryBytes() + (long) FOUND_BYTES * ids.length);
    return sender ->
        sender.send(ids, id -> CurveRows.cone(rows.get(id), watchlist.nameOf(rows.get(id))));
  }
}
