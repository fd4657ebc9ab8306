package skytile.bench;

import java.util.List;
import skytile.client.Upload;
import skytile.exposure.Band;
import skytile.exposure.Coverage;
import skytile.exposure.Exposure;
import skytile.sky.Pointing;
import skytile.survey.ForVerifier;
import skytile.telescope.Uploads;
import skytile.verify.SentExposure;

/**
 * A workload as exposures with ids.
 *
 * @param afterExposure the id before this workload's first
 */
record NumberedWorkload(
    long seed,
    long afterExposure,
    double firstMjd,
    boolean hasCoverage,
    BenchColumns columns,
    Workload workload) {

  private static final List<Band> BANDS =
      List.of(Band.R, Band.G, Band.I, Band.R, Band.Z, Band.U, Band.Y);

  long firstOfWorkload() {
    return afterExposure + 1;
  }

  long lastOfPast() {
    return afterExposure + workload.pastExposures();
  }

  Exposure exposure(long id) {
    int index = (int) (id - firstOfWorkload());
    Band band = BANDS.get(Math.floorMod(index, BANDS.size()));

    Exposure exposure =
        columns.fill(workload.exposure(index, id, firstMjd + workload.day(index), band), seed);
    return hasCoverage ? exposure : exposure.with(Coverage.NONE);
  }

  boolean endsNight(long id) {
    return workload.endsNight((int) (id - firstOfWorkload()));
  }

  boolean isWarmUp(long id) {
    return workload.isWarmUp((int) (id - firstOfWorkload()));
  }

  Pointing pointing(long id) {
    return workload.pointing((int) (id - firstOfWorkload()));
  }

  Upload upload(long id) {
    return Uploads.avro(exposure(id), columns.all());
  }

  SentExposure sent(long id) {
    return ForVerifier.sent(exposure(id), columns.all());
  }
}
