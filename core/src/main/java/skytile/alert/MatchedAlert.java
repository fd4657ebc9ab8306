package skytile.alert;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.avro.Schema;
import org.apache.avro.SchemaBuilder;
import org.apache.avro.io.BinaryData;
import org.apache.avro.io.BinaryEncoder;
import org.apache.avro.io.EncoderFactory;
import org.apache.commons.lang3.ArrayUtils;
import skytile.exposure.DetectionCodec;
import skytile.sky.Vector;

/**
 * An alert's Avro bytes, unchanged, then the cones of a watchlist that hold it, and last, if its
 * filter names catalogues, their rows.
 */
public final class MatchedAlert {
  /** A cone, by its row in the watchlist, from 0. */
  public record Match(int row, Optional<String> name, double separationArcsec) {
    /** Empty if it has none. */
    public byte[] nameInUtf8() {
      return name.orElse("").getBytes(StandardCharsets.UTF_8);
    }

    int avroBytes() {
      int text = nameInUtf8().length;
      int counts =
          Section.avroCount(row).weight() + (name.isEmpty() ? 0 : Section.avroCount(text).weight());
      return counts + 1 + text + Double.BYTES;
    }
  }

  /** An alert's Avro bytes, with matches that have not been written. */
  public record Apart(byte[] alert, MatchPages matches) {}

  public static final String CATALOGS = "catalogs";

  private static final Schema MATCH =
      SchemaBuilder.record("skytile.Match")
          .fields()
          .requiredInt("row")
          .optionalString("name")
          .requiredDouble("separationArcsec")
          .endRecord();

  private MatchedAlert() {}

  /** A record of the alert, its matches, and any rows of catalogues. */
  public static Schema around(Schema alert, Optional<Schema> rows) {
    return withMatches(Stream.of(new Schema.Field("alert", alert)), rows);
  }

  /** The same bytes as one record, in which those are the alert's last fields. */
  public static Schema flat(Schema alert, Optional<Schema> rows) {
    return withMatches(
        alert.getFields().stream().map(field -> new Schema.Field(field, field.schema())), rows);
  }

  /** Adds the matches of the alert's detection. */
  public static byte[] encode(byte[] alert, Function<Vector, List<Match>> watchlist) {
    return ArrayUtils.addAll(
        alert, encode(watchlist.apply(directionOf(alert)), Integer.MAX_VALUE).orElseThrow());
  }

  /** The Avro array, unless its items take more than so many bytes. */
  public static Optional<byte[]> encode(List<Match> matches, int mostBytes) {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    BinaryEncoder out = EncoderFactory.get().directBinaryEncoder(bytes, null);
    try {
      out.setItemCount(matches.size());
      for (Match match : matches) {
        write(match, out);
        if (bytes.size() > mostBytes) {
          return Optional.empty();
        }
      }
      out.writeArrayEnd();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return Optional.of(bytes.toByteArray());
  }

  static void writeItems(List<Match> matches, OutputStream bytes) throws IOException {
    BinaryEncoder out = EncoderFactory.get().binaryEncoder(bytes, null);
    for (Match match : matches) {
      write(match, out);
    }
    out.flush();
  }

  private static void write(Match match, BinaryEncoder out) throws IOException {
    out.writeInt(match.row());
    out.writeIndex(match.name().isPresent() ? 1 : 0);
    if (match.name().isPresent()) {
      out.writeString(match.name().get());
    }
    out.writeDouble(match.separationArcsec());
  }

  /** That of an alert's detection. The alert's bytes may end after it. */
  public static Vector directionOf(byte[] alert) {
    int start = 0;
    for (int id = 0; id < AlertField.ALL.indexOf(AlertField.DETECTION_ID); id++) {
      start = BinaryData.skipLong(alert, start);
    }
    var detection = new DetectionCodec.Reader(alert, start, alert.length);
    detection.next();
    return Vector.of(detection.ra(), detection.dec());
  }

  private static Schema withMatches(Stream<Schema.Field> fields, Optional<Schema> rows) {
    Stream<Schema.Field> beside =
        Stream.concat(
            Stream.of(new Schema.Field("matches", Schema.createArray(MATCH))),
            rows.map(it -> new Schema.Field(CATALOGS, it)).stream());
    return Schema.createRecord(
        "MatchedAlert", null, "skytile", false, Stream.concat(fields, beside).toList());
  }
}
