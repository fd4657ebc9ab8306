package skytile.publish.send;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.Arrays;
import java.util.List;
import skytile.alert.AlertJson;
import skytile.alert.AlertSchema;
import skytile.publish.stream.LongAlert;

/** One JSON object a line. */
public record JsonLines(AlertSchema schema, boolean hasProgress, boolean hasMatches)
    implements StreamFormat {
  public static final String MEDIA_TYPE = "application/x-ndjson";

  static final int GROWTH = 4;
  private static final String HISTORY = "\"history\":[";
  private static final LongAlert.PageFormat ELEMENTS =
      (records, firstRow) -> AlertJson.elements(records, firstRow == 0);

  @Override
  public String mediaType() {
    return MEDIA_TYPE;
  }

  @Override
  public byte[] header(AlertSchema same) {
    return new byte[0];
  }

  @Override
  public byte[] block(int count, byte[] alerts, int length) {
    return AlertJson.lines(schema, hasMatches, alerts, length);
  }

  /** A user's text comes only after the history, so the first match is the field itself. */
  @Override
  public List<LongAlert.Section> sections(LongAlert alert) {
    byte[] light = alert.withoutHistory();
    byte[] line = block(1, light, light.length);
    int cut = new String(line, ISO_8859_1).indexOf(HISTORY) + HISTORY.length();
    return List.of(
        new LongAlert.Bytes(Arrays.copyOf(line, cut)),
        new LongAlert.Pages(ELEMENTS),
        new LongAlert.Bytes(Arrays.copyOfRange(line, cut, line.length)));
  }

  @Override
  public int growth() {
    return GROWTH;
  }

  /**
   * The ids are empty strings and not absent. A reader that guesses types, such as pandas, takes a
   * column of digits with holes in it for floats, and rounds them.
   */
  @Override
  public byte[] progress(ProgressMark mark, boolean isPadded) {
    return ("{\"completeThrough\":" + mark.completeThrough())
        .concat(",\"digest\":\"" + mark.digest() + "\",\"isLast\":" + mark.isLast())
        .concat(",\"alertId\":\"\",\"objectId\":\"\"}\n")
        .getBytes(US_ASCII);
  }
}
