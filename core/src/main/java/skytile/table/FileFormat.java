package skytile.table;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.List;
import java.util.regex.Pattern;
import skytile.world.Gzip;

/** The formats of files, which their first bytes tell apart. */
public enum FileFormat {
  GZIP("\u001f\u008b"),
  PARQUET("PAR1"),
  FITS("SIMPLE  ="),
  VOTABLE("(\u00ef\u00bb\u00bf)?\\s*+<(\\?xml|!|(\\w+:)?VOTABLE)"),
  AVRO("Obj\u0001"),
  /** Also what spreadsheets save. */
  ZIP("PK\u0003\u0004"),
  /** CSV, ECSV or IPAC. */
  TEXT("");

  public static final int MAGIC_BYTES = 64;

  private final Pattern magic;

  FileFormat(String magic) {
    this.magic = Pattern.compile(magic);
  }

  public static FileFormat of(MemorySegment bytes) {
    String start = start(bytes, MAGIC_BYTES);
    return List.of(values()).stream()
        .filter(format -> format.magic.matcher(start).lookingAt())
        .findFirst()
        .orElseThrow();
  }

  /** The first bytes, as one character each. */
  public static String start(MemorySegment bytes, int count) {
    MemorySegment start = bytes.asSlice(0, Math.min(bytes.byteSize(), count));
    return new String(start.toArray(ValueLayout.JAVA_BYTE), ISO_8859_1);
  }

  /** The first bytes as UTF-8, or as what a byte-order mark says. */
  public static String startAsText(MemorySegment bytes, int count) {
    byte[] start = start(bytes, count).getBytes(ISO_8859_1);
    boolean isUtf16 = start.length > 1 && (start[0] & start[1] & 0xfe) == 0xfe;
    return new String(start, isUtf16 ? UTF_16 : UTF_8).replace("\ufeff", "");
  }

  public boolean mayBeCompressed() {
    return this == GZIP || this == PARQUET || this == AVRO;
  }

  /** The bytes, out of their gzip file if they are in one. */
  public static MemorySegment unpacked(MemorySegment bytes, ReadBudget budget) {
    if (of(bytes) != GZIP) {
      return bytes;
    }
    try (InputStream in = Gzip.unpacking(new SegmentStream(bytes))) {
      return MemorySegment.ofArray(budget.readAll(in));
    } catch (IOException e) {
      throw FormatErrors.of("gzip", e);
    }
  }
}
