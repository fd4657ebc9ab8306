package skytile.table.input;

import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import skytile.exposure.Coverage;
import skytile.exposure.CoverageRows;
import skytile.exposure.Detection;
import skytile.exposure.Heading;
import skytile.exposure.RowBatch;
import skytile.sky.Position;
import skytile.table.Binding;
import skytile.table.ColumnNames;
import skytile.table.ExposureStamp;
import skytile.table.Field;
import skytile.table.FileFormat;
import skytile.table.KnownColumns;
import skytile.table.Mapping;
import skytile.table.ReadBudget;
import skytile.table.Row;
import skytile.table.Table;
import skytile.world.BadInput;

/** Reads rows as covered chips, and remembers where it was when one failed. For one thread. */
public final class CoverageReader {
  private final Binding binding;
  private String column = "";
  private int chip;

  public CoverageReader(Binding binding) {
    this.binding = binding;
  }

  /** Whether a table is of coverage, which may also give each chip's centre, but has no flux. */
  public static boolean isCoverage(Table table, Mapping mapping) {
    boolean hasDepth = ColumnNames.find(table.columns(), Field.LIMIT_FLUX) != Row.ABSENT;
    boolean hasCorner = ColumnNames.find(table.columns(), Field.RA1) != Row.ABSENT;
    return KnownColumns.hasPositions(table, mapping)
        ? hasDepth && hasCorner && !KnownColumns.hasFlux(table, mapping)
        : hasDepth || hasCorner;
  }

  /** The part of an upload, in any format. */
  static CoverageRows read(String part, MemorySegment bytes, Mapping mapping, ReadBudget budget) {
    List<Table> all = FileTables.open(FileFormat.unpacked(bytes, budget), Mapping.NONE, budget);
    CoverageRows rows = new CoverageRows();
    for (Table table :
        TableChoice.of(
            all,
            each -> isCoverage(each, Mapping.NONE),
            each -> KnownColumns.hasPositions(each, Mapping.NONE),
            "remove it")) {
      Binding binding = Binding.ofCoverage(table, mapping);
      CoverageReader reader = new CoverageReader(binding);
      table.scan(binding.newRow(), row -> reader.add(part, row, rows));
    }
    return rows;
  }

  private void add(String part, Row row, CoverageRows rows) {
    Coverage.Chip read;
    try {
      read = read(row);
    } catch (BadInput e) {
      rows.reject(chip, row.fault(part, column, String.valueOf(e.getMessage())));
      return;
    }
    rows.add(part, row.number(), row.line(), read);
  }

  /** The exposure that a file's row names, or {@link ExposureStamp#NO_ID}. */
  public long exposureId(Row row) {
    column = "";
    row.checkShape();
    column = binding.nameOf(Field.EXPOSURE_ID);
    return binding.has(Field.EXPOSURE_ID)
        ? binding.integer(row, Field.EXPOSURE_ID)
        : ExposureStamp.NO_ID;
  }

  /** The time that a file's row gives, or NaN. */
  public double mjd(Row row) {
    return binding.has(Field.MJD) ? Heading.checkMjd(real(row, Field.MJD)) : Double.NaN;
  }

  public Coverage.Chip read(Row row) {
    column = "";
    chip = RowBatch.NO_CHIP;
    row.checkShape();
    column = binding.nameOf(Field.CHIP);
    chip = Detection.checkChip(binding.integer(row, Field.CHIP));
    float limitFlux = Coverage.checkLimitFlux(real(row, Field.LIMIT_FLUX));
    List<Position> corners = new ArrayList<>();
    for (int at = 0; at < Field.CORNERS.size(); at += 2) {
      double ra = Detection.checkRa(real(row, Field.CORNERS.get(at)));
      corners.add(new Position(ra, Detection.checkDec(real(row, Field.CORNERS.get(at + 1)))));
    }
    column = "";
    Coverage.Chip read = new Coverage.Chip(chip, limitFlux, corners);
    try {
      read.outline();
    } catch (BadInput e) {
      throw new BadInput("chip " + chip + ": " + e.getMessage());
    }
    return read;
  }

  /** The depth alone, of a row that has been read. */
  public float depth(Row row) {
    return (float) real(row, Field.LIMIT_FLUX);
  }

  /** The column at which reading failed, or empty if the fault was the whole row's. */
  public String failedColumn() {
    return column;
  }

  /** The chip of the row at which reading failed, or {@link RowBatch#NO_CHIP}. */
  public int failedChip() {
    return chip;
  }

  private double real(Row row, Field field) {
    column = binding.nameOf(field);
    return binding.real(row, field);
  }
}
