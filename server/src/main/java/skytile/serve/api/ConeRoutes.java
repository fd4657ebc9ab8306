package skytile.serve.api;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import org.apache.commons.io.function.IOConsumer;
import skytile.limit.MemoryShare;
import skytile.publish.lookup.ConePage;
import skytile.publish.lookup.Lookups;
import skytile.save.access.LedgerClient;
import skytile.serve.api.VoTable.Column;
import skytile.serve.http.Call;
import skytile.serve.http.Query;
import skytile.serve.http.Response;
import skytile.serve.http.Route;
import skytile.sky.Cone;
import skytile.sky.Healpix;
import skytile.sky.Position;
import skytile.sky.Vector;
import skytile.world.BadInput;

/** IVOA Simple Cone Search. */
final class ConeRoutes {
  private static final int MAX_PAGE = 10_000;
  private static final int MAX_VO_ROWS = 100_000;
  private static final int MAX_VO_PAGES = 30;

  /** A longer table takes up to 30 MB while it is made, and so waits for its turn. */
  private static final int SMALL_ROWS = 5000;

  private static final String VO_TYPE = "text/xml;content=x-votable";
  private static final List<String> VO_PARAMETERS = List.of("RA", "DEC", "SR", "MAXREC");

  /** Version 1.03 of the protocol finds the first three by these older UCDs. */
  private static final List<Column> COLUMNS =
      List.of(
          new Column("objectId", "char", "", "ID_MAIN"),
          new Column("ra", "double", "deg", "POS_EQ_RA_MAIN"),
          new Column("dec", "double", "deg", "POS_EQ_DEC_MAIN"),
          new Column("separationArcsec", "double", "arcsec", "pos.angDistance"));

  record Found(String objectId, double ra, double dec, double separationArcsec) {
    static Found of(long id, Vector centre) {
      Position anchor = Healpix.centre(id);
      double separationArcsec = centre.separationArcsec(Healpix.shownCentre(id));
      return new Found(Long.toString(id), anchor.raDeg(), anchor.decDeg(), separationArcsec);
    }

    List<String> cells() {
      return List.of(objectId, "" + ra, "" + dec, "" + separationArcsec);
    }
  }

  private final LedgerClient ledger;
  private final Lookups lookups;
  private final HandlerLimiter limiter = new HandlerLimiter("cone searches", 8);
  private final HandlerLimiter largeTurns =
      new HandlerLimiter("large tables of cones", Math.ceilDiv(MemoryShare.PROCESS_MIB, 512));

  ConeRoutes(LedgerClient ledger, Lookups lookups) {
    this.ledger = ledger;
    this.lookups = lookups;
  }

  List<Route> routes() {
    return List.of(
        Route.get("/v1/scs", this::simpleConeSearch)
            .taking(VO_PARAMETERS.toArray(String[]::new))
            .withQueryUnchecked());
  }

  /** The protocol puts a user's mistake in a table, under a 200, where its clients look for it. */
  private Response simpleConeSearch(Call call) {
    try {
      return limiter.pass(() -> voResult(call));
    } catch (BadInput mistake) {
      return Response.of(
          VO_TYPE, VoTable.error(VoTable.Version.V1_1, String.valueOf(mistake.getMessage())));
    }
  }

  private Response voResult(Call call) {
    Query query = voQuery(call);
    Vector centre = centre(query, "RA", "DEC");
    double radiusDeg = query.requiredDecimal("SR", 0, 180);
    long maxRows = query.whole("MAXREC", 0, Long.MAX_VALUE).orElse(Long.MAX_VALUE);
    long limit = Math.min(MAX_VO_ROWS, maxRows);
    Cone cone = new Cone(centre, radiusDeg * 3600);
    long asOf = Call.await(ledger.freshDecided());
    LongList ids = new LongArrayList();
    Optional<Long> next = Optional.of(0L);
    for (int pages = 0; next.isPresent() && ids.size() < limit && pages < MAX_VO_PAGES; pages++) {
      Call.requireWanted();
      int wanted = (int) Math.min(MAX_PAGE, limit - ids.size());
      ConePage page = Call.await(lookups.cone(cone, asOf, next.get(), wanted));
      Arrays.stream(page.objectIds()).forEach(ids::add);
      next = page.next();
    }
    // Version 1.03 has no mark of an overflow, and pyvo ignores ours. So a table is cut only at the
    // client's own limit, where the count of rows shows it.
    if (next.isPresent() && ids.size() < maxRows) {
      throw new BadInput(
          "the cone is too large for one table of %s rows; narrow it, set a MAXREC within that, or page through /v1/objects"
              .formatted(MAX_VO_ROWS));
    }
    boolean overflows = next.isPresent();
    String warning = warning(call);
    IOConsumer<OutputStream> table =
        out -> {
          var rows = ids.longStream().mapToObj(id -> Found.of(id, centre).cells()).iterator();
          VoTable.write(out, VoTable.Version.V1_1, "objects", COLUMNS, rows, overflows, warning);
        };
    Supplier<byte[]> body = () -> LongAnswer.whole(table);
    return Response.of(VO_TYPE, ids.size() > SMALL_ROWS ? largeTurns.pass(body) : body.get())
        .withHeader(FixedExposure.HEADER, Long.toString(asOf));
  }

  /** The protocol forbids refusing a parameter that is not supported, so the answer names it. */
  private static String warning(Call call) {
    List<String> ignored =
        call.rawQuery().keySet().stream()
            .filter(name -> !VO_PARAMETERS.contains(name.toUpperCase(Locale.ROOT)))
            .toList();
    return ignored.isEmpty()
        ? ""
        : "these parameters have no effect: " + String.join(", ", ignored);
  }

  /** The protocol takes names in any letter case, and ignores those that it does not know. */
  private static Query voQuery(Call call) {
    Map<String, List<String>> known = new HashMap<>();
    call.rawQuery()
        .forEach(
            (name, values) ->
                known
                    .computeIfAbsent(name.toUpperCase(Locale.ROOT), _ -> new ArrayList<>())
                    .addAll(values));
    known.keySet().retainAll(VO_PARAMETERS);
    return new Query(known, VO_PARAMETERS);
  }

  private static Vector centre(Query query, String ra, String dec) {
    return Vector.of(
        Position.wrapRa(query.requiredDecimal(ra, -360, 720)), query.requiredDecimal(dec, -90, 90));
  }
}
