package skytile.publish.send;

import java.io.IOException;
import java.io.OutputStream;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.function.Supplier;
import java.util.zip.CRC32C;
import org.apache.commons.io.function.Uncheck;
import skytile.alert.AlertJson;
import skytile.alert.HistoryJson;
import skytile.buffer.SlabRanges;
import skytile.exposure.DetectionCodec;
import skytile.exposure.DetectionLayout;

/**
 * Keeps long histories as JSON or compressed, in stretches from their start. An object's next alert
 * begins with the same ones, which are then sent from where they lie. Any thread may use it.
 */
final class HistoryTexts {
  /** Their usual text nearly fills a slab. */
  static final int STRETCH_ENTRIES = 176;

  /** A detection's id tells its object, and so the stretch. The checksum only makes sure. */
  record Stretch(Object form, DetectionLayout layout, long firstId, int bytes, long checksum) {
    /** Some bytes that begin with a record, in a form that they may be turned into. */
    static Stretch of(Object form, DetectionLayout layout, byte[] records, int from, int to) {
      CRC32C checksum = new CRC32C();
      checksum.update(records, from, to - from);
      long firstId = DetectionCodec.Reader.varint(records, from);
      return new Stretch(form, layout, firstId, to - from, checksum.getValue());
    }
  }

  private final long mostBytes;

  /** The longest unused first. */
  private final SequencedMap<Stretch, SlabRanges> texts = new LinkedHashMap<>();

  private long heldBytes;

  HistoryTexts(long mostBytes) {
    this.mostBytes = mostBytes;
  }

  /** Appends the text of so many records, and gives the offset after them. */
  int write(DetectionLayout layout, byte[] records, int from, int count, SlabRanges out)
      throws IOException {

    int start = from;
    int left = count;
    // Something is always left for the end, so a comma follows every stretch.
    for (var record = layout.reader(records, from, records.length);
        left > STRETCH_ENTRIES;
        left -= STRETCH_ENTRIES) {
      for (int entry = 0; entry < STRETCH_ENTRIES; entry++) {
        boolean _ = record.next();
      }
      int first = start;
      int end = record.end();
      append(
          Stretch.of(JsonLines.class, layout, records, first, end),
          () -> Uncheck.get(() -> render(layout, records, first, end)),
          out);
      start = end;
    }
    return HistoryJson.write(
        layout, records, start, left, out.copier(AlertJson.GROWTH * left * layout.maxBytes()));
  }

  private static SlabRanges render(DetectionLayout layout, byte[] records, int from, int to)
      throws IOException {
    SlabRanges text = new SlabRanges();
    OutputStream out = text.copier(AlertJson.GROWTH * (to - from));
    int _ = HistoryJson.write(layout, records, from, STRETCH_ENTRIES, out);
    out.write(',');
    return text;
  }

  synchronized boolean has(Stretch stretch) {
    return texts.containsKey(stretch);
  }

  /** Appends a stretch, which is made unless it has been kept. */
  void append(Stretch stretch, Supplier<SlabRanges> maker, SlabRanges out) {
    if (!share(stretch, out)) {
      SlabRanges text = maker.get();
      out.share(text);
      keep(stretch, text);
    }
  }

  private synchronized boolean share(Stretch stretch, SlabRanges out) {
    SlabRanges text = texts.get(stretch);
    if (text != null) {
      texts.putLast(stretch, text);
      out.share(text);
    }
    return text != null;
  }

  private synchronized void keep(Stretch stretch, SlabRanges text) {
    if (texts.putIfAbsent(stretch, text) != null) {
      text.release();
      return;
    }
    heldBytes += text.weight();
    trimTo(mostBytes);
  }

  /** Drops about so much, and says how much of that it did not have. */
  synchronized long giveUp(long bytes) {
    long lacking = Math.max(0, bytes - heldBytes);
    trimTo(Math.max(0, heldBytes - bytes));
    return lacking;
  }

  private void trimTo(long keptBytes) {
    while (heldBytes > keptBytes) {
      SlabRanges oldest = texts.pollFirstEntry().getValue();
      heldBytes -= oldest.weight();
      oldest.release();
    }
  }
}
