package skytile.telescope;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import skytile.client.Upload;
import skytile.exposure.Chips;
import skytile.exposure.Column;
import skytile.exposure.Coverage;
import skytile.exposure.DetectionRows;
import skytile.exposure.Exposure;
import skytile.exposure.GivenCoverage;
import skytile.exposure.Ids;
import skytile.table.input.ExposureWriter;
import skytile.table.input.UploadFormat;

/** Exposures as a telescope would send them. */
public final class Uploads {
  private Uploads() {}

  public static Upload avro(Exposure exposure) {
    return avro(exposure, List.of());
  }

  /** The same where its extras are in these columns. */
  public static Upload avro(Exposure exposure, List<Column> columns) {
    byte[] body = ExposureWriter.write(UploadFormat.AVRO, exposure, columns, 0, exposure.size());
    Upload rows =
        new Upload(exposure.id(), exposure.mjd(), exposure.band().letter(), Upload.AVRO, body);
    if (!exposure.missingChips().isEmpty()) {
      rows = rows.with("missingChips", Chips.format(exposure.missingChips()));
    }
    return exposure.coverage().isEmpty()
        ? rows
        : rows.withCoverage(ExposureWriter.write(exposure.coverage()));
  }

  /**
   * One that was read under just these columns, and must not be saved under others, whose values it
   * would lack. Its coverage is checked, and may since have lost the chips that give no limits.
   */
  public static Upload checked(Exposure exposure, List<Column> columns) {
    return checked(exposure, columns, false);
  }

  /** The same, which may say that it came with a coverage even if no chip of that is left. */
  public static Upload checked(Exposure exposure, List<Column> columns, boolean hadCoverage) {
    Upload upload = avro(exposure, columns).with("columns", Column.format(columns));
    if (!exposure.coverage().isEmpty()) {
      return upload.with("partialCoverage", true);
    }
    return hadCoverage
        ? upload.withCoverage(ExposureWriter.write(Coverage.NONE)).with("partialCoverage", true)
        : upload;
  }

  /**
   * The same for only some chips. Their outlines may come in another request, so a chip that has
   * lost a row goes with a bad row in its place, and the cluster gives it no limits.
   */
  static Upload ofChips(
      Exposure exposure,
      List<Column> columns,
      BitSet chips,
      GivenCoverage given,
      boolean hadCoverage) {
    BitSet incomplete = Chips.setOf(given.incomplete());
    incomplete.and(chips);
    exposure.missingChips().forEach(incomplete::clear);
    if (incomplete.isEmpty()) {
      return checked(exposure, columns, hadCoverage).ofChips(Chips.format(chips));
    }
    DetectionRows bad = DetectionRows.blank(incomplete.cardinality());
    int[] ofBad = incomplete.stream().toArray();
    Arrays.setAll(bad.keys(), row -> Ids.key(ofBad[row], 0));
    Arrays.fill(bad.ra(), Double.NaN);
    // A row of no known chip is still of these chips, so other senders' keep their outlines.
    Coverage coverage =
        given
            .outlines()
            .without(
                it ->
                    incomplete.get(it)
                        || given.rejected().contains(it)
                        || exposure.missingChips().contains(it));
    Exposure marked =
        new Exposure(
            exposure.id(),
            exposure.mjd(),
            exposure.band(),
            DetectionRows.byKey(List.of(exposure.rows(), bad)),
            hadCoverage ? coverage : Coverage.NONE,
            exposure.missingChips());
    return checked(marked, columns, hadCoverage)
        .with("badRows", "skip")
        .ofChips(Chips.format(chips));
  }
}
