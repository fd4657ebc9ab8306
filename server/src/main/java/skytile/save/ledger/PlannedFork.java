package skytile.save.ledger;

/**
 * The fork that a restore or a promotion leaves to the cluster's first leader. Its id is drawn only
 * then, since several machines restore by themselves, and a restored folder can be copied.
 *
 * @param reopens whether the operator lets new exposures take the lost ids at once
 */
public record PlannedFork(SurveyTimeline.Cause cause, boolean reopens) {}
