package skytile.bench;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import java.net.URLEncoder;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import skytile.bench.KafkaFlooder.Use;
import skytile.client.Subscription.Body;
import skytile.exposure.Exposure;

/** The heaviest legal use that we know of each public route. */
final class FloodRequests {
  private static final String AVRO = "application/avro";
  private static final String JSON_LINES = "application/x-ndjson";
  private static final String ARROW = "application/vnd.apache.arrow.stream";
  private static final String ANY = "*/*";

  /** By name. Each is made for the last exposure that is published. */
  final Map<String, LongFunction<Flooder>> kinds = new LinkedHashMap<>();

  /**
   * Aims them at one field.
   *
   * @param object one with a long history
   * @param rows of the longest watchlists
   */
  FloodRequests(Exposure field, long object, int rows, FloodFixtures fixtures) {
    String live = "/v1/alerts?";
    kinds.put("live", _ -> live(_ -> live, AVRO));
    kinds.put("live-json", _ -> live(_ -> live + "history=false", JSON_LINES));
    kinds.put("live-arrow", _ -> live(n -> live + "codec=zstandard&" + own(n), ARROW));
    kinds.put("live-deflate", _ -> live(n -> live + "codec=deflate&" + own(n), AVRO));
    kinds.put("live-where", _ -> live(n -> live + costlyCondition(field, n), AVRO));
    kinds.put(
        "live-matches",
        _ -> post(live + "matches=true&stripe=31/32", cones(field, rows, 0.1, 3600), true));
    kinds.put("watchlists", _ -> post(live + "follow=false", cones(field, rows, 80, 2), false));
    kinds.put("replay", _ -> get(n -> replay(n, field.id()), AVRO));
    kinds.put("replay-json", _ -> get(n -> replay(n, field.id()), JSON_LINES));
    kinds.put("replay-where", _ -> get(n -> replay(n, field.id()) + "&where=score%3E0.999", AVRO));
    kinds.put(
        "recent-arrow",
        last -> get(n -> live + "follow=false&codec=zstandard&from=" + last + "&" + own(n), ARROW));
    kinds.put(
        "alert",
        _ -> get(n -> "/v1/alerts/" + field.alertId(n % field.size()), "application/json"));
    kinds.put(
        "object", _ -> get(_ -> "/v1/objects/" + object + "?format=votable&limits=true", ANY));
    kinds.put(
        "light-curves",
        _ -> post("/v1/light-curves?format=csv&limits=true", cones(field, 1, 0, 3600), false));
    kinds.put("cone", _ -> get(_ -> "/v1/objects?ra=0&dec=0&radius=648000&limit=10000", ANY));
    kinds.put("scs", _ -> get(_ -> "/v1/scs?RA=0&DEC=0&SR=180&MAXREC=100000", ANY));
    String costly = "power(abs(lastFlux), dec)" + " + power(lastMjd, ra / 360)".repeat(20);
    String question = "where=" + encoded(costly + " > 0") + "&orderBy=" + encoded(costly);
    kinds.put("objects", _ -> get(_ -> "/v1/objects?limit=10000&" + question, ANY));
    kinds.put("objects-table", _ -> get(_ -> "/v1/objects?format=csv&orderBy=lastFlux", ANY));
    kinds.put(
        "objects-list", _ -> post("/v1/objects?format=parquet", cones(field, rows, 2, 5), false));
    kinds.put("tap", _ -> get(_ -> tap("*, " + costly + " FROM objects ORDER BY lastFlux"), ANY));
    String wide = "(1 + std) AS a, ".repeat(250) + "std FROM TAP_SCHEMA.columns";
    kinds.put("tap-schema", _ -> get(n -> n % 2 == 0 ? tap(wide) : "/tap/tables", ANY));
    String place = "ra=" + field.ra()[0] + "&dec=" + field.dec()[0];
    kinds.put("coverage", _ -> get(_ -> "/v1/coverage?limit=10000&" + place, ANY));
    kinds.put("outbursts", _ -> get(_ -> "/v1/outbursts?nights=180", ANY));
    kinds.put("exposures", _ -> get(_ -> "/v1/exposures?limit=5000", ANY));
    kinds.put("status", _ -> get(n -> n % 2 == 0 ? "/v1/status" : "/v1/waits", ANY));
    kinds.put("metrics", _ -> get(_ -> "/metrics", ANY));
    String[] files = {"/v1/openapi.json", "/", "/subjects/alerts-value/versions/latest"};
    kinds.put("files", _ -> get(n -> files[n % files.length], ANY));
    kinds.put("feed-news", _ -> get(_ -> "/v1/feed/news?after=0&atOnce=true", ANY));
    kinds.put(
        "feed-slices",
        last -> get(n -> "/v1/feed/slices?of=rows&after=" + (last - 1 - n % 3), ANY));
    kinds.put(
        "feed-copy", last -> get(_ -> "/v1/feed/curves/0?from=0&size=32768&asOf=" + last, ANY));
    addThoseOfCatalogs(field, fixtures);
    addThoseOfKafka(fixtures);
  }

  /** Each client has another distance, so that none shares its search. */
  private void addThoseOfCatalogs(Exposure field, FloodFixtures fixtures) {
    String live = "/v1/alerts?history=false&";
    kinds.put(
        "live-near", _ -> live(near(fixtures.wideCatalog(), live + "matches=true&"), JSON_LINES));
    kinds.put("live-piled", _ -> live(near(fixtures.piledCatalog(), live), AVRO));
    kinds.put(
        "replay-near",
        _ -> get(near(fixtures.wideCatalog(), replay(0, field.id()) + "&matches=true&"), ARROW));
    kinds.put(
        "objects-near", _ -> get(near(fixtures.wideCatalog(), "/v1/objects?format=csv&"), ANY));
    kinds.put(
        "lists",
        _ -> {
          var _ = List.of(fixtures.wideCatalog(), fixtures.wideTopic());
          return get(n -> n % 2 == 0 ? "/v1/catalogs" : "/v1/topics", ANY);
        });
  }

  private void addThoseOfKafka(FloodFixtures fixtures) {
    kinds.put("kafka-live", _ -> new KafkaFlooder(Use.LIVE, "alerts", 8));
    kinds.put("kafka-seeks", _ -> new KafkaFlooder(Use.SEEKS, "alerts", 8));
    for (Use use : Use.values()) {
      kinds.put(
          "wide-" + use.name().toLowerCase(Locale.ROOT),
          _ -> new KafkaFlooder(use, fixtures.wideTopic(), FloodFixtures.MOST_PARTITIONS));
    }
  }

  /** The furthest that is not costly, with a condition on the nearest row. */
  private static IntFunction<String> near(String catalog, String start) {
    return n ->
        start + "where=" + encoded("near(%s, %s) AND %1$s.c0 > 0".formatted(catalog, 4096 - n));
  }

  private static Flooder get(IntFunction<String> target, String accept) {
    return new HttpFlooder(target, accept, Optional.empty(), false);
  }

  private static Flooder live(IntFunction<String> target, String accept) {
    return new HttpFlooder(target, accept, Optional.empty(), true);
  }

  private static Flooder post(String target, Body body, boolean isLive) {
    return new HttpFlooder(_ -> target, ANY, Optional.of(body), isLive);
  }

  /** Each client starts elsewhere, and ends with the past, so that it never becomes live. */
  private static String replay(int client, long lastOfPast) {
    return "/v1/alerts?from=%s&until=%s"
        .formatted(1 + Math.floorMod(47L * client, lastOfPast / 3), lastOfPast);
  }

  /** A filter that passes nearly all, and that no other client has. */
  private static String own(int client) {
    return "where=objectId%25" + (1009 + client) + "%3E0";
  }

  private static String costlyCondition(Exposure field, int client) {
    String condition =
        IntStream.range(0, 100)
            .mapToObj(
                term ->
                    "cone(%s,%s,%s)"
                        .formatted(
                            field.ra()[term % field.size()],
                            field.dec()[term % field.size()],
                            1 + client))
            .collect(joining(" OR "));
    return "where=" + encoded(condition);
  }

  private static String tap(String afterSelect) {
    return "/tap/sync?LANG=ADQL&MAXREC=1000000&QUERY=" + encoded("SELECT " + afterSelect);
  }

  private static String encoded(String text) {
    return URLEncoder.encode(text, UTF_8);
  }

  private static Body cones(Exposure field, int rows, double spreadDeg, int radiusArcsec) {
    SplittableRandom random = new SplittableRandom(1);
    int middle = field.size() / 2;
    StringBuilder table = new StringBuilder("ra,dec,radius\n");
    for (int row = 0; row < rows; row++) {
      double ra = field.ra()[middle] + spreadDeg * random.nextDouble(-1, 1);
      double dec = field.dec()[middle] + spreadDeg * random.nextDouble(-1, 1);
      table.append((float) ra).append(',').append((float) Math.clamp(dec, -90, 90));
      table.append(',').append(radiusArcsec).append('\n');
    }
    return Body.multipart(Map.of("watchlist", table.toString().getBytes(UTF_8)));
  }
}
