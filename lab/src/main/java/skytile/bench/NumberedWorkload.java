package skytile.bench;

import java.util.List;
import skytile.client.Upload;
import skytile.exposure.Band;
import skytile.exposure.Coverage;
import skytile.exposure.Exposure;
import skytile.sky.Pointing;
import skytile.sky.Position;
import skytile.survey.ForVerifier;
import skytile.survey.SimulatedDetection;
import skytile.telescope.Uploads;
import skytile.verify.SentExposure;

/**
 * A workload as exposures with ids. Ballast comes first: fields near the poles, which the workload
 * never visits, and which only make the catalog larger.
 *
 * @param afterExposure the id before this workload's first
 */
record NumberedWorkload(
    long seed,
    long afterExposure,
    double firstMjd,
    int ballastFields,
    boolean hasCoverage,
    BenchColumns columns,
    Workload workload) {
  static final int BALLAST_OBJECTS = 400_000;
  static final int MAX_BALLAST_FIELDS = 480;
  private static final int BALLAST_PER_RING = 40;
  private static final List<Band> BANDS =
      List.of(Band.R, Band.G, Band.I, Band.R, Band.Z, Band.U, Band.Y);

  long firstOfWorkload() {
    return afterExposure + ballastFields + 1;
  }

  long lastOfPast() {
    return afterExposure + ballastFields + workload.pastExposures();
  }

  Exposure exposure(long id) {
    int index = (int) (id - firstOfWorkload());
    Band band = BANDS.get(Math.floorMod(index, BANDS.size()));
    if (index < 0) {
      return SimulatedDetection.exposure(id, firstMjd, band, ballast(-1 - index));
    }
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

  private List<SimulatedDetection> ballast(int field) {
    int ring = field / BALLAST_PER_RING;
    double dec = (ring % 2 == 0 ? 1 : -1) * (54 + 3.2 * (ring >> 1));
    Position centre = new Position(360.0 * (field % BALLAST_PER_RING) / BALLAST_PER_RING, dec);
    ReferenceField.Shape shape = new ReferenceField.Shape(BALLAST_OBJECTS, 0, 0, 1, true, 0);
    return new ReferenceField(seed + field + 1, centre, shape, true).detections(0);
  }
}
