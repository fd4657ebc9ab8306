package skytile.publish.send;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.US_ASCII;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import skytile.alert.AlertJson;
import skytile.alert.AlertSchema;
import skytile.buffer.SlabRanges;
import skytile.exposure.DetectionLayout;
import skytile.publish.stream.LongAlert;

/** One JSON object a line. */
public record JsonLines(AlertSchema schema, boolean hasProgress, boolean hasMatches)
    implements StreamFormat {
  public static final String MEDIA_TYPE = "application/x-ndjson";

  private static final String HISTORY = "\"history\":[";

  /** A null is one byte in Avro, and its text is as long as its name. So wide blocks end sooner. */
  private static final int WIDE_COLUMNS = 16;

  private record Elements(DetectionLayout layout) implements LongAlert.PageFormat {
    @Override
    public byte[] render(byte[] records, int firstRow) {
      return AlertJson.elements(layout, records, firstRow == 0);
    }
  }

  @Override
  public String mediaType() {
    return MEDIA_TYPE;
  }

  @Override
  public byte[] header(AlertSchema same) {
    return new byte[0];
  }

  @Override
  public int blockBytes() {
    return StreamFormat.super.blockBytes() / (1 + schema.columns().size() / WIDE_COLUMNS);
  }

  @Override
  public byte[] render(byte[] alerts) {
    return AlertJson.lines(schema, hasMatches, alerts, alerts.length);
  }

  /** Appends the text of the alerts in a range, which is too large to pass through the heap. */
  void render(byte[] alerts, int from, int to, HistoryTexts histories, SlabRanges out) {
    int expectedBytes = AlertJson.GROWTH * (alerts.length - from);
    AlertJson.writeLines(
        schema,
        hasMatches,
        alerts,
        from,
        to,
        out.copier(expectedBytes),
        (start, count) -> histories.write(schema.history(), alerts, start, count, out));
  }

  /** A user's text comes only after the history, so the first match is the field itself. */
  @Override
  public List<LongAlert.Section> sections(LongAlert alert) {
    byte[] light = alert.withoutHistory();
    byte[] line = render(light);
    int cut = new String(line, ISO_8859_1).indexOf(HISTORY) + HISTORY.length();
    return List.of(
        new LongAlert.Bytes(Arrays.copyOf(line, cut)),
        new LongAlert.Pages(schema.history(), new Elements(schema.history())),
        new LongAlert.Bytes(Arrays.copyOfRange(line, cut, line.length)));
  }

  @Override
  public List<ByteBuffer> progress(ProgressMark mark, boolean isPadded) {
    return List.of(
        ByteBuffer.wrap(
            ("{\"completeThrough\":" + mark.completeThrough())
                .concat(",\"digest\":\"" + mark.digest() + "\",\"isLast\":" + mark.isLast())
                .concat(",\"alertId\":\"\",\"objectId\":\"\"}\n")
                .getBytes(US_ASCII)));
  }
}
