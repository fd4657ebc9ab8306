package skytile.save.register;

import skytile.exposure.ExposureRecord;
import skytile.save.ledger.AlertCounts;

/** What some of the register's rows add up to. */
public record RowTotals(long exposures, AlertCounts alerts) {
  static final RowTotals NONE = new RowTotals(0, AlertCounts.NONE);

  static RowTotals of(ExposureRecord row) {
    return new RowTotals(1, AlertCounts.NONE.plus(row));
  }

  RowTotals plus(RowTotals more) {
    return new RowTotals(
        exposures + more.exposures,
        new AlertCounts(
            alerts.published() + more.alerts.published(), alerts.late() + more.alerts.late()));
  }
}
