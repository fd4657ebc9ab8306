package skytile.verify;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.zip.CRC32C;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.generic.GenericRecord;
import org.apache.avro.io.DecoderFactory;
import org.jspecify.annotations.Nullable;
import skytile.client.StreamEvent;

/**
 * A received alert, read by stock Avro and cut down to what is checked.
 *
 * @param matchConfidence NaN if it has none
 * @param summary absent before recipe 3
 * @param detection a digest, as is {@code history}
 * @param bytes their number and their checksum, so never 0
 */
public record ReceivedAlert(
    long alertId,
    long objectId,
    long exposureId,
    boolean isPrimary,
    int nHistory,
    float matchConfidence,
    LastLimit lastLimit,
    Optional<ReferenceSummary> summary,
    double ra,
    double dec,
    float flux,
    float fluxErr,
    long detection,
    long history,
    Additions additions,
    long bytes) {
  /**
   * What withdrawals and declared columns add to an alert.
   *
   * @param values a digest of the detection's columns, and {@code inHistory} one of its history's
   */
  public record Additions(
      int nWithdrawn, List<?> withdrawnIds, Set<String> names, long values, long inHistory) {
    public static final Additions NONE = new Additions(0, List.of(), Set.of(), 0, 0);

    /** A detection's own columns follow so many fields. */
    private static final int CORE_FIELDS = 8;

    static Additions of(GenericRecord alert) {
      GenericRecord detection = (GenericRecord) alert.get("detection");
      List<?> history = (List<?>) alert.get("history");
      Set<String> names = namesIn(detection.getSchema());
      Set<String> kept = namesIn(alert.getSchema().getField("history").schema().getElementType());
      return new Additions(
          (Integer) alert.get("nWithdrawn"),
          List.copyOf((List<?>) alert.get("withdrawnIds")),
          names,
          digest(detection, names),
          kept.isEmpty()
              ? 0
              : history.stream().mapToLong(it -> digest((GenericRecord) it, kept)).sum());
    }

    private static Set<String> namesIn(Schema detection) {
      return detection.getFields().stream()
          .skip(CORE_FIELDS)
          .map(Schema.Field::name)
          .collect(Collectors.toSet());
    }

    private static long digest(GenericRecord detection, Set<String> names) {
      return DetectionDigest.ofColumns((Long) detection.get("detectionId"), names, detection::get);
    }
  }

  /** An alert's three fields, as stock Avro gives them. */
  public record LastLimit(@Nullable Double mjd, @Nullable String band, @Nullable Float flux) {
    public static final LastLimit NONE = new LastLimit(null, null, null);
  }

  private static final int ALERTS_PER_TASK = 256;
  private static final String CONFIDENCE = "matchConfidence";

  /** The first recipe with this schema, by the fields that each recipe brought. */
  static int recipe(Schema schema) {
    return schema.getField(CONFIDENCE) == null ? 1 : schema.getField("nWithdrawn") == null ? 2 : 3;
  }

  public static List<ReceivedAlert> of(List<StreamEvent.Alert> alerts) {
    return readEach(alerts, ReceivedAlert::of);
  }

  /**
   * Reads many in parallel, and a few on the caller's thread.
   *
   * @param cut takes what it needs of a record, which is then used again, and of its bytes
   */
  public static <T> List<T> readEach(
      List<StreamEvent.Alert> alerts, BiFunction<GenericRecord, byte[], T> cut) {
    return alerts.stream().gather(Gatherers.windowFixed(ALERTS_PER_TASK)).toList().parallelStream()
        .flatMap(some -> read(some, cut).stream())
        .toList();
  }

  private static <T> List<T> read(
      List<StreamEvent.Alert> alerts, BiFunction<GenericRecord, byte[], T> cut) {
    List<T> seen = new ArrayList<>();
    GenericDatumReader<GenericRecord> reader = new GenericDatumReader<>(alerts.getFirst().schema());
    GenericRecord record = null;
    for (StreamEvent.Alert alert : alerts) {
      if (!alert.schema().equals(reader.getSchema())) {
        reader = new GenericDatumReader<>(alert.schema());
        record = null;
      }
      try {
        record = reader.read(record, DecoderFactory.get().binaryDecoder(alert.bytes(), null));
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      seen.add(cut.apply(record, alert.bytes()));
    }
    return seen;
  }

  private static ReceivedAlert of(GenericRecord alert, byte[] bytes) {
    long history = DetectionDigest.EMPTY;
    for (Object each : (List<?>) alert.get("history")) {
      history = DetectionDigest.append(history, digest((GenericRecord) each));
    }
    CRC32C checksum = new CRC32C();
    checksum.update(bytes);
    GenericRecord detection = (GenericRecord) alert.get("detection");
    return new ReceivedAlert(
        (Long) alert.get("alertId"),
        (Long) alert.get("objectId"),
        (Long) alert.get("exposureId"),
        (Boolean) alert.get("isPrimary"),
        (Integer) alert.get("nHistory"),
        optional(alert, CONFIDENCE) instanceof Float value ? value : Float.NaN,
        new LastLimit(
            (Double) optional(alert, "lastLimitMjd"),
            Objects.toString(optional(alert, "lastLimitBand"), null),
            (Float) optional(alert, "lastLimitFlux")),
        Optional.of(alert).filter(it -> recipe(it.getSchema()) >= 3).map(ReferenceSummary::new),
        (Double) detection.get("ra"),
        (Double) detection.get("dec"),
        (Float) detection.get("flux"),
        (Float) detection.get("fluxErr"),
        digest(detection),
        history,
        recipe(alert.getSchema()) >= 3 ? Additions.of(alert) : Additions.NONE,
        (long) bytes.length << 32 | checksum.getValue());
  }

  private static @Nullable Object optional(GenericRecord alert, String field) {
    return alert.hasField(field) ? alert.get(field) : null;
  }

  private static long digest(GenericRecord detection) {
    return DetectionDigest.ofDetection(
        (Long) detection.get("detectionId"),
        (Double) detection.get("mjd"),
        detection.get("band").toString(),
        (Double) detection.get("ra"),
        (Double) detection.get("dec"),
        (Float) detection.get("flux"),
        (Float) detection.get("fluxErr"),
        (Integer) detection.get("flags"));
  }
}
