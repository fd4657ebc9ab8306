package skytile.client;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Map;
import java.util.TreeMap;

/**
 * One exposure, as it is sent.
 *
 * @param parameters the optional ones: {@code previous}, {@code chips}, {@code jump}, {@code
 *     badRows}
 */
public record Upload(
    long exposureId,
    double mjd,
    String band,
    String contentType,
    byte[] body,
    Map<String, String> parameters) {
  public static final String CSV = "text/csv";
  public static final String AVRO = "application/avro";

  public Upload(long exposureId, double mjd, String band, String contentType, byte[] body) {
    this(exposureId, mjd, band, contentType, body, Map.of());
  }

  public Upload with(String parameter, Object value) {
    Map<String, String> more = new TreeMap<>(parameters);
    more.put(parameter, value.toString());
    return new Upload(exposureId, mjd, band, contentType, body, more);
  }

  /**
   * This upload of one table, with a table of its chips' outlines and depths in any format: {@code
   * chip}, {@code limitFlux}, and {@code ra1}, {@code dec1} to {@code ra4}, {@code dec4}.
   */
  public Upload withCoverage(byte[] table) {
    var both = Subscription.Body.multipart(Map.of("detections", body, "coverage", table));
    return new Upload(exposureId, mjd, band, both.contentType(), both.bytes(), parameters);
  }

  /** Whether a reply is what a node says once it has saved this exposure. */
  boolean isReceipt(Reply reply) {
    JsonNode json = reply.json();
    return json.path("exposureId").asLong() == exposureId && json.has("detections");
  }

  String target() {
    return "/v1/exposures/%s?%s"
        .formatted(exposureId, QueryString.encode(with("mjd", mjd).with("band", band).parameters));
  }
}
