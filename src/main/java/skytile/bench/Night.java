package skytile.bench;

import java.util.List;
import skytile.survey.Plan;
import skytile.survey.Sighting;
import skytile.survey.Survey;

/**
 * The simulated survey: a visit to each field every four days, then one night without a break. One
 * field in a hundred is crowded, so 1,200 exposures hold some 50 million detections.
 */
final class Night implements Workload {
  private static final int DAYS_BETWEEN_VISITS = 4;
  private static final int EXPOSURES_PER_DAY = 2880;

  private final Survey survey;
  private final int pastVisits;

  Night(long seed, int detections, int fields, int pastVisits) {
    this.survey =
        new Survey(new Plan(seed, detections, fields, Math.ceilDiv(fields, 100), 1, 1, false));
    this.pastVisits = pastVisits;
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
  public List<Sighting> detections(int index) {
    return survey.observe(index + 1L, day(index)).truth();
  }

  @Override
  public String describe() {
    return "%d fields of the simulated survey, visited %d times over the %d days before"
        .formatted(survey.fieldCount(), pastVisits, pastVisits * DAYS_BETWEEN_VISITS);
  }
}
