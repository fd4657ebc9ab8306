package skytile.store.migration.runs;

import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;
import skytile.exposure.DetectionCodec;
import skytile.store.index.RunFile;
import skytile.wire.Checksum;

/** Some whole Avro records in a run of format 1. */
public record PlainPiece(long position, int length, int checksum, long lastId) {
  /** A longer value is cut. */
  public static final int MAX_BYTES = 256 << 10;

  /** Reads through a long piece, which has only one checksum, and gives each part its own. */
  List<PlainPiece> cut(RunFile file) {
    List<PlainPiece> parts = new ArrayList<>();
    CRC32C whole = new CRC32C();
    try {
      for (int done = 0; done < length; done += parts.getLast().length) {
        byte[] bytes = file.read(position + done, Math.min(MAX_BYTES, length - done));
        int spare = done + bytes.length == length ? 0 : DetectionCodec.MAX_BYTES;
        var record = new DetectionCodec.Reader(bytes, 0, bytes.length - spare);
        int end = 0;
        while (record.next()) {
          end = record.end();
        }
        whole.update(bytes, 0, end);
        parts.add(new PlainPiece(position + done, end, Checksum.of(bytes, 0, end), record.id()));
      }
    } catch (IndexOutOfBoundsException notRecords) {
      throw file.damage(length, position);
    }
    if ((int) whole.getValue() != checksum) {
      throw file.damage(length, position);
    }
    return parts;
  }
}
