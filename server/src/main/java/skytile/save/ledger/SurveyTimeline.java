package skytile.save.ledger;

import java.util.HexFormat;
import java.util.Optional;

/**
 * A stretch of a survey's life in which it loses nothing. Its history only grows, so within one
 * timeline an id always names the same bytes.
 *
 * @param id random, so that no other stretch has it, even after another restore of the same backup
 * @param forkedAfter the last exposure that it has from the timeline before it, or 0
 * @param forkedMillis when it began, by the leader's clock. It rises from each timeline to the next
 * @param drawsOffsets whether its Kafka offsets are drawn from its id. Those of release 5.0 follow
 *     from that time alone
 * @param lastDeclaration the number of the last that it has from the timeline before it. Release
 *     5.0 did not note that
 */
public record SurveyTimeline(
    long id,
    Cause cause,
    long forkedAfter,
    long forkedMillis,
    boolean drawsOffsets,
    Optional<Long> lastDeclaration) {
  /** Why a timeline began. */
  public enum Cause {
    /** The survey did. */
    FOUNDING,
    RESTORE,
    PROMOTION,
    GO_ON,
    /** A lone voter's machine booted, and nothing shows that its folder is not an old copy. */
    REBOOT,
    /** Release 4 recorded a loss, but not where. Its rows tell which of them are in doubt. */
    EARLIER_LOSS,
    /** A survey of release 4 went on under release 5, and got an id of its own. */
    UPGRADE,
    /** A mirror got one of its exposures before any news of it. */
    UNHEARD
  }

  /** The first timeline of every survey that release 4 or an earlier one founded. */
  static final SurveyTimeline EARLIER = new SurveyTimeline(0, Cause.FOUNDING, 0, 0);

  public SurveyTimeline(long id, Cause cause, long forkedAfter, long forkedMillis) {
    this(id, cause, forkedAfter, forkedMillis, false);
  }

  public SurveyTimeline(
      long id, Cause cause, long forkedAfter, long forkedMillis, boolean drawsOffsets) {
    this(id, cause, forkedAfter, forkedMillis, drawsOffsets, Optional.empty());
  }

  /** With what a timeline has from release 5.1 on. */
  SurveyTimeline with(boolean offsets, Optional<Long> declaration) {
    return new SurveyTimeline(id, cause, forkedAfter, forkedMillis, offsets, declaration);
  }

  /** As users see an id. */
  public static String text(long id) {
    return HexFormat.of().toHexDigits(id);
  }

  /**
   * Whether a reader from before this fork may have got other alerts past it.
   *
   * @param namesTimeline false for a reader that does not say where it has read. Nearly every
   *     reboot and upgrade loses nothing, so they are not held against such a reader
   */
  boolean mayHaveReplaced(boolean namesTimeline) {
    return switch (cause) {
      case RESTORE, PROMOTION, GO_ON, UNHEARD -> true;
      case REBOOT, UPGRADE -> namesTimeline;
      case FOUNDING, EARLIER_LOSS -> false;
    };
  }
}
