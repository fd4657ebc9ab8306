package skytile.export;

import java.util.List;
import skytile.alert.ObjectColumn;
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
    cell =
        isHats
            ? layout.add(HatsCatalog.CELL, ObjectColumn.Type.LONG, false, false).value()
            : Bits.NONE;
    objectId = layout.add("objectId", ObjectColumn.Type.LONG, false, true);
    detectionId = layout.add("detectionId", ObjectColumn.Type.LONG, false, false);
    Bits id = detectionId.value();
    layout.addView(
        "exposureId",
        ObjectColumn.Type.LONG,
        id.part(SOURCE_BITS + CHIP_BITS, EXPOSURE_BITS),
        true);
    layout.addView("chip", ObjectColumn.Type.INT, id.part(SOURCE_BITS, CHIP_BITS), true);
    layout.addView("source", ObjectColumn.Type.INT, id.part(0, SOURCE_BITS), true);
    mjd = layout.add("mjd", ObjectColumn.Type.DOUBLE, false, true);
    band = layout.add("band", ObjectColumn.Type.BAND, false, true);
    ra = layout.add("ra", ObjectColumn.Type.DOUBLE, false, false);
    dec = layout.add("dec", ObjectColumn.Type.DOUBLE, false, false);
    flux = layout.add("flux", ObjectColumn.Type.FLOAT, true, false);
    fluxErr = layout.add("fluxErr", ObjectColumn.Type.FLOAT, true, false);
    flags = layout.reserve(ObjectColumn.Type.INT);
    layout.addView("flags", ObjectColumn.Type.LONG, flags, true);
    withdrawn = layout.add("withdrawn", ObjectColumn.Type.BOOLEAN, false, false);
    declared =
        columns.stream()
            .map(
                column -> {
                  ObjectColumn.Type type = ObjectColumn.Type.valueOf(column.type().name());
                  return layout.add(column.name(), type, true, !type.isReal());
                })
            .toArray(Field[]::new);
  }

  Layout layout() {
    return layout;
  }

  void write(LightCurves page, RowSink into) {
    var records = new DetectionCodec.Reader(page.bytes(), 0, page.bytes().length);
    int total = page.matches().size();
    for (int done = 0; done < total; ) {
      Rows rows = into.open();
      int count = Math.min(rows.room(), total - done);
      int first = rows.add(count);
      setObjects(page, done, rows, first);
      for (int row = first; row < first + count; row++) {
        records.next();
        set(rows, row, records);
      }
      if (page.anyExtras().isPresent()) {
        setDeclared(page.extras(), done, rows, first);
      }
      done += count;
    }
  }

  /** Like what follows, it fills the rows from the first on, with the page's from one on. */
  private void setObjects(LightCurves page, int from, Rows rows, int first) {
    long[] ids = rows.word(objectId.value());
    for (int row = first, object = 0; row < rows.size(); row++) {
      while (page.rowEnds()[object] <= from + row - first) {
        object++;
      }
      ids[row] = page.objectIds()[object];
    }
  }

  private void setDeclared(Extras extras, int from, Rows rows, int first) {
    for (int row = first; row < rows.size(); row++) {
      for (ExtraCells extra = extras.cells(from + row - first); extra.next(); ) {
        rows.set(row, declared[extra.number()], extra.bits());
      }
    }
  }

  private void set(Rows rows, int row, DetectionCodec.Reader at) {
    if (isHats) {
      rows.word(cell)[row] = Healpix.index(Healpix.MAX_ORDER, at.ra(), at.dec());
    }
    rows.word(detectionId.value())[row] = at.id();
    rows.word(mjd.value())[row] = Double.doubleToRawLongBits(at.mjd());
    rows.word(ra.value())[row] = Double.doubleToRawLongBits(at.ra());
    rows.word(dec.value())[row] = Double.doubleToRawLongBits(at.dec());
    rows.set(row, band, at.bandCode());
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
