package skytile.save.ledger;

import java.util.List;
import java.util.Optional;
import skytile.exposure.Column;
import skytile.wire.Tag;

/**
 * Something that a survey's subscribers should hear of, and that is no alert.
 *
 * @param timeline the one in which it happened
 * @param number its place in that timeline, from 1. The fork that began the timeline is 0
 * @param afterExposure the last exposure that was saved before it, or 0
 */
public record Notice(long timeline, long number, long afterExposure, Subject subject) {
  /** What a notice costs beside its texts. */
  private static final int OVERHEAD_CHARS = 96;

  /** What happened. */
  @Tag("NoticeSubject")
  public sealed interface Subject {}

  /** An exposure was withdrawn: these chips, or all if there are none. */
  @Tag("WithdrawalNotice")
  public record Withdrawn(long exposureId, List<Integer> chips, String reason) implements Subject {}

  @Tag("ColumnNotice")
  public record ColumnAdded(Column column) implements Subject {}

  /** As in {@link LoggedDeclaration}. */
  @Tag("DeclarationNotice")
  public record Declared(String kind, String name, Optional<String> document) implements Subject {}

  /** It is never stored, since the {@link Timelines} have it. */
  @Tag("ForkNotice")
  public record Forked(SurveyTimeline begun) implements Subject {}

  int chars() {
    return OVERHEAD_CHARS
        + switch (subject) {
          case Withdrawn it -> it.reason.length() + 3 * it.chips.size();
          case Declared it -> it.document.orElse("").length();
          case ColumnAdded _, Forked _ -> 0;
        };
  }
}
