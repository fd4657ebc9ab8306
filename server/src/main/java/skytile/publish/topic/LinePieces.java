package skytile.publish.topic;

import java.io.OutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import skytile.alert.AlertJson;
import skytile.alert.AlertSchema;
import skytile.alert.HistoryJson;

/** Keeps an alert's JSON in the pieces in which it is written, so that none of it is made twice. */
final class LinePieces extends OutputStream {
  private static final class PastLimit extends RuntimeException {}

  private final List<byte[]> pieces = new ArrayList<>();
  private long leftBytes;

  private LinePieces(long limitBytes) {
    leftBytes = limitBytes;
  }

  /** The line without its end; or nothing, as soon as that has passed the limit. */
  static Optional<List<byte[]>> of(AlertSchema schema, byte[] avro, long limitBytes) {
    LinePieces out = new LinePieces(limitBytes + 1);
    try {
      AlertJson.writeLines(
          schema,
          false,
          Optional.empty(),
          avro,
          0,
          avro.length,
          out,
          (from, count) -> HistoryJson.write(schema.history(), avro, from, count, out));
    } catch (PastLimit _) {
      return Optional.empty();
    }
    byte[] last = out.pieces.removeLast();
    out.pieces.add(Arrays.copyOf(last, last.length - 1));
    return Optional.of(out.pieces);
  }

  @Override
  public void write(int single) {
    write(new byte[] {(byte) single}, 0, 1);
  }

  @Override
  public void write(byte[] bytes, int from, int length) {
    leftBytes -= length;
    if (leftBytes < 0) {
      throw new PastLimit();
    }
    if (length > 0) {
      pieces.add(Arrays.copyOfRange(bytes, from, from + length));
    }
  }
}
