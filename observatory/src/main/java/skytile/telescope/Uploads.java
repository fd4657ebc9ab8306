package skytile.telescope;

import skytile.client.Upload;
import skytile.exposure.Chips;
import skytile.exposure.Exposure;
import skytile.table.ExposureWriter;
import skytile.table.UploadFormat;

/** Exposures as a telescope would send them. */
public final class Uploads {
  private Uploads() {}

  public static Upload avro(Exposure exposure) {
    byte[] body = ExposureWriter.write(UploadFormat.AVRO, exposure);
    Upload rows =
        new Upload(exposure.id(), exposure.mjd(), exposure.band().letter(), Upload.AVRO, body);
    if (!exposure.missingChips().isEmpty()) {
      rows = rows.with("missingChips", Chips.format(exposure.missingChips()));
    }
    return exposure.coverage().isEmpty()
        ? rows
        : rows.withCoverage(ExposureWriter.write(exposure.coverage()));
  }

  /** One whose coverage has been checked, and may since have lost the chips that give no limits. */
  public static Upload checked(Exposure exposure) {
    return exposure.coverage().isEmpty()
        ? avro(exposure)
        : avro(exposure).with("partialCoverage", true);
  }
}
