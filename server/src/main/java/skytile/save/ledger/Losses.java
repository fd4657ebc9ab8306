package skytile.save.ledger;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import skytile.wire.Tag;

/**
 * The ledger's record of losses. A go-on shows only in the leader's term, and a cut has no time, so
 * the leader follows each with a {@link Command.NoteLoss}. Nothing is saved in between.
 */
final class Losses {
  /**
   * All of it.
   *
   * @param goOns the count of them that is noted. It is empty from the rise of the feature level
   *     until the first note
   * @param cutOff the last exposure that a cut has forgotten since the last note, or 0
   */
  @Tag("Losses")
  public record State(List<Loss> known, OptionalInt goOns, long cutOff) {}

  private final List<Loss> known = new ArrayList<>();
  private OptionalInt goOns = OptionalInt.empty();
  private long cutOff;

  State state() {
    return new State(known(), goOns, cutOff);
  }

  void restore(State state) {
    known.addAll(state.known());
    goOns = state.goOns();
    cutOff = state.cutOff();
  }

  List<Loss> known() {
    return List.copyOf(known);
  }

  /** Whether it holds every loss of a log that has had so many go-ons. */
  boolean areNoted(int goOnsOfLog) {
    return goOns.orElse(-1) >= goOnsOfLog && cutOff == 0;
  }

  void cut(long lastSaved) {
    cutOff = Math.max(cutOff, lastSaved);
  }

  void note(Command.NoteLoss note) {
    int before = goOns.orElse(note.goOnsAtStart());
    if (note.goOns() > before || cutOff > 0) {
      known.add(new Loss(note.mjd(), cutOff));
    }
    goOns = OptionalInt.of(Math.max(goOns.orElse(0), note.goOns()));
    cutOff = 0;
  }

  void lostThrough(long exposureId) {
    if (!known.isEmpty()) {
      known.add(known.removeLast().or(new Loss(0, exposureId)));
    }
  }
}
