package skytile.telescope;

import java.util.List;
import skytile.client.Upload;
import skytile.exposure.Chips;
import skytile.exposure.Column;
import skytile.exposure.Exposure;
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
    Upload upload = avro(exposure, columns).with("columns", Column.format(columns));
    return exposure.coverage().isEmpty() ? upload : upload.with("partialCoverage", true);
  }
}
