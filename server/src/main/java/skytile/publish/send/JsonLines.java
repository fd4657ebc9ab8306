package skytile.publish.send;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.US_ASCII;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.apache.avro.Schema;
import skytile.alert.AlertJson;
import skytile.alert.AlertSchema;
import skytile.alert.MatchPages;
import skytile.alert.MatchedAlert;
import skytile.alert.Section;
import skytile.buffer.SlabRanges;
import skytile.exposure.DetectionLayout;
import skytile.publish.chunk.LongAlert;

/** One JSON object a line. */
public record JsonLines(
    AlertSchema schema, boolean hasProgress, boolean hasMatches, Optional<Schema> catalogRows)
    implements StreamFormat {
  public static final String MEDIA_TYPE = "application/x-ndjson";

  private static final Section.PageFormat IDS = JsonLines::idsOf;
  private static final String WITHDRAWN = "\"withdrawnIds\":[";
  private static final String HISTORY = "\"history\":[";

  /** A null is one byte in Avro, and its text is as long as its name. So wide blocks end sooner. */
  private static final int WIDE_COLUMNS = 16;

  private record Elements(DetectionLayout layout) implements Section.PageFormat {
    @Override
    public byte[] render(byte[] records, int firstRow) {
      return AlertJson.elements(layout, records, firstRow == 0);
    }
  }

  public JsonLines(AlertSchema schema, boolean hasProgress, boolean hasMatches) {
    this(schema, hasProgress, hasMatches, Optional.empty());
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

  /** The longest name, and a number. */
  @Override
  public int bytesACell() {
    return 96;
  }

  @Override
  public byte[] render(byte[] alerts) {
    return AlertJson.lines(schema, hasMatches, catalogRows, alerts, alerts.length);
  }

  /** Appends the text of the alerts in a range, which is too large to pass through the heap. */
  void render(byte[] alerts, int from, int to, HistoryTexts histories, SlabRanges out) {
    int expectedBytes = AlertJson.GROWTH * (to - from);
    AlertJson.writeLines(
        schema,
        hasMatches,
        catalogRows,
        alerts,
        from,
        to,
        out.copier(expectedBytes),
        (start, count) -> histories.write(schema.history(), alerts, start, count, out));
  }

  /** A light alert has no text of a user's, so the first match of a name is the field itself. */
  @Override
  public List<Section> sections(LongAlert alert, Optional<MatchPages> matches) {
    String open = new String(opened(alert.light()).bytes(), ISO_8859_1);
    List<Section> all = new ArrayList<>();
    int listStart = 0;
    if (alert.history().withdrawn() > 0) {
      listStart = open.indexOf(WITHDRAWN) + WITHDRAWN.length();
      all.add(text(open.substring(0, listStart)));
      all.add(Section.Pages.ofWithdrawn(IDS));
    }
    int historyStart = open.indexOf(HISTORY) + HISTORY.length();
    all.add(text(open.substring(listStart, historyStart)));
    all.add(Section.Pages.ofHistory(schema.history(), new Elements(schema.history())));
    all.add(text(open.substring(historyStart)));
    close(matches, all);
    return all;
  }

  @Override
  public List<Section> sections(AlertSchema same, List<MatchedAlert.Apart> alerts) {
    List<Section> all = new ArrayList<>();
    for (MatchedAlert.Apart each : alerts) {
      all.add(opened(each.alert()));
      close(Optional.of(each.matches()), all);
    }
    return all;
  }

  private Section.Ready opened(byte[] alert) {
    return new Section.Made(alert.length, out -> AlertJson.writeOpen(schema, alert, out));
  }

  private void close(Optional<MatchPages> matches, List<Section> line) {
    if (matches.isPresent()) {
      line.add(text(",\"matches\":["));
      line.addAll(matches.get().sections(AlertJson::writeMatches));
      line.add(text("]"));
      if (catalogRows.isPresent()) {
        byte[] rows = matches.get().rows();
        line.add(text(",\"" + MatchedAlert.CATALOGS + "\":"));
        line.add(
            new Section.Made(
                rows.length, out -> AlertJson.writeRows(catalogRows.get(), rows, out)));
      }
    }
    line.add(text("}\n"));
  }

  private static Section text(String text) {
    return new Section.Bytes(text.getBytes(ISO_8859_1));
  }

  private static byte[] idsOf(byte[] records, int firstRow) {
    StringBuilder ids = new StringBuilder();
    for (var record = DetectionLayout.CORE.reader(records); record.next(); ) {
      ids.append(firstRow == 0 && ids.isEmpty() ? "\"" : ",\"").append(record.id()).append('"');
    }
    return ids.toString().getBytes(US_ASCII);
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
