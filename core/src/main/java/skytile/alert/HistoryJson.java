package skytile.alert;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import skytile.exposure.Band;
import skytile.exposure.Column;
import skytile.exposure.DetectionLayout;

/** Detections as JSON. They are nearly all of a stream's text, and need no escaping. */
final class HistoryJson {
  private static final int USUAL_BYTES = 170;

  private record Time(double mjd, String text) {}

  /** Neighbours were seen at the same times. Threads may overwrite each other's entries. */
  private static final Time[] TIMES = new Time[1 << 14];

  private HistoryJson() {}

  /** The reader's next records, with commas between them. */
  static byte[] of(DetectionLayout layout, DetectionLayout.Reader record, int count) {
    StringBuilder json = new StringBuilder(count * USUAL_BYTES);
    for (int at = 0; at < count && record.next(); at++) {
      json.append(at == 0 ? "{\"detectionId\":\"" : ",{\"detectionId\":\"").append(record.id());
      json.append("\",\"mjd\":").append(time(record.mjd()));
      json.append(",\"band\":\"").append(Band.ofCode(record.bandCode()).letter());
      append(json.append("\",\"ra\":"), record.ra());
      append(json.append(",\"dec\":"), record.dec());
      append(json.append(",\"flux\":"), record.flux());
      append(json.append(",\"fluxErr\":"), record.fluxErr());
      json.append(",\"flags\":").append(Integer.toUnsignedLong(record.flags()));
      for (int index = 0; index < layout.size(); index++) {
        Column column = layout.column(index);
        json.append(",\"").append(column.name()).append("\":").append(value(column, record, index));
      }
      json.append('}');
    }
    return json.toString().getBytes(ISO_8859_1);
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

  private static String time(double mjd) {
    int place =
        (Double.hashCode(mjd) * 0x9e3779b9) >>> Integer.numberOfLeadingZeros(TIMES.length - 1);
    Time known = TIMES[place];
    if (known == null || Double.compare(known.mjd, mjd) != 0) {
      known = new Time(mjd, Double.isFinite(mjd) ? Double.toString(mjd) : "null");
      TIMES[place] = known;
    }
    return known.text;
  }

  private static void append(StringBuilder json, double value) {
    var _ = Double.isFinite(value) ? json.append(value) : json.append("null");
  }

  private static void append(StringBuilder json, float value) {
    var _ = Float.isFinite(value) ? json.append(value) : json.append("null");
  }
}
