package skytile.telescope;

import java.io.IOException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import skytile.world.BadInput;

/** Tells the files of an arrival that was sent from those of a new one with the same name. */
record Leftovers(
    SentLog sent,
    SavedExposures register,
    Deliveries deliveries,
    IngestSettings settings,
    Connection connection) {
  /** A job that deletes files by their age leaves part of an arrival, of which nothing is new. */
  boolean isThinned(Arrival arrival) throws IOException, InterruptedException {
    if (!sent.knows(arrival.name())) {
      return false;
    }
    Parcel rest = arrival.without(sent.choiceFor(arrival).chips());
    Set<Path> changed = new HashSet<>(rest.except(FileNames::isCoverage).files());
    sent.unchangedSinceSent(arrival, rest.files()).forEach(changed::remove);
    if (!changed.isEmpty() && !arrival.isChips()) {
      return false;
    }
    try (Staged staged = deliveries.peek(arrival, rest)) {
      var saved = register.toNumber(staged.groups());
      SavedRows rows = new SavedRows(staged, connection);
      Numbering plan = Numbering.of(staged.groups(), saved, settings.withoutDoubts(), rows);
      ChipCensus census = new ChipCensus(staged, rest.files(), true);
      for (Numbering.Step step : plan.repeats()) {
        census.filesOfMarkedChips(step.group()).forEach(changed::remove);
        double savedMjd = Objects.requireNonNull(saved.get(step.id())).mjd();
        if (Math.abs(step.group().stamp.mjd() - savedMjd) > SpooledExposure.SAME_TIME_DAYS) {
          return false;
        }
      }
      return plan.fresh().isEmpty() && changed.isEmpty();
    } catch (Staged.NoRows _) {
      return changed.isEmpty();
    } catch (BadInput reportedAtItsTurn) {
      return false;
    }
  }

  /** Where a name is used again, a file that names no exposure may be the earlier one's. */
  static void checkNoneIn(Arrival arrival, Parcel parcel, Staged staged, SentLog sent)
      throws Hold, IOException {
    List<Path> old = sent.unchangedSinceSent(arrival, parcel.files());
    Set<Path> stamped = new HashSet<>();
    staged.groups().forEach(each -> stamped.addAll(staged.filesOf(each)));
    // A folder that was written early may have been renamed into this place.
    if (old.stream().noneMatch(stamped::contains) && !old.isEmpty()) {
      throw Hold.waiting(
          arrival,
          "%s has not changed since an earlier exposure of this name was sent. If it is of this one too, touch it"
              .formatted(old.getFirst()));
    }
  }
}
