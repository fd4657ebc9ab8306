package skytile.alert;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import org.apache.avro.io.BinaryData;
import skytile.exposure.Curve;
import skytile.exposure.Exposure;
import skytile.exposure.Withdrawals;

/**
 * Folds an object's detections, by rising id, into the history that recipe 3 reads: of each
 * exposure, the strongest detection that is not withdrawn. One instance serves object after object.
 */
final class Primaries {
  private final Withdrawals withdrawals;
  private final History history = new History();
  private final LongArrayList withdrawnIds = new LongArrayList();
  private int nWithdrawn;
  private long withdrawnBytes;
  private final byte[] varint = new byte[10];
  private long asOf;

  // Of the history's last row.
  private long exposureId;
  private boolean isFlagged;

  Primaries(Withdrawals withdrawals) {
    this.withdrawals = withdrawals;
  }

  /** Starts again, for an alert of this exposure. */
  void clear(long alertsExposure) {
    asOf = alertsExposure;
    exposureId = 0;
    history.size = 0;
    history.flagged = 0;
    withdrawnIds.clear();
    nWithdrawn = 0;
    withdrawnBytes = 0;
  }

  /** Takes a curve's first rows. Those of an exposure with a withdrawal must have their ids. */
  void add(Curve curve, int rows) {
    for (int row = 0, end; row < rows; row = end) {
      end = row + 1;
      if (isWithdrawn(curve, row)) {
        addWithdrawn(curve.id(row));
        continue;
      }
      if (curve.exposureId[row] == exposureId) {
        if (Exposure.strength(curve.flux[row], curve.fluxErr[row])
            <= history.strength(history.size - 1)) {
          continue;
        }
        history.size--;
        history.flagged -= isFlagged ? 1 : 0;
      }
      end = endOfPlain(curve.exposureId, end, rows);
      exposureId = curve.exposureId[end - 1];
      isFlagged = curve.isFlagged(end - 1);
      history.flagged +=
          curve.flaggedBefore[end - 1] - curve.flaggedBefore[row] + (isFlagged ? 1 : 0);
      history.append(curve, row, end);
    }
  }

  private void addWithdrawn(long id) {
    withdrawnBytes += BinaryData.encodeLong(id, varint, 0);
    if (nWithdrawn++ < LongHistory.MOST_SHORT) {
      withdrawnIds.add(id);
    }
  }

  /** The next row that follows its twin, or may be withdrawn. */
  private int endOfPlain(long[] exposures, int from, int rows) {
    int row = from;
    while (row < rows
        && exposures[row] != exposures[row - 1]
        && !withdrawals.mayTouch(exposures[row])) {
      row++;
    }
    return row;
  }

  private boolean isWithdrawn(Curve curve, int row) {
    return withdrawals.mayTouch(curve.exposureId[row]) && withdrawals.has(curve.id(row), asOf);
  }

  /** All that was taken, in order of time, with a new detection placed among it. */
  History byTime(double newMjd) {
    history.rankByTime(newMjd);
    return history;
  }

  int nWithdrawn() {
    return nWithdrawn;
  }

  /** The same history, with the size of its list of withdrawn ids. */
  LongHistory withWithdrawn(LongHistory size) {
    return size.withWithdrawn(nWithdrawn, withdrawnBytes);
  }

  /** Rising. Of a long history, only the first. */
  long[] withdrawnIds() {
    return withdrawnIds.toLongArray();
  }
}
