package skytile.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import java.net.URLEncoder;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * One exposure, or some of its chips, as it is sent.
 *
 * @param parameters the optional ones, such as {@code previous} and {@code jump}
 * @param chips as in {@link #ofChips}, or empty for the whole exposure
 */
public record Upload(
    long exposureId,
    double mjd,
    String band,
    String contentType,
    byte[] body,
    Map<String, String> parameters,
    Optional<String> chips) {
  public static final String CSV = "text/csv";
  public static final String AVRO = "application/avro";
  static final String RECEIPT = "receipt";

  public Upload(long exposureId, double mjd, String band, String contentType, byte[] body) {
    this(exposureId, mjd, band, contentType, body, Map.of());
  }

  public Upload(
      long exposureId,
      double mjd,
      String band,
      String contentType,
      byte[] body,
      Map<String, String> parameters) {
    this(exposureId, mjd, band, contentType, body, parameters, Optional.empty());
  }

  /**
   * This upload as only some chips of a declared camera, such as "17" or "0-3", or as the
   * exposure's "coverage". It is answered once the exposure is saved, so its other chips must be
   * sent at the same time.
   */
  public Upload ofChips(String list) {
    return new Upload(exposureId, mjd, band, contentType, body, parameters, Optional.of(list));
  }

  public Upload with(String parameter, Object value) {
    Map<String, String> more = new TreeMap<>(parameters);
    more.put(parameter, value.toString());
    return new Upload(exposureId, mjd, band, contentType, body, more, chips);
  }

  /**
   * This upload of one table, with a table of its chips' outlines and depths in any format: {@code
   * chip}, {@code limitFlux}, and {@code ra1}, {@code dec1} to {@code ra4}, {@code dec4}.
   */
  public Upload withCoverage(byte[] table) {
    var both = Subscription.Body.multipart(Map.of("detections", body, "coverage", table));
    return new Upload(exposureId, mjd, band, both.contentType(), both.bytes(), parameters, chips);
  }

  /**
   * This upload with receipts that the cluster gave, so that one which has since lost exposures
   * saves it to give the same alerts, or refuses it.
   *
   * @param own if this exposure was saved before
   * @param previous that of the exposure before it
   */
  public Upload withReceipts(Optional<String> own, Optional<String> previous) {
    Map<String, String> more = new TreeMap<>(parameters);
    more.compute(RECEIPT, (_, _) -> own.orElse(null));
    more.compute("previousReceipt", (_, _) -> previous.orElse(null));
    return new Upload(exposureId, mjd, band, contentType, body, more, chips);
  }

  /** Whether a reply is what a node says once it has saved this exposure. */
  boolean isAcknowledgment(Reply reply) {
    JsonNode json = reply.json();
    return json.path("exposureId").asLong() == exposureId && json.has("detections");
  }

  String target() {
    return "/v1/exposures/%s%s?%s"
        .formatted(
            exposureId,
            chips.map(list -> "/chips/" + URLEncoder.encode(list, UTF_8)).orElse(""),
            QueryString.encode(with("mjd", mjd).with("band", band).parameters));
  }
}
