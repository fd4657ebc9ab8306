package skytile.alert;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.io.OutputStream;
import java.util.Arrays;
import skytile.exposure.Band;
import skytile.exposure.Column;
import skytile.exposure.DetectionLayout;
import tools.jackson.core.io.NumberOutput;

/** Detections as JSON. They are nearly all of a stream's text, and need no escaping. */
public final class HistoryJson {
  /** Of a detection's own fields. */
  private static final int MOST_CORE_BYTES = 96 + 7 * 32;

  private static final int MOST_NUMBER_BYTES = 32;

  /** Text is handed on in pieces that stay in the processor's nearest cache. */
  private static final int PIECE_BYTES = 8 << 10;

  private static final byte[] ID = ascii("{\"detectionId\":\"");
  private static final byte[] DEC = ascii(",\"dec\":");
  private static final byte[] FLUX = ascii(",\"flux\":");
  private static final byte[] FLUX_ERR = ascii(",\"fluxErr\":");
  private static final byte[] FLAGS = ascii(",\"flags\":");
  private static final byte[] MJD = ascii("\",\"mjd\":");
  private static final byte[] NULL = ascii("null");
  private static final byte[][] BAND_AND_RA = new byte[Band.values().length][];

  static {
    Arrays.setAll(
        BAND_AND_RA, code -> ascii(",\"band\":\"" + Band.ofCode(code).letter() + "\",\"ra\":"));
  }

  private HistoryJson() {}

  /** No such record's text is longer. */
  static int mostBytes(DetectionLayout layout) {
    int bytes = MOST_CORE_BYTES;
    for (int index = 0; index < layout.size(); index++) {
      bytes += mostBytes(layout.column(index).name());
    }
    return bytes;
  }

  /** The same for a number of this name, with its comma, quotes and colon. */
  static int mostBytes(String name) {
    return name.length() + 4 + MOST_NUMBER_BYTES;
  }

  /** Writes so many records, with commas between them, and gives the offset after them. */
  public static int write(
      DetectionLayout layout, byte[] records, int from, int count, OutputStream out)
      throws IOException {
    DetectionLayout.Reader record = layout.reader(records, from, records.length);
    byte[][] names = new byte[layout.size()][];
    int mostBytes = mostBytes(layout);
    for (int index = 0; index < names.length; index++) {
      names[index] = ascii(",\"" + layout.column(index).name() + "\":");
    }
    byte[] text = new byte[(int) Math.min((long) count * mostBytes, PIECE_BYTES + mostBytes)];
    int at = 0;
    for (int row = 0; row < count && record.next(); row++) {
      if (text.length - at < mostBytes) {
        out.write(text, 0, at);
        at = 0;
      }
      if (row > 0) {
        text[at++] = ',';
      }
      at = putCore(record, text, at);
      for (int index = 0; index < names.length; index++) {
        at = put(names[index], text, at);
        at = put(ascii(value(layout.column(index), record, index)), text, at);
      }
      text[at++] = '}';
    }
    out.write(text, 0, at);
    return record.end();
  }

  /** A declared column's value. A long is a string, since many readers would round it. */
  static String value(Column column, DetectionLayout.Reader record, int index) {
    Column.Type type = column.type();
    if (!record.isMeasured(index) || Double.isInfinite(type.toDouble(record.bits(index)))) {
      return "null";
    }
    String text = type.toText(record.bits(index));
    return type == Column.Type.LONG ? '"' + text + '"' : text;
  }

  private static int putCore(DetectionLayout.Reader record, byte[] text, int from) {
    int at = NumberOutput.outputLong(record.id(), text, put(ID, text, from));
    at = put(record.mjd(), text, put(MJD, text, at));
    at = put(record.ra(), text, put(BAND_AND_RA[record.bandCode()], text, at));
    at = put(record.dec(), text, put(DEC, text, at));
    at = put(record.flux(), text, put(FLUX, text, at));
    at = put(record.fluxErr(), text, put(FLUX_ERR, text, at));
    return NumberOutput.outputLong(
        Integer.toUnsignedLong(record.flags()), text, put(FLAGS, text, at));
  }

  private static int put(byte[] bytes, byte[] text, int at) {
    System.arraycopy(bytes, 0, text, at, bytes.length);
    return at + bytes.length;
  }

  /** The library gives a few of the tiniest numbers one digit, where streams have Java's two. */
  private static int put(double value, byte[] text, int at) {
    if (Math.abs(value) < Double.MIN_NORMAL) {
      return put(ascii(Double.toString(value)), text, at);
    }
    return Double.isFinite(value)
        ? NumberOutput.outputDouble(value, text, at)
        : put(NULL, text, at);
  }

  private static int put(float value, byte[] text, int at) {
    if (Math.abs(value) < Float.MIN_NORMAL) {
      return put(ascii(Float.toString(value)), text, at);
    }
    return Float.isFinite(value) ? NumberOutput.outputFloat(value, text, at) : put(NULL, text, at);
  }

  private static byte[] ascii(String text) {
    return text.getBytes(US_ASCII);
  }
}
