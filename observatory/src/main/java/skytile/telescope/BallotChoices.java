package skytile.telescope;

import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongPredicate;
import skytile.table.ExposureStamp;
import skytile.telescope.Ballot.Leading;

/** Keeps a watcher's choice in each {@link Ballot} in step with what the leader holds. */
final class BallotChoices {
  private record Choice(Ballot ballot, Optional<ExposureStamp> winner) {}

  private final Map<Long, Leading> leading = new HashMap<>();
  private final Map<Long, Choice> choices = new HashMap<>();

  /** Of an exposure that was saved, those win that it was saved with. */
  Optional<ExposureStamp> choose(long id, Ballot all, Receipts receipts) {
    Ballot ballot =
        all.narrowedTo(
            (manifest, stamp) ->
                receipts
                    .of(id, stamp.mjd())
                    .filter(saved -> saved.isAtInSomeScale(stamp.mjd()))
                    .filter(saved -> !saved.missingChips().containsAll(manifest.chips()))
                    .isPresent());
    Optional<ExposureStamp> winner = ballot.winner(Optional.ofNullable(leading.get(id)));
    choices.put(id, new Choice(ballot, winner));
    return winner;
  }

  /** The chips of the largest group that was not chosen. */
  int withheld(long id) {
    Choice choice = choices.get(id);
    return choice == null ? 0 : choice.winner.map(choice.ballot::largestBeside).orElse(0);
  }

  /** Its files are read anew. */
  void forgetChoice(long id) {
    choices.remove(id);
  }

  /** Returns whether other chips should go than were chosen. */
  boolean isOverturnedBy(Leading now) {
    leading.put(now.stamp().id(), now);
    Choice choice = choices.get(now.stamp().id());
    return choice != null && !choice.winner.equals(choice.ballot.winner(Optional.of(now)));
  }

  void keepOnly(LongPredicate ids) {
    leading.keySet().removeIf(id -> !ids.test(id));
    choices.keySet().removeIf(id -> !ids.test(id));
  }
}
