package skytile.table.fits;

import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import skytile.table.AstropyHeader;
import skytile.table.Declaration.Aspect;
import skytile.table.FileText;
import skytile.table.FormatErrors;
import skytile.table.ReadBudget;
import skytile.table.Row;
import skytile.table.SegmentStream;
import skytile.table.Table;
import skytile.world.BadInput;
import uk.ac.starlink.fits.AsciiTableStarTable;
import uk.ac.starlink.fits.BintableStarTable;
import uk.ac.starlink.fits.FitsHeader;
import uk.ac.starlink.fits.InputFactory;
import uk.ac.starlink.fits.ParsedCard;
import uk.ac.starlink.fits.WideFits;
import uk.ac.starlink.table.ByteStore;
import uk.ac.starlink.table.ColumnInfo;
import uk.ac.starlink.table.RowSequence;
import uk.ac.starlink.table.StarTable;

/**
 * A table extension, whose cells STIL decodes. STIL allocates whatever a header asks for, so it is
 * given only the cards of the layout, once their sizes are checked, and only wanted cells are read.
 */
final class FitsTable implements Table {
  private static final Pattern LAYOUT =
      Pattern.compile(
          "XTENSION|NAXIS[12]|TFIELDS|THEAP|XT_(ICOL|NCOL)"
              + "|(HIERARCH )?(XT )?T(TYPE|FORM|UNIT|UCD|NULL|SCAL|ZERO|BCOL)[0-9]+");
  private static final Pattern OF_COLUMNS =
      Pattern.compile(LAYOUT.pattern() + "|(TCTYP|TCUNI|RADE|EQUI|TRPOS)[0-9]+");

  /** A disk loses no less than a sector. */
  private static final int SECTOR_BYTES = 512;

  private static final Pattern FORM = Pattern.compile(" *([0-9]{0,9})([A-Z])([0-9]{0,9}).*");
  private static final long MIN_WIDTH_ALLOWED = 1 << 20;
  private static final Map<Class<?>, String> TYPES =
      Map.of(
          Byte.class, "int8", Short.class, "int16", Integer.class, "int32", Float.class, "float32");

  private final FitsHeader header;
  private final MemorySegment data;
  private final boolean isAscii;
  private final StarTable cells;
  private final List<Column> columns;
  private final Metadata metadata;

  FitsTable(
      FitsHeader header,
      AstropyHeader astropy,
      MemorySegment data,
      List<Parameter> primary,
      FileText text,
      ReadBudget budget)
      throws IOException {
    this.header = header;
    this.data = data;
    isAscii = "TABLE".equals(header.getValue("XTENSION"));
    List<Parameter> keywords = FitsFile.keywords(header);
    // STIL would take the last of two cards that disagree.
    keywords.stream()
        .filter(each -> OF_COLUMNS.matcher(each.column().title()).matches())
        .forEach(Parameter::value);
    FitsHeader layout = checkedLayout(header, data.byteSize(), budget);
    InputFactory input = InputFactory.createByteStoreFactory(new Store(data));
    cells =
        isAscii
            ? AsciiTableStarTable.createTable(layout, input)
            : BintableStarTable.createTable(layout, input, WideFits.DEFAULT);
    List<Column> plain = new ArrayList<>();
    for (int at = 0; at < cells.getColumnCount(); at++) {
      plain.add(column(cells.getColumnInfo(at), at + 1, budget));
    }
    columns = astropy.describe(plain);
    metadata =
        new Metadata(
            Stream.concat(keywords.stream(), astropy.parameters().stream()).toList(),
            Stream.concat(primary.stream(), lostEquinox(header).stream()).toList(),
            List.of(),
            text);
  }

  /** Of the table that Astropy makes of a SkyCoord, FITS gets the frame but not the equinox. */
  private static Optional<Parameter> lostEquinox(FitsHeader header) {
    return header.getValue("HIERARCH REPRESENTATION_TYPE") != null
            && "fk5".equals(header.getValue("FRAME"))
        ? Optional.of(Parameter.of("EQUINOX", "left out by Astropy"))
        : Optional.empty();
  }

  private static FitsHeader checkedLayout(FitsHeader header, long dataBytes, ReadBudget budget)
      throws IOException {
    ParsedCard<?>[] cards =
        Arrays.stream(header.getCards())
            .filter(card -> card.getKey() != null && LAYOUT.matcher(card.getKey()).matches())
            .toArray(ParsedCard<?>[]::new);
    long width = header.getRequiredLongValue("NAXIS1");
    long rows = header.getRequiredLongValue("NAXIS2");
    long declaredWidth = 0;
    for (ParsedCard<?> card : cards) {
      String key = card.getKey();
      if (key.contains("TFORM")) {
        Matcher form = FORM.matcher(String.valueOf(card.getValue()));
        BadInput.require(form.matches(), "the FITS table's " + key + " is not a format");
        declaredWidth +=
            Long.parseLong("0" + form.group(1)) / 8 + Long.parseLong("0" + form.group(3));
      } else if (key.contains("TZERO")) {
        BadInput.require(
            card.getValue() instanceof Number, "the FITS table's " + key + " is not a number");
      }
    }
    long columns =
        Math.max(
            header.getRequiredIntValue("TFIELDS"),
            Objects.requireNonNullElse(header.getIntValue("XT_NCOL"), 0));
    if (Math.min(width, rows) < 0
        || columns > cards.length
        || (rows > 0 && (width == 0 || rows > dataBytes / width))
        || Math.max(width, declaredWidth) > Math.max(dataBytes, MIN_WIDTH_ALLOWED)) {
      throw new BadInput("the FITS table is not of the size that its header gives");
    }
    budget.spend(declaredWidth);
    return new FitsHeader(cards);
  }

  private Column column(ColumnInfo info, int number, ReadBudget budget) {
    String axis = header.getStringValue("TCTYP" + number);
    boolean isTime = axis != null && !axis.matches("(RA|DEC|.LON|.LAT|..LN|..LT)(-.*)?|TIME");
    String form = String.valueOf(info.getAuxDatumValue(BintableStarTable.TFORM_INFO, String.class));
    // A cell of variable length asks for its own size, which only the user's own file may do.
    boolean isArray =
        info.isArray()
            || info.getElementSize() > Row.MAX_TEXT_BYTES
            || (budget.isLimited() && form.matches(" *[0-9]*[PQ].*"));
    return Column.titled(info.getName())
        .with(Aspect.UNIT, info.getUnitString())
        .with(Aspect.UNIT, header.getValue("TCUNI" + number))
        .with(Aspect.UCD, info.getUCD())
        .with(Aspect.TYPE, isAscii ? null : TYPES.get(info.getContentClass()))
        .with(Aspect.NULL, form.matches(" *1?[DE] *") ? header.getValue("TNULL" + number) : null)
        .with(Aspect.FRAME, header.getValue("RADE" + number))
        .with(Aspect.EQUINOX, header.getValue("EQUI" + number))
        .with(Aspect.TIME_SCALE, isTime ? axis : null)
        .with(Aspect.FITS_TIME, "TIME".equals(axis) ? axis : null)
        .with(Aspect.TIME_PLACE, header.getValue("TRPOS" + number))
        .with(
            Aspect.UNSUPPORTED,
            axis == null || isTime || axis.matches("(RA|DEC|TIME)-*")
                ? null
                : "coordinates on the axis " + axis)
        .with(Aspect.UNSUPPORTED, isArray ? "arrays" : null);
  }

  @Override
  public List<Column> columns() {
    return columns;
  }

  @Override
  public Metadata metadata() {
    return metadata;
  }

  @Override
  public List<Piece> pieces() {
    return List.of(this::scanRows);
  }

  private void scanRows(Row row, Consumer<Row> visitor) {
    int[] wanted = row.wantedColumns();
    FitsTextColumn[] texts = new FitsTextColumn[columns.size()];
    try (RowSequence rows = cells.getRowSequence()) {
      requireNoZeroedRows();
      for (long number = 0; rows.next(); number++) {
        for (int column : wanted) {
          Object cell = rows.getCell(column);
          if (isAscii) {
            if (number == 0) {
              texts[column] = FitsTextColumn.of(header, column + 1);
            }
            setFromText(row, row.slotOf(column), cell, texts[column], number);
          } else {
            set(row, row.slotOf(column), cell);
          }
        }
        visitor.accept(row.complete(null));
      }
    } catch (UncheckedIOException e) {
      throw e;
    } catch (IOException | RuntimeException e) {
      throw FormatErrors.of("FITS", e);
    }
  }

  /** Without sums, only this tells a page that was never written from sources at ra 0, dec 0. */
  private void requireNoZeroedRows() throws IOException {
    long width = header.getRequiredLongValue("NAXIS1");
    long end = width * header.getRequiredLongValue("NAXIS2");
    for (long at = 0; at < end; at += width) {
      long to = at;
      while (to < end && data.get(ValueLayout.JAVA_BYTE, to) == 0) {
        to++;
      }
      long rows = (to - at) / width;
      long from = at;
      while (rows > 0 && from > 0 && data.get(ValueLayout.JAVA_BYTE, from - 1) == 0) {
        from--;
      }
      // The rest of a table's last sector is padding. A MOC's one column may end in a few zeros.
      if ((rows > 0 && to - from >= SECTOR_BYTES)
          || (rows > 1 && to == end && columns.size() > 1)) {
        throw new BadInput(
            "the FITS file is damaged: its table holds only zeros in rows %s to %s"
                .formatted(at / width + 1, at / width + rows));
      }
      at += Math.max(0, rows - 1) * width;
    }
  }

  /** STIL may round a real twice, so a declared column takes it from the text. */
  private void setFromText(
      Row row, int slot, @Nullable Object cell, FitsTextColumn text, long number) {
    if (cell instanceof Number && !row.takesBlanksForZero() && text.isBlank(data, number)) {
      row.setEmpty(slot);
    } else if ((cell instanceof Double || cell instanceof Float)
        && row.feedsDeclared(slot)
        && !row.keepsAsText(slot)
        && text.isPlain()) {
      row.parse(slot, text.decimal(data, number));
      if (!row.isDeclared(slot)) {
        row.roundForField(slot, ((Number) cell).doubleValue());
      }
    } else {
      set(row, slot, cell == null ? text.unparsed(data, number) : cell);
    }
  }

  private static void set(Row row, int slot, @Nullable Object cell) {
    switch (cell) {
      case null -> row.setEmpty(slot);
      case Double value -> row.setReal(slot, value);
      case Float value -> row.setReal(slot, value);
      case Number value -> row.setInteger(slot, value.longValue());
      default -> row.parse(slot, cell.toString());
    }
  }

  /** Lets STIL read the data where they lie. */
  private record Store(MemorySegment data) implements ByteStore {
    private static final long BUFFER_BYTES = 1 << 30;

    @Override
    public ByteBuffer[] toByteBuffers() {
      long size = data.byteSize();
      return LongStream.iterate(0, at -> at == 0 || at < size, at -> at + BUFFER_BYTES)
          .mapToObj(at -> data.asSlice(at, Math.min(BUFFER_BYTES, size - at)).asByteBuffer())
          .toArray(ByteBuffer[]::new);
    }

    @Override
    public long getLength() {
      return data.byteSize();
    }

    @Override
    public void copy(OutputStream out) throws IOException {
      new SegmentStream(data).transferTo(out);
    }

    @Override
    public OutputStream getOutputStream() {
      throw new UnsupportedOperationException("the table is read-only");
    }

    @Override
    public void close() {
      // The bytes belong to the caller.
    }
  }
}
