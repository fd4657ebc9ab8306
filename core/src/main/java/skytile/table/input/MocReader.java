package skytile.table.input;

import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.Optional;
import skytile.sky.Healpix;
import skytile.table.Conversion;
import skytile.table.Declarations;
import skytile.table.Field;
import skytile.table.FileFormat;
import skytile.table.Mapping;
import skytile.table.ReadBudget;
import skytile.table.Row;
import skytile.table.Table;
import skytile.table.Table.Parameter;
import skytile.world.BadInput;

/** Reads a MOC from FITS: every table of the file, each with one column of integers. */
public final class MocReader {
  /** Takes the cells from {@code first} to {@code last}, inclusive. It may refuse them. */
  public interface Visitor {
    void cells(int order, long first, long last);
  }

  private final Table table;
  private final Visitor visitor;
  private long rangeStart;

  private MocReader(Table table, Visitor visitor) {
    this.table = table;
    this.visitor = visitor;
  }

  public static boolean isFits(byte[] file) {
    return FileFormat.of(MemorySegment.ofArray(file)) == FileFormat.FITS;
  }

  /** Reads within the bounds of a watchlist of so many rows. */
  public static void read(byte[] file, int maxRows, Visitor visitor) {
    ReadBudget budget = ReadBudget.ofPublicTable(maxRows);
    for (Table table : FileTables.open(MemorySegment.ofArray(file), Mapping.NONE, budget)) {
      MocReader reader = new MocReader(table, visitor);
      reader.checkIsOfTheSky();
      reader.readRows();
    }
  }

  private void checkIsOfTheSky() {
    if (table.columns().size() != 1 || !own("TFORM1").orElse("").matches("1?[IJK]")) {
      throw new BadInput(
          "a table of the FITS file is not a MOC, which has one column of integers. From a"
              + " probability map, first make the MOC of a credible region, as"
              + " ligo-skymap-contour-moc does");
    }
    if (Conversion.number(own("TZERO1").orElse("0")) != 0
        || Conversion.number(own("TSCAL1").orElse("1")) != 1) {
      throw new BadInput("the MOC's column is unsigned or scaled. Write it as signed integers");
    }
    // Before MOC 2.0, a MOC of time was numbered like one of the sky, and marked only in this way.
    boolean isOldTime = own("TIMESYS").orElse("").equals("JD");
    String axes = own("MOCDIM").or(() -> own("MOC")).orElse(isOldTime ? "TIME" : "SPACE");
    BadInput.require(
        axes.equals("SPACE"),
        "the MOC's MOCDIM is %s, not SPACE. Send its projection on the sky".formatted(axes));
    Conversion.checkFrame(
        new Declarations(
            Field.RA, table.columns().getFirst(), Declarations.tableWide(table.metadata()), null));
  }

  private void readRows() {
    Row cursor = new Row(table, 0);
    switch (own("ORDERING").orElse("")) {
      case "NUNIQ" -> table.scan(cursor, row -> addUniq(row.integer(0)));
      case "RANGE" -> {
        // Ranges count cells of the deepest order that fits the column: 5, 13 or 29.
        int width = 2 << "IJK".indexOf(own("TFORM1").orElseThrow().replace("1", ""));
        int order = Healpix.MAX_ORDER - 4 * (Long.BYTES - width);
        table.scan(cursor, row -> addBound(order, row));
        BadInput.require(cursor.number() % 2 == 0, "the MOC's last range has no end");
      }
      default -> throw new BadInput("the FITS table is not a MOC: ORDERING must be NUNIQ or RANGE");
    }
  }

  private void addBound(int order, Row row) {
    if (row.number() % 2 == 1) {
      rangeStart = row.integer(0);
    } else {
      visitor.cells(order, rangeStart, row.integer(0) - 1);
    }
  }

  /**
   * A NUNIQ number is 4^(order + 1) plus the cell. Some writers pad the column with a few zeros.
   */
  private void addUniq(long uniq) {
    if (uniq == 0) {
      return;
    }
    if (uniq < 4) {
      throw new BadInput(uniq + " is not a NUNIQ number, which is 4 or more");
    }
    int order = (Long.SIZE - 1 - Long.numberOfLeadingZeros(uniq)) / 2 - 1;
    long cell = uniq - (4L << (2 * order));
    visitor.cells(order, cell, cell);
  }

  private Optional<String> own(String key) {
    List<Parameter> keywords = table.metadata().own();
    return keywords.stream()
        .filter(each -> each.column().title().equals(key))
        .findFirst()
        .map(each -> Declarations.upper(each.value()));
  }
}
