package skytile.cli;

import java.util.Optional;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Option;
import skytile.save.ledger.PlannedFork;
import skytile.save.ledger.SurveyTimeline;
import skytile.world.BadInput;

/** For the commands that found a survey anew on a copy of it. */
final class RereadOption {
  @Option(
      names = "--reread-after",
      paramLabel = "EXPOSURE",
      showDefaultValue = Visibility.NEVER,
      description =
          "If the survey has run from an older copy since this one was made: that copy's last"
              + " exposure. Kafka's consumers then get all later ones again, and skip none.")
  private Optional<Long> exposureId = Optional.empty();

  PlannedFork fork(SurveyTimeline.Cause cause, ReopenOption reopen) {
    BadInput.require(exposureId.orElse(0L) >= 0, "--reread-after must be an exposure's id, or 0");
    return new PlannedFork(cause, reopen.isGiven, exposureId);
  }
}
