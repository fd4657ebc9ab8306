package skytile.save.chips;

import java.util.List;
import java.util.Optional;
import skytile.cluster.Request;
import skytile.exposure.ChipRows;
import skytile.exposure.GivenCoverage;
import skytile.exposure.Heading;
import skytile.save.ledger.Admission;
import skytile.save.ledger.Terms;

/**
 * What a node that takes chips asks of the leader. It announces them before it reads their body,
 * hands them in, and then awaits their exposure with only their hashes in its memory.
 */
public final class ChipRequests {
  /**
   * What a sender says of its chips' exposure.
   *
   * @param chips those that its request names, or none if that is for the whole coverage
   */
  public record ChipHeading(
      Heading heading, long previous, boolean jump, Terms terms, List<Integer> chips) {}

  /**
   * The body of one request.
   *
   * @param covers the chips whose coverage it settles
   * @param partialCoverage whether the coverage may miss most of the detections
   */
  public record ChipBody(
      List<ChipRows> rows, GivenCoverage coverage, List<Integer> covers, boolean partialCoverage) {}

  /**
   * These chips are in transit, for the next second. The answer is the refusal of any rows for
   * them, if there is one. Out of turn, it comes after a short wait.
   */
  public record AnnounceChips(ChipHeading sent) implements Request<Optional<Admission>> {}

  public record HandInChips(ChipHeading sent, ChipBody body)
      implements Request.Saving<ChipOutcome> {}

  /** Answers within a few seconds, if only with {@link Pending}. */
  public record AwaitChips(ChipHeading sent, long ticket, ChipDigest digest)
      implements Request.Saving<ChipOutcome> {}

  /** Some chips of this exposure are on their way to their sender. */
  public record NoteComing(long exposureId) implements Request<Boolean> {}

  /** A whole upload was told that its {@code previous} is not saved. */
  public record NoteEarly(long exposureId, long previous) implements Request<Boolean> {}

  /** How things stand for the chips of one request. */
  public sealed interface ChipOutcome {}

  /** The leader has them, in the gathering with this ticket. */
  public record Pending(long ticket) implements ChipOutcome {}

  /** The answer that a whole upload would get, and the chips that a saved exposure lacks. */
  public record Settled(Admission admission, List<Integer> missingChips) implements ChipOutcome {
    static Settled conflict(String reason) {
      return new Settled(new Admission.Conflict(reason), List.of());
    }
  }

  /** The exposure as a whole is bad input. */
  public record Faulty(String reason, boolean isTooLarge) implements ChipOutcome {}

  /** The leader does not have them, or no longer. They may or may not be saved. */
  public record SendAgain(String reason) implements ChipOutcome {}

  private ChipRequests() {}
}
