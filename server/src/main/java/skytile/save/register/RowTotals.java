package skytile.save.register;

import skytile.exposure.ExposureRecord;
import skytile.save.ledger.AlertCounts;

/**
 * What some of the register's rows add up to.
 *
 * @param losses the most that any of them was saved after
 */
public record RowTotals(long exposures, AlertCounts alerts, int losses) {
  static final RowTotals NONE = new RowTotals(0, AlertCounts.NONE, 0);

  static RowTotals of(ExposureRecord row) {
    return new RowTotals(1, AlertCounts.NONE.plus(row), row.lossesBefore());
  }

  RowTotals plus(RowTotals more) {
    return new RowTotals(
        exposures + more.exposures,
        new AlertCounts(
            alerts.published() + more.alerts.published(), alerts.late() + more.alerts.late()),
        Math.max(losses, more.losses));
  }
}
