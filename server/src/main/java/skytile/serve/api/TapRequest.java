package skytile.serve.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.handler.codec.http.QueryStringDecoder;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import skytile.serve.http.BodyReader;
import skytile.serve.http.Call;
import skytile.serve.http.HttpError;
import skytile.serve.http.Part;
import skytile.serve.http.Query;
import skytile.world.BadInput;

/**
 * The parameters of a TAP query. They may be in the URL or in a form of either kind, and in any
 * letter case. The protocol ignores those that it does not know.
 *
 * @param hasClientsTop whether the query's TOP is not the user's, but was put in by astroquery
 */
record TapRequest(String adql, String mediaType, Optional<Long> maxRows, boolean hasClientsTop) {
  static final String VOTABLE = "application/x-votable+xml";
  static final String CSV = "text/csv";

  /** No part of the protocol. Of the stock clients, astroquery alone sends it. */
  static final String CLIENT = "TAPCLIENT";

  static final List<String> PARAMETERS =
      List.of(
          "QUERY",
          "LANG",
          "MAXREC",
          "RESPONSEFORMAT",
          "FORMAT",
          "REQUEST",
          "UPLOAD",
          "RUNID",
          CLIENT);

  /** What astroquery's {@code launch_job} makes of a query that has no TOP, with its two blanks. */
  private static final Pattern ADDED_TOP = Pattern.compile("(?i:SELECT|ALL)\\s TOP 2000 ");

  /** The longest query fits, with each of its characters escaped. */
  private static final int MAX_BODY_BYTES = 64 << 10;

  private static final BodyReader BODIES = new BodyReader(MAX_BODY_BYTES, 16L * MAX_BODY_BYTES);
  private static final int MAX_PARTS = 32;
  private static final String FORM = "application/x-www-form-urlencoded";
  private static final Map<String, String> FORMATS =
      Map.ofEntries(
          Map.entry("votable", VOTABLE),
          Map.entry("votable/td", VOTABLE),
          Map.entry(VOTABLE, VOTABLE),
          Map.entry(VOTABLE + ";serialization=tabledata", VOTABLE),
          Map.entry("text/xml", "text/xml"),
          Map.entry("csv", CSV),
          Map.entry(CSV, CSV),
          Map.entry(CSV + ";header=present", CSV));

  static TapRequest of(Map<String, List<String>> parameters) {
    Query given = only(PARAMETERS, parameters);
    BadInput.require(
        given.text("UPLOAD").isEmpty(),
        "UPLOAD is not supported. To match a table of positions, POST it to /v1/objects as a"
            + " watchlist");
    requireSupported(given, "REQUEST", "doQuery", "doQuery");
    requireSupported(given, "LANG", "ADQL(-2\\.[01])?", "ADQL");
    String format = given.text("RESPONSEFORMAT").or(() -> given.text("FORMAT")).orElse("votable");
    // An unescaped plus sign arrives as a space.
    String type = FORMATS.get(format.toLowerCase(Locale.ROOT).replace("; ", ";").replace(' ', '+'));
    if (type == null) {
      throw new BadInput("the FORMAT '" + format + "' is not supported. Ask for votable or csv");
    }
    String adql = given.text("QUERY").orElseThrow(() -> Query.missing("QUERY"));
    return new TapRequest(
        adql,
        type,
        given.whole("MAXREC", 0, Long.MAX_VALUE),
        given.text(CLIENT).isPresent() && ADDED_TOP.matcher(adql).find());
  }

  /** All of a request's parameters, with their names in capitals. */
  static Map<String, List<String>> parameters(Call call) {
    Map<String, List<String>> all = new HashMap<>();
    for (Map<String, List<String>> some : List.of(call.rawQuery(), form(call))) {
      some.forEach(
          (name, values) ->
              all.merge(
                  name.toUpperCase(Locale.ROOT),
                  values,
                  (these, those) ->
                      Stream.concat(these.stream(), those.stream()).distinct().toList()));
    }
    return all;
  }

  static Query only(List<String> names, Map<String, List<String>> parameters) {
    Map<String, List<String>> known = new HashMap<>(parameters);
    known.keySet().retainAll(names);
    return new Query(known, names);
  }

  private static Map<String, List<String>> form(Call call) {
    try (BodyReader.Body body = BODIES.open(call, 0)) {
      if (call.mediaType().equals("multipart/form-data")) {
        return body.parts(MAX_PARTS).stream()
            .collect(
                Collectors.groupingBy(
                    Part::name,
                    Collectors.mapping(it -> new String(it.bytes(), UTF_8), Collectors.toList())));
      }
      String text = new String(body.bytes(), UTF_8);
      if (!text.isEmpty() && !call.mediaType().equals(FORM)) {
        throw new HttpError(415, "the body is neither " + FORM + " nor multipart/form-data");
      }
      return decoded(text);
    } catch (BadInput.TooLarge _) {
      throw new BadInput.TooLarge(
          "the form is past the limit of %s bytes or %s parts, and UPLOAD is not supported"
              .formatted(MAX_BODY_BYTES, MAX_PARTS));
    }
  }

  private static Map<String, List<String>> decoded(String form) {
    try {
      return QueryStringDecoder.builder()
          .hasPath(false)
          .semicolonIsNormalChar(true)
          .maxParams(MAX_BODY_BYTES)
          .build(form.replace("#", "%23")) // The decoder would drop all that follows it.
          .parameters();
    } catch (IllegalArgumentException e) {
      throw new BadInput("the form has a % that two hexadecimal digits do not follow; use %25");
    }
  }

  private static void requireSupported(Query given, String name, String pattern, String usual) {
    String value = given.text(name).orElse(usual);
    BadInput.require(
        value.matches("(?i)" + pattern),
        "%s '%s' is not supported. Give %s=%s".formatted(name, value, name, usual));
  }
}
