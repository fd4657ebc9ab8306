package skytile.filter;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Optional;
import org.apache.avro.Schema;
import org.apache.avro.SchemaBuilder;
import org.apache.avro.io.BinaryEncoder;
import org.apache.avro.io.EncoderFactory;
import skytile.alert.MatchPages;
import skytile.alert.MatchedAlert;
import skytile.alert.MatchedAlert.Match;
import skytile.catalog.CatalogLabel;
import skytile.catalog.CatalogSearch;
import skytile.exposure.Column;
import skytile.sky.Vector;
import skytile.world.BadInput;
import skytile.world.WeakValues;

/**
 * What {@code matches=true} puts beside each alert that a filter passes: the cones of its watchlist
 * that hold the detection, and the row of each catalogue that it names. Safe on any thread.
 */
public final class Matching {
  /** Its field and union, its part of a header with the longest name, and an encoder's. */
  private static final long SCHEMA_BYTES_A_COLUMN = 1280;

  /** A catalogue's record, and its row and separation. */
  private static final int OTHER_FIELDS = 4;

  private static final WeakValues<List<CatalogLabel>, Schema> SCHEMAS = new WeakValues<>();

  private final Optional<Watchlist> watchlist;
  private final List<Near> calls;

  /** Throws {@link BadInput} if the filter has nothing to tell, or no one row of a catalogue. */
  public Matching(Optional<Filter> filter) {
    watchlist = filter.flatMap(Filter::toMatch);
    calls = filter.stream().flatMap(it -> it.calls().stream()).toList();

    BadInput.require(
        watchlist.isPresent() || !calls.isEmpty(),
        "matches=true tells which cones of a watchlist hold an alert, or which row near() found,"
            + " and there is no watchlist and no near()");
    BadInput.require(
        calls.stream().map(Near::catalog).distinct().count() == calls.size(),
        "matches=true gives one row of each catalog, so it needs exactly one near() of each");
  }

  /**
   * Of the record that has each catalogue's row, or null, under its name. Equal ones are shared.
   */
  public Optional<Schema> rowsSchema() {
    return calls.isEmpty()
        ? Optional.empty()
        : Optional.of(SCHEMAS.get(catalogs(), this::newRowsSchema));
  }

  /**
   * The filter, charged also for that schema and for what a format makes of it. Streams that tell
   * of the same catalogues in an equal format pay for one copy.
   */
  public Filter charged(Filter filter, Object format) {
    return calls.isEmpty()
        ? filter
        : new Filter.Both(filter, List.of(catalogs(), format), SCHEMA_BYTES_A_COLUMN * cells());
  }

  /** About how many values an alert's rows of catalogues have, if null ones count in full. */
  public int cells() {
    return catalogs().stream().mapToInt(it -> OTHER_FIELDS + it.columns().size()).sum();
  }

  private List<CatalogLabel> catalogs() {
    return calls.stream().map(Near::catalog).toList();
  }

  private Schema newRowsSchema() {
    var all = SchemaBuilder.record("skytile.Catalogs").fields();
    for (Near call : calls) {
      CatalogLabel catalog = call.catalog();
      var row =
          SchemaBuilder.record("skytile.catalog." + catalog.name() + "_row")
              .fields()
              .requiredInt(CatalogLabel.ROW)
              .requiredDouble(CatalogLabel.SEPARATION);
      catalog
          .columns()
          .forEach(it -> row.name(it.name()).type().optional().type(it.type().label()));
      all.name(catalog.name()).type().optional().type(row.endRecord());
    }
    return all.endRecord();
  }

  /** About the most that one alert's matches take. */
  public long memoryBytes() {
    return watchlist.map(Filter::memoryBytes).orElse(0L)
        + calls.stream().mapToLong(it -> 1024L * it.catalog().columns().size()).sum();
  }

  public List<Match> cones(Vector direction) {
    return watchlist.map(it -> it.matches(direction)).orElse(List.of());
  }

  /**
   * The record of {@link #rowsSchema} in Avro, which follows the cones in a {@link MatchedAlert}.
   */
  public byte[] rows(Vector direction) {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    BinaryEncoder out = EncoderFactory.get().directBinaryEncoder(bytes, null);
    try {
      for (Near call : calls) {
        write(call, direction, out);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bytes.toByteArray();
  }

  /** Both, for an alert that is sent in sections. */
  public MatchPages pages(Vector direction) {
    return new MatchPages(() -> cones(direction), rows(direction));
  }

  private static void write(Near call, Vector direction, BinaryEncoder out) throws IOException {
    CatalogSearch search = call.newSearch();
    long place = search.nearest(direction);
    boolean isNear = call.holds(search.separationArcsec());
    out.writeIndex(isNear ? 1 : 0);
    if (!isNear) {
      return;
    }
    out.writeInt(search.row(place));
    out.writeDouble(search.separationArcsec());
    List<Column> columns = call.catalog().columns();
    for (int at = 0; at < columns.size(); at++) {
      long bits = search.bits(place, at);
      boolean isWhole = columns.get(at).type() == Column.Type.LONG;
      if (isWhole ? bits == Long.MIN_VALUE : Double.isNaN(Double.longBitsToDouble(bits))) {
        out.writeIndex(0);
      } else if (isWhole) {
        out.writeIndex(1);
        out.writeLong(bits);
      } else {
        out.writeIndex(1);
        out.writeDouble(Double.longBitsToDouble(bits));
      }
    }
  }
}
