package skytile.survey;

import skytile.world.BadInput;

/**
 * What a simulated survey is to be.
 *
 * @param detections in an exposure away from the galactic plane; one on it has about ten times that
 * @param fields visited in turn, over and over; neighbours overlap by a tenth
 * @param crowdedFields how many of the fields are on the galactic plane
 * @param awkward adds five fields with stars on the poles, RA 0, and tiles' edges and corners
 */
public record SurveyPlan(
    long seed,
    int detections,
    int fields,
    int crowdedFields,
    int exposuresPerNight,
    int daysBetweenNights,
    boolean awkward) {
  public static final int AWKWARD_FIELDS = AwkwardSources.FIELDS.size();

  public SurveyPlan {
    within("detections", detections, 0, 150_000);
    within("fields", fields, 1, 2000);
    within("crowded fields", crowdedFields, 0, Math.min(fields, 100));
    within("exposures a night", exposuresPerNight, 1, 2880);
    within("days between nights", daysBetweenNights, 1, 365);
  }

  private static void within(String name, int value, int least, int most) {
    if (value < least || value > most) {
      throw new BadInput("%s must be from %s to %s, not %s".formatted(name, least, most, value));
    }
  }
}
