package skytile.cli;

import java.util.Optional;
import picocli.CommandLine.Option;
import skytile.survey.SimulatedSurvey;
import skytile.survey.SurveyPlan;

/** The options that pick a simulated survey. */
final class SurveyOptions {
  @Option(names = "--seed", paramLabel = "N", description = "Picks the sky and the noise.")
  private long seed = 1;

  @Option(
      names = "--detections",
      paramLabel = "N",
      description = "In an exposure off the galactic plane. One on it has ten times as many.")
  private int detections = 40_000;

  @Option(names = "--fields", paramLabel = "N", description = "Fields, which are visited in turn.")
  private int fields = 5;

  @Option(names = "--crowded-fields", paramLabel = "N", description = "How many are on the plane.")
  private int crowdedFields = 1;

  @Option(
      names = "--per-night",
      paramLabel = "N",
      description = "Exposures a night, 30 s apart. By default, one of each field.")
  private Optional<Integer> perNight = Optional.empty();

  @Option(names = "--days-between-nights", paramLabel = "N", description = "The survey's cadence.")
  private int daysBetweenNights = 3;

  @Option(
      names = "--awkward",
      description = "Add five fields with stars on the poles, RA 0, and tiles' edges and corners.")
  private boolean awkward;

  SimulatedSurvey survey() {
    int nightly = perNight.orElse(fields + (awkward ? SurveyPlan.AWKWARD_FIELDS : 0));
    return new SimulatedSurvey(
        new SurveyPlan(
            seed, detections, fields, crowdedFields, nightly, daysBetweenNights, awkward));
  }
}
