package skytile.bench;

import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import skytile.exposure.Band;
import skytile.exposure.Exposure;
import skytile.sky.Pointing;
import skytile.survey.SimulatedDetection;
import skytile.survey.SimulatedSurvey;
import skytile.survey.SurveyPlan;

/**
 * The simulated survey: a visit to each field every four days, then one night without a break. One
 * exposure in a hundred of that night is of the crowded field, so 1,200 hold some 50 million
 * detections. Fields are few, so that their histories come near the reference field's and yet fit
 * on one machine's disk.
 */
final class Night implements Workload {
  /** Of an ordinary exposure. */
  static final int DETECTIONS = 38_000;

  private static final int DAYS_BETWEEN_VISITS = 4;
  private static final int EXPOSURES_PER_DAY = 2880;
  private static final int CROWDED_EVERY = 100;

  private final SimulatedSurvey survey;
  private final int pastVisits;
  private final IntUnaryOperator fieldOfSlot;

  private Night(SimulatedSurvey survey, int pastVisits, IntUnaryOperator fieldOfSlot) {
    this.survey = survey;
    this.pastVisits = pastVisits;
    this.fieldOfSlot = fieldOfSlot;
  }

  Night(long seed, int detections, int fields, int pastVisits) {
    this(seed, detections, fields, pastVisits, slot -> slot % CROWDED_EVERY == CROWDED_EVERY / 2);
  }

  Night(long seed, int detections, int fields, int pastVisits, IntPredicate isCrowdedSlot) {
    SimulatedSurvey survey = survey(seed, detections, fields, 1);
    int crowded = IntStream.range(0, fields).filter(survey::isCrowded).findFirst().orElseThrow();
    this(
        survey,
        pastVisits,
        slot -> isCrowdedSlot.test(slot) ? crowded : (crowded + 1 + slot % (fields - 1)) % fields);
  }

  /** A night that visits its fields in turn, of which every tenth is crowded. */
  static Night inTurn(long seed, int detections, int fields, int pastVisits) {
    return new Night(
        survey(seed, detections, fields, Math.ceilDiv(fields, 10)),
        pastVisits,
        slot -> slot % fields);
  }

  /** The same with no crowded field. */
  static Night uncrowded(long seed, int detections, int fields, int pastVisits) {
    return new Night(survey(seed, detections, fields, 0), pastVisits, slot -> slot % fields);
  }

  private static SimulatedSurvey survey(long seed, int detections, int fields, int crowded) {
    return new SimulatedSurvey(new SurveyPlan(seed, detections, fields, crowded, 1, 1, false));
  }

  @Override
  public int pastExposures() {
    return pastVisits * survey.fieldCount();
  }

  @Override
  public double day(int index) {
    int night = Math.min(pastVisits, index / survey.fieldCount());
    int slot = index - night * survey.fieldCount();
    return night * DAYS_BETWEEN_VISITS + (double) slot / EXPOSURES_PER_DAY;
  }

  @Override
  public Exposure exposure(int index, long id, double mjd, Band band) {
    SimulatedSurvey.Observation seen = survey.observe(index + 1L, field(index), day(index));
    return SimulatedDetection.exposure(id, mjd, band, seen.truth())
        .with(seen.exposure().coverage());
  }

  @Override
  public Pointing pointing(int index) {
    return survey.pointing(field(index));
  }

  private int field(int index) {
    int slot = index - pastExposures();
    return slot < 0 ? index % survey.fieldCount() : fieldOfSlot.applyAsInt(slot);
  }

  @Override
  public String describe() {
    return "%s fields of the simulated survey, visited %s times over the %s days before"
        .formatted(survey.fieldCount(), pastVisits, pastVisits * DAYS_BETWEEN_VISITS);
  }
}
