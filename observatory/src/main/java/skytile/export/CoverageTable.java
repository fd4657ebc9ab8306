package skytile.export;

import java.util.ArrayList;
import java.util.List;
import skytile.alert.ObjectColumn;
import skytile.export.Layout.Field;
import skytile.exposure.Coverage;
import skytile.exposure.ExposureRecord;
import skytile.exposure.Withdrawals;
import skytile.sky.Position;

/** Turns the register into the rows of {@code coverage}. */
final class CoverageTable {
  private final Layout layout = new Layout("chip");
  private final Field exposureId = layout.add("exposureId", ObjectColumn.Type.LONG, false, true);
  private final Field mjd = layout.add("mjd", ObjectColumn.Type.DOUBLE, false, true);
  private final Field band = layout.add("band", ObjectColumn.Type.BAND, false, true);
  private final Field number = layout.add("chip", ObjectColumn.Type.INT, false, true);
  private final Field limitFlux = layout.add("limitFlux", ObjectColumn.Type.FLOAT, false, false);
  private final List<Field> corners = new ArrayList<>();
  private final Field withdrawn;
  private final Withdrawals withdrawals;
  private final long asOf;

  CoverageTable(Withdrawals withdrawals, long asOf) {
    this.withdrawals = withdrawals;
    this.asOf = asOf;
    for (int corner = 1; corner <= Coverage.CORNERS; corner++) {
      corners.add(layout.add("ra" + corner, ObjectColumn.Type.DOUBLE, false, false));
      corners.add(layout.add("dec" + corner, ObjectColumn.Type.DOUBLE, false, false));
    }
    withdrawn = layout.add("withdrawn", ObjectColumn.Type.BOOLEAN, false, false);
  }

  Layout layout() {
    return layout;
  }

  void write(ExposureRecord exposure, Coverage coverage, RowSink into) {
    for (Coverage.Chip chip : coverage.chips()) {
      Rows rows = into.open();
      int row = rows.add(1);
      rows.set(row, exposureId, exposure.id());
      rows.set(row, mjd, Double.doubleToRawLongBits(exposure.mjd()));
      rows.set(row, band, exposure.band().code());
      rows.set(row, number, chip.chip());
      rows.set(row, limitFlux, Float.floatToRawIntBits(chip.limitFlux()));
      for (int corner = 0; corner < Coverage.CORNERS; corner++) {
        Position at = chip.corners().get(corner);
        rows.set(row, corners.get(2 * corner), Double.doubleToRawLongBits(at.raDeg()));
        rows.set(row, corners.get(2 * corner + 1), Double.doubleToRawLongBits(at.decDeg()));
      }
      rows.set(row, withdrawn, withdrawals.has(exposure.id(), chip.chip(), asOf) ? 1 : 0);
    }
  }
}
