package skytile.bench;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.function.Function;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.generic.GenericRecord;
import org.apache.avro.io.BinaryDecoder;
import org.apache.avro.io.DecoderFactory;

/** An alert of the plain stream, with the fields that filters read. A null one is NaN. */
final class PlainAlert {
  final byte[] bytes;
  final long alertId;
  final long objectId;
  final boolean isPrimary;
  final int nHistory;
  final int nNights;
  final int flags;
  final double ra;
  final double dec;
  final double flux;
  final double snr;
  final double score;
  final double outburst;
  final double ageDays;
  final double riseRate;
  final double separationArcsec;
  final double matchConfidence;
  private final int headBytes;

  private PlainAlert(byte[] bytes, int headBytes, GenericRecord head) {
    GenericRecord detection = (GenericRecord) head.get("detection");
    this.bytes = bytes;
    this.headBytes = headBytes;
    alertId = (long) head.get("alertId");
    objectId = (long) head.get("objectId");
    isPrimary = (boolean) head.get("isPrimary");
    nHistory = (int) head.get("nHistory");
    nNights = (int) head.get("nNights");
    flags = (int) detection.get("flags");
    ra = real(detection, "ra");
    dec = real(detection, "dec");
    flux = real(detection, "flux");
    snr = Math.abs(flux) / real(detection, "fluxErr");
    score = real(head, "score");
    outburst = real(head, "outburst");
    ageDays = real(detection, "mjd") - real(head, "firstMjd");
    riseRate = real(head, "riseRate");
    separationArcsec = real(head, "separationArcsec");
    matchConfidence = real(head, "matchConfidence");
  }

  /** Reads with stock Avro, and stops before the history, which is last. For one thread. */
  static Function<byte[], PlainAlert> reader(Schema alert) {
    GenericDatumReader<GenericRecord> heads =
        new GenericDatumReader<>(
            Schema.createRecord(
                "Head",
                null,
                null,
                false,
                alert.getFields().stream()
                    .takeWhile(field -> !field.name().equals("history"))
                    .map(field -> new Schema.Field(field, field.schema()))
                    .toList()));
    return bytes -> {
      try {
        BinaryDecoder in = DecoderFactory.get().binaryDecoder(bytes, null);
        GenericRecord head = heads.read(null, in);
        return new PlainAlert(bytes, bytes.length - in.inputStream().available(), head);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    };
  }

  /** The same with an empty history, which is one zero. */
  byte[] light() {
    byte[] light = Arrays.copyOf(bytes, headBytes + 1);
    light[headBytes] = 0;
    return light;
  }

  private static double real(GenericRecord record, String field) {
    return record.get(field) instanceof Number value ? value.doubleValue() : Double.NaN;
  }
}
