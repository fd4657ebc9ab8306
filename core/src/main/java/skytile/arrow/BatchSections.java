package skytile.arrow;

import static skytile.arrow.DetectionBuffer.BAND;
import static skytile.arrow.DetectionBuffer.BAND_ENDS;
import static skytile.arrow.DetectionBuffer.DEC;
import static skytile.arrow.DetectionBuffer.FLAGS;
import static skytile.arrow.DetectionBuffer.FLUX;
import static skytile.arrow.DetectionBuffer.FLUX_ERR;
import static skytile.arrow.DetectionBuffer.FLUX_ERR_VALIDITY;
import static skytile.arrow.DetectionBuffer.FLUX_VALIDITY;
import static skytile.arrow.DetectionBuffer.ID;
import static skytile.arrow.DetectionBuffer.MJD;
import static skytile.arrow.DetectionBuffer.RA;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;
import org.apache.avro.Schema;
import skytile.alert.LongHistory;
import skytile.alert.MatchPages;
import skytile.alert.MatchedAlert;
import skytile.alert.MatchedAlert.Apart;
import skytile.alert.MatchedAlert.Match;
import skytile.alert.Section;
import skytile.exposure.DetectionLayout;

/**
 * A record batch that is too large to hold. It is what an {@link ArrowEncoder} that does not
 * compress would give, in sections. A schema that it is given has no matches: those become its last
 * column.
 */
public final class BatchSections {
  private final List<ArrowEncoder.Node> nodes = new ArrayList<>();
  private final LongArrayList lengths = new LongArrayList();
  private final List<Section> sections = new ArrayList<>();
  private final ByteArrayOutputStream rest = new ByteArrayOutputStream();
  private int detections;

  private BatchSections() {}

  /**
   * That of one alert with a long history.
   *
   * @param light the alert in Avro, without what is left out
   */
  public static List<Section> ofLong(
      Schema alert,
      byte[] light,
      DetectionLayout entries,
      LongHistory history,
      Optional<MatchPages> matches,
      Optional<Schema> rows) {
    BatchSections batch = new BatchSections();
    for (ArrowColumn column : columns(alert, light)) {
      if (column.field().name().equals("history")) {
        batch.addHistory(entries, history);
      } else if (column.field().name().equals("withdrawnIds") && history.withdrawn() > 0) {
        batch.addWithdrawn(history.withdrawn());
      } else {
        batch.add(column);
      }
    }
    matches.map(List::of).ifPresent(all -> batch.addMatches(all, rows));
    return batch.finish(1);
  }

  /** That of alerts with many matches. All its sections are {@link Section.Ready}. */
  public static List<Section> ofMatched(Schema alert, List<Apart> alerts, Optional<Schema> rows) {
    ByteArrayOutputStream bare = new ByteArrayOutputStream();
    alerts.forEach(it -> bare.writeBytes(it.alert()));
    BatchSections batch = new BatchSections();
    columns(alert, bare.toByteArray()).forEach(batch::add);
    batch.addMatches(alerts.stream().map(Apart::matches).toList(), rows);
    return batch.finish(alerts.size());
  }

  private static List<ArrowColumn> columns(Schema alert, byte[] alerts) {
    return ArrowColumn.of(new ArrowField(alert.getName(), alert), alerts, alerts.length).children();
  }

  private List<Section> finish(int rows) {
    cut();
    sections.addFirst(
        new Section.Bytes(
            ArrowEncoder.metadata(rows, nodes, lengths.toLongArray(), false, Map.of())));
    return sections;
  }

  private void cut() {
    sections.add(new Section.Bytes(rest.toByteArray()));
    rest.reset();
  }

  /** The column of some lists, which that of their items follows. */
  private void addLists(int... sizes) {
    beginColumn(sizes.length);
    ByteBuffer ends = ArrowEncoder.littleEndian((sizes.length + 1) * Integer.BYTES).putInt(0);
    for (int row = 0, end = 0; row < sizes.length; row++) {
      end += sizes[row];
      ends.putInt(end);
    }
    add(ends.flip());
  }

  /** Begins a column that has no nulls, and so an empty bitmap. */
  private void beginColumn(int rows) {
    addNode(rows, 0);
    lengths.add(0);
  }

  private void addWithdrawn(int count) {
    addLists(count);
    beginColumn(count);
    cut();
    sections.add(Section.Pages.ofWithdrawn(ID));
    endBuffer(ID.length(count));
  }

  private void addMatches(List<MatchPages> all, Optional<Schema> rows) {
    int[] sizes = all.stream().mapToInt(MatchPages::size).toArray();
    int count = Arrays.stream(sizes).sum();
    addLists(sizes);
    beginColumn(count);
    addNumbers(all, count, Integer.BYTES, (out, match) -> out.putInt(match.row()));
    addNames(all, count);
    addNumbers(all, count, Double.BYTES, (out, match) -> out.putDouble(match.separationArcsec()));
    if (rows.isPresent()) {
      ByteArrayOutputStream avro = new ByteArrayOutputStream();
      all.forEach(it -> avro.writeBytes(it.rows()));
      ArrowField field = new ArrowField(MatchedAlert.CATALOGS, rows.get());
      add(ArrowColumn.of(field, avro.toByteArray(), avro.size()));
    }
  }

  private void addNumbers(
      List<MatchPages> all, int count, int width, BiConsumer<ByteBuffer, Match> put) {
    MatchPages.Writer writer =
        (page, out) -> {
          ByteBuffer values = ArrowEncoder.littleEndian(width * page.matches().size());
          page.matches().forEach(match -> put.accept(values, match));
          out.write(bytesOf(values.flip()));
        };
    beginColumn(count);
    cut();
    all.forEach(matches -> sections.addAll(matches.sections(writer)));
    endBuffer((long) width * count);
  }

  private void addNames(List<MatchPages> all, int count) {
    BitSet named = new BitSet();
    named.set(0, count);
    int before = 0;
    for (MatchPages matches : all) {
      int first = before;
      matches.unnamed().forEach(place -> named.clear(first + place));
      before += matches.size();
    }
    int nulls = count - named.cardinality();
    addNode(count, nulls);
    add(
        ByteBuffer.wrap(
            Arrays.copyOf(named.toByteArray(), nulls == 0 ? 0 : Math.ceilDiv(count, Byte.SIZE))));
    rest.writeBytes(new byte[Integer.BYTES]);
    cut();
    int textBytes = 0;
    for (MatchPages matches : all) {
      sections.addAll(matches.sections(nameEnds(textBytes)));
      textBytes += matches.nameBytes();
    }
    endBuffer((count + 1L) * Integer.BYTES);
    cut();
    all.forEach(matches -> sections.addAll(matches.sections(BatchSections::writeNames)));
    endBuffer(textBytes);
  }

  private static MatchPages.Writer nameEnds(int bytesBefore) {
    return (page, out) -> {
      ByteBuffer ends = ArrowEncoder.littleEndian(Integer.BYTES * page.matches().size());
      int end = bytesBefore + page.namesBefore();
      for (Match match : page.matches()) {
        end += match.nameInUtf8().length;
        ends.putInt(end);
      }
      out.write(bytesOf(ends.flip()));
    };
  }

  private static void writeNames(MatchPages.Page page, OutputStream out) throws IOException {
    for (Match match : page.matches()) {
      out.write(match.nameInUtf8());
    }
  }

  private static byte[] bytesOf(ByteBuffer buffer) {
    byte[] bytes = new byte[buffer.remaining()];
    buffer.duplicate().get(bytes);
    return bytes;
  }

  private void add(ArrowColumn column) {
    addNode(column.rows(), column.nullCount());
    column.buffers().forEach(this::add);
    column.children().forEach(this::add);
  }

  private void addHistory(DetectionLayout entries, LongHistory history) {
    detections = history.detections();
    addLists(detections);
    addColumn();
    addColumn(ID);
    addColumn(MJD);
    addColumn(BAND_ENDS, BAND);
    addColumn(RA);
    addColumn(DEC);
    addColumn(history.unmeasuredFluxes(), FLUX_VALIDITY, FLUX);
    addColumn(history.unmeasuredErrors(), FLUX_ERR_VALIDITY, FLUX_ERR);
    addColumn(FLAGS);
    for (int index = 0; index < entries.size(); index++) {
      DetectionLayout one = entries.only(index);
      addColumn(
          history.unmeasuredColumns().get(index),
          new DeclaredBuffer(one, true),
          new DeclaredBuffer(one, false));
    }
  }

  private void addColumn(HistoryBuffer... buffers) {
    beginColumn(detections);
    List.of(buffers).forEach(this::add);
  }

  private void addColumn(int nulls, HistoryBuffer validity, HistoryBuffer values) {
    if (nulls == 0) {
      addColumn(values);
    } else {
      addNode(detections, nulls);
      add(validity);
      add(values);
    }
  }

  private void addNode(int rows, int nulls) {
    nodes.add(new ArrowEncoder.Node(rows, nulls));
  }

  private void add(ByteBuffer buffer) {
    rest.writeBytes(bytesOf(buffer));
    endBuffer(buffer.remaining());
  }

  private void add(HistoryBuffer buffer) {
    byte[] firstOffset = new byte[buffer == BAND_ENDS ? Integer.BYTES : 0];
    rest.writeBytes(firstOffset);
    cut();
    sections.add(Section.Pages.ofHistory(buffer.layout(), buffer));
    endBuffer(firstOffset.length + buffer.length(detections));
  }

  private void endBuffer(long length) {
    lengths.add(length);
    rest.writeBytes(new byte[(int) (ArrowEncoder.aligned(length) - length)]);
  }
}
