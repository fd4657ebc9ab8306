package skytile.save.ledger;

import java.util.Optional;

/**
 * The fork that a restore or a promotion leaves to the cluster's first leader. Its id is drawn only
 * then, since several machines restore by themselves, and a restored folder can be copied.
 *
 * @param reopens whether the operator lets new exposures take the lost ids at once
 * @param rereadAfter as in {@link SurveyTimeline}
 */
public record PlannedFork(SurveyTimeline.Cause cause, boolean reopens, Optional<Long> rereadAfter) {
  public PlannedFork(SurveyTimeline.Cause cause, boolean reopens) {
    this(cause, reopens, Optional.empty());
  }
}
