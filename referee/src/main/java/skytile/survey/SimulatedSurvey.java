package skytile.survey;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import skytile.exposure.Band;
import skytile.exposure.Column;
import skytile.exposure.Exposure;
import skytile.exposure.Heading;
import skytile.sky.Pointing;
import skytile.sky.Position;
import skytile.table.input.ExposureWriter;
import skytile.table.input.UploadFormat;
import skytile.table.input.UploadReader;

/**
 * A simulated survey with known truth. Each exposure is a function of the plan and its id, the same
 * on every machine, so any one can be made alone and none needs keeping. Safe for many threads.
 */
public final class SimulatedSurvey {
  public static final double FIRST_MJD = 61_406.04;
  private static final double CADENCE_DAYS = 30.0 / 86_400;
  private static final double DITHER_ARCSEC = 300;
  private static final String BANDS = "rgirzgriuy";

  /** An exposure, and what each of its rows truly was. */
  public record Observation(Exposure exposure, List<SimulatedDetection> truth) {
    /** The exposure with extras in {@link PipelineColumns#ALL}. */
    public Exposure withColumns() {
      return exposure.with(PipelineColumns.of(exposure.id(), truth));
    }

    /** What a survey that has declared these columns keeps of an upload of that. */
    public Exposure asSavedUnder(List<Column> declared) {
      if (declared.isEmpty()) {
        return exposure;
      }
      byte[] table =
          ExposureWriter.write(
              UploadFormat.AVRO, withColumns(), PipelineColumns.ALL, 0, exposure.size());
      return UploadReader.read(
              new Heading(exposure.id(), exposure.mjd(), exposure.band()),
              List.of(UploadReader.Part.whole(UploadFormat.AVRO, ByteBuffer.wrap(table))),
              Optional.empty(),
              declared,
              Exposure.MAX_DETECTIONS)
          .whole()
          .with(exposure.coverage());
    }
  }

  private final SurveyPlan plan;
  private final List<Position> fields;

  public SimulatedSurvey(SurveyPlan plan) {
    this.plan = plan;
    this.fields = Fields.of(plan);
  }

  /** How many exposures it takes to visit each field once. */
  public int fieldCount() {
    return fields.size();
  }

  public boolean isCrowded(int field) {
    return Fields.isOnThePlane(fields.get(field));
  }

  /** The exposure with this id, from 1, at its time in the plan. */
  public Observation observe(long id) {
    long night = (id - 1) / plan.exposuresPerNight();
    long slot = (id - 1) % plan.exposuresPerNight();
    return observe(
        id, fieldOf(id), (double) night * plan.daysBetweenNights() + slot * CADENCE_DAYS);
  }

  public int fieldOf(long id) {
    return (int) ((id - 1) % fields.size());
  }

  /** Where the telescope is sent for a field, with room for its dither. */
  public Pointing pointing(int fieldIndex) {
    Position field = fields.get(fieldIndex);
    return new Pointing(
        field.raDeg(), field.decDeg(), Camera.RADIUS_DEG + 2 * DITHER_ARCSEC / 3600);
  }

  /** An exposure outside the plan's schedule, on a day counted from {@link #FIRST_MJD}. */
  public Observation observe(long id, int fieldIndex, double day) {
    Position field = fields.get(fieldIndex);
    long seed = Seeds.of(~plan.seed(), id);
    SplittableRandom night = new SplittableRandom(seed);
    Position centre =
        TangentPlane.at(field.raDeg(), field.decDeg())
            .direction(night.nextGaussian(0, DITHER_ARCSEC), night.nextGaussian(0, DITHER_ARCSEC))
            .position();
    TangentPlane pointing = TangentPlane.at(centre.raDeg(), centre.decDeg());
    SimulatedVisit observed = new SimulatedVisit(seed, pointing, day, night.nextDouble(0.85, 1.15));

    List<SimulatedDetection> truth =
        new ArrayList<>(
            Patch.around(plan.seed(), pointing.centre()).parallelStream()
                .<SimulatedDetection>mapMulti(
                    (patch, out) -> patch.expose(observed, plan.detections(), out))
                .toList());
    if (plan.awkward()) {
      AwkwardSources.expose(plan.seed(), field, observed, truth::add);
    }
    truth.sort(Comparator.comparingInt(SimulatedDetection::chip));
    int visit = (int) ((id - 1) / fields.size() % BANDS.length());
    Band band = Band.parse(BANDS.substring(visit, visit + 1));
    Exposure rows = SimulatedDetection.exposure(id, FIRST_MJD + day, band, truth);
    return new Observation(rows.with(observed.coverage()), truth);
  }
}
