package skytile.save.ledger;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import skytile.exposure.ExposureRecord;
import skytile.exposure.UploadReceipt;
import skytile.wire.Tag;

/**
 * Release 4's record of losses. It changes only until the log's first timeline begins: in a replay
 * of old entries, and while a member runs release 4.1. Whether such an entry took effect depends on
 * it, so its rules can never change. From release 5.1 on it also keeps the rows of later cuts.
 */
final class EarlierLosses {
  /**
   * All of it.
   *
   * @param goOns the count of them that is noted. It is empty from the rise of the feature level
   *     until the first note
   * @param cutOff the last exposure that a cut has forgotten since the last note, or 0
   * @param cutRows what cuts have forgotten, from the last saved id on. This and the next are kept
   *     from feature level 3 on
   * @param isFresh whether nothing has been saved since the last loss
   */
  @Tag("Losses")
  public record State(
      List<EarlierLoss> known,
      OptionalInt goOns,
      long cutOff,
      List<ExposureRecord> cutRows,
      boolean isFresh) {}

  private final BooleanSupplier hasRecovery;
  private final NavigableMap<Long, ExposureRecord> cutRows = new TreeMap<>();
  private final List<EarlierLoss> known = new ArrayList<>();
  private OptionalInt goOns = OptionalInt.empty();
  private long cutOff;
  private boolean isFresh;

  EarlierLosses(BooleanSupplier hasRecovery) {
    this.hasRecovery = hasRecovery;
  }

  State state() {
    return new State(known(), goOns, cutOff, List.copyOf(cutRows.values()), isFresh);
  }

  void restore(State state) {
    known.addAll(state.known());
    goOns = state.goOns();
    cutOff = state.cutOff();
    state.cutRows().forEach(row -> cutRows.put(row.id(), row));
    isFresh = state.isFresh();
  }

  List<EarlierLoss> known() {
    return List.copyOf(known);
  }

  /** Whether it holds every loss of a log that has had so many go-ons. */
  boolean areNoted(int goOnsOfLog) {
    return goOns.orElse(-1) >= goOnsOfLog && cutOff == 0;
  }

  /** The highest id that is known to be lost, or 0. */
  long lastLostId() {
    return known.stream().mapToLong(EarlierLoss::lastLostId).max().orElse(0);
  }

  /** The row that had this id until a cut. */
  Optional<ExposureRecord> cutRow(long exposureId) {
    return Optional.ofNullable(cutRows.get(exposureId));
  }

  /** The same, if it had this receipt's alerts. */
  Optional<ExposureRecord> cutRow(UploadReceipt receipt) {
    return cutRow(receipt.exposureId())
        .filter(row -> UploadReceipt.of(row).filter(receipt::agreesWith).isPresent());
  }

  /**
   * Whether a history that ends with this row may still be the one that the last loss cut short,
   * since it has only been given back what it had.
   */
  boolean mayBeRetraced(Optional<ExposureRecord> last) {
    return last.map(ExposureRecord::lossesBefore).orElse(0) < known.size()
        || last.flatMap(UploadReceipt::of).flatMap(this::cutRow).isPresent();
  }

  void cut(long lastSaved, List<ExposureRecord> rows) {
    cutOff = Math.max(cutOff, lastSaved);
    if (hasRecovery.getAsBoolean()) {
      keep(rows);
    }
  }

  void keep(List<ExposureRecord> cut) {
    cut.forEach(row -> cutRows.put(row.id(), row));
  }

  void saved(long exposureId) {
    cutRows.headMap(exposureId).clear();
    isFresh = false;
  }

  void note(Command.NoteLoss note) {
    int before = goOns.orElse(note.goOnsAtStart());
    if (note.goOns() > before) {
      cutRows.clear(); // others may have had their ids in the entries that are lost
    }
    if (note.goOns() > before || (cutOff > 0 && !isFresh)) {
      known.add(new EarlierLoss(note.mjd(), cutOff));
      isFresh = hasRecovery.getAsBoolean();
    } else {
      lostThrough(cutOff); // no history lay between the two, so they are one loss
    }
    goOns = OptionalInt.of(Math.max(goOns.orElse(0), note.goOns()));
    cutOff = 0;
  }

  void lostThrough(long exposureId) {
    if (!known.isEmpty()) {
      known.add(known.removeLast().or(new EarlierLoss(0, exposureId)));
    }
  }
}
