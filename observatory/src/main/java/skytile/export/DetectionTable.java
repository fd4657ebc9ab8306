package skytile.export;

import java.util.List;
import skytile.alert.ObjectColumn.Type;
import skytile.export.Layout.Bits;
import skytile.export.Layout.Field;
import skytile.exposure.Column;
import skytile.exposure.DetectionCodec;
import skytile.exposure.ExtraCells;
import skytile.exposure.Extras;
import skytile.exposure.Ids;
import skytile.exposure.LightCurves;
import skytile.exposure.Withdrawals;
import skytile.sky.Healpix;

/** Turns light curves into the rows of {@code detections}. Safe on any thread. */
final class DetectionTable {
  private static final int SOURCE_BITS = Integer.bitCount(Ids.MAX_SOURCE);
  private static final int CHIP_BITS = Integer.bitCount(Ids.MAX_CHIP);
  private static final int EXPOSURE_BITS = Long.bitCount(Ids.MAX_EXPOSURE);

  private final Layout layout = new Layout("detection");
  private final Withdrawals withdrawals;
  private final long asOf;
  private final boolean isHats;
  private final Bits cell;
  private final Field objectId;
  private final Field detectionId;
  private final Field mjd;
  private final Field band;
  private final Field ra;
  private final Field dec;
  private final Field flux;
  private final Field fluxErr;
  private final Bits flags;
  private final Field withdrawn;
  private final Field[] declared;

  DetectionTable(List<Column> columns, Withdrawals withdrawals, long asOf, boolean isHats) {
    this.withdrawals = withdrawals;
    this.asOf = asOf;
    this.isHats = isHats;
    cell = isHats ? layout.add(HatsCatalog.CELL, Type.LONG, false, false).value() : Bits.NONE;
    objectId = layout.add("objectId", Type.LONG, false, true);
    detectionId = layout.add("detectionId", Type.LONG, false, false);
    Bits id = detectionId.value();
    layout.addView("exposureId", Type.LONG, id.part(SOURCE_BITS + CHIP_BITS, EXPOSURE_BITS), true);
    layout.addView("chip", Type.INT, id.part(SOURCE_BITS, CHIP_BITS), true);
    layout.addView("source", Type.INT, id.part(0, SOURCE_BITS), true);
    mjd = layout.add("mjd", Type.DOUBLE, false, true);
    band = layout.add("band", Type.BAND, false, true);
    ra = layout.add("ra", Type.DOUBLE, false, false);
    dec = layout.add("dec", Type.DOUBLE, false, false);
    flux = layout.add("flux", Type.FLOAT, true, false);
    fluxErr = layout.add("fluxErr", Type.FLOAT, true, false);
    flags = layout.reserve(Type.INT);
    layout.addView("flags", Type.LONG, flags, true);
    withdrawn = layout.add("withdrawn", Type.BOOLEAN, false, false);
    declared =
        columns.stream()
            .map(
                column -> {
                  Type type = Type.valueOf(column.type().name());
                  return layout.add(column.name(), type, true, !type.isReal());
                })
            .toArray(Field[]::new);
  }

  Layout layout() {
    return layout;
  }

  void write(LightCurves page, RowSink into) {
    Extras extras = page.extras();
    for (int object = 0, from = 0; object < page.objectIds().length; object++) {
      for (DetectionCodec.Reader at = page.reader(object); at.next(); from++) {
        Rows rows = into.open();
        int row = rows.add(1);
        rows.set(row, objectId, page.objectIds()[object]);
        fill(rows, row, at);
        if (!extras.isEmpty()) {
          for (ExtraCells extra = extras.cells(from); extra.next(); ) {
            rows.set(row, declared[extra.number()], extra.bits());
          }
        }
      }
    }
  }

  private void fill(Rows rows, int row, DetectionCodec.Reader at) {
    if (isHats) {
      rows.set(row, cell, Healpix.index(Healpix.MAX_ORDER, at.ra(), at.dec()));
    }
    rows.set(row, detectionId, at.id());
    rows.set(row, mjd, Double.doubleToRawLongBits(at.mjd()));
    rows.set(row, band, at.bandCode());
    rows.set(row, ra, Double.doubleToRawLongBits(at.ra()));
    rows.set(row, dec, Double.doubleToRawLongBits(at.dec()));
    if (!Float.isNaN(at.flux())) {
      rows.set(row, flux, Float.floatToRawIntBits(at.flux()));
    }
    if (!Float.isNaN(at.fluxErr())) {
      rows.set(row, fluxErr, Float.floatToRawIntBits(at.fluxErr()));
    }
    rows.set(row, flags, at.flags());
    if (!withdrawals.isEmpty() && withdrawals.has(at.id(), asOf)) {
      rows.set(row, withdrawn, 1);
    }
  }
}
