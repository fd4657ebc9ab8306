package skytile.save.ledger;

import static java.util.stream.Collectors.toCollection;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import skytile.exposure.Edition;
import skytile.exposure.ExposureRecord;
import skytile.exposure.Rider;
import skytile.exposure.RiderLabels;
import skytile.table.NewColumns;

/** The riders that are logged, and that no saved exposure carries. */
final class WaitingRiders {
  private final Register register;
  private final BooleanSupplier followsLoss;
  private final List<Rider> waiting = new ArrayList<>();

  /**
   * Starts with none.
   *
   * @param followsLoss whether lost orders may be given again. They may be more than a receipt can
   *     spell out, and a backup may hold the withdrawal of an exposure that is not back yet
   */
  WaitingRiders(Register register, BooleanSupplier followsLoss) {
    this.followsLoss = followsLoss;
    this.register = register;
  }

  List<Rider> all() {
    return List.copyOf(waiting);
  }

  /** Those that neither wait nor have taken effect, each once. */
  List<Rider> unlogged(List<Rider> riders) {
    Set<String> labels =
        afterCarried(waiting).map(Rider::label).collect(toCollection(HashSet::new));
    return riders.stream().filter(it -> labels.add(it.label())).toList();
  }

  /** Why those of these riders that are not logged may not all be. */
  Optional<String> objection(List<Rider> riders) {
    List<Rider> added = unlogged(riders);
    return NewColumns.objection(
            edition(0, waiting).columns(), Edition.of(0, added.stream()).columns())
        .or(() -> added.stream().flatMap(it -> ifUnsaved(it).stream()).findFirst())
        .or(() -> lackOfRoom(added));
  }

  private Optional<String> ifUnsaved(Rider rider) {
    return rider instanceof Rider.Withdrawal withdrawal
            && !mayBeSaved(withdrawal)
            && !mayReturn(withdrawal)
        ? Optional.of(unsaved(withdrawal))
        : Optional.empty();
  }

  static String unsaved(Rider.Withdrawal withdrawal) {
    return "exposure " + withdrawal.exposureId() + " is not saved";
  }

  private Optional<String> lackOfRoom(List<Rider> added) {
    int chars = labelChars(Stream.concat(waiting.stream(), added.stream()));
    return Optional.of(
            "%s columns and withdrawals await the next exposure, which can take no more; try again after it"
                .formatted(waiting.size()))
        .filter(
            _ -> !added.isEmpty() && chars > RiderLabels.MAX_CHARS && !followsLoss.getAsBoolean());
  }

  /** No loss reaches below the base, so there the look-up that gave its content still holds. */
  private boolean mayBeSaved(Rider.Withdrawal withdrawal) {
    return withdrawal.exposureId() < register.start().exposureId()
        || register.find(withdrawal.exposureId()).filter(withdrawal::isOf).isPresent();
  }

  private boolean mayReturn(Rider.Withdrawal withdrawal) {
    return followsLoss.getAsBoolean()
        && withdrawal.exposureId() > register.last().map(ExposureRecord::id).orElse(0L);
  }

  /** Adds all that are not logged, or none. */
  void add(List<Rider> riders) {
    placeToLeave(riders).ifPresent(at -> waiting.add(waiting.remove(at)));
    if (objection(riders).isEmpty()) {
      waiting.addAll(unlogged(riders));
    }
  }

  /**
   * Where a lone withdrawal waits, if giving it once more moves it to the end. That is how an
   * operator lays the orders of a {@link RiderLabels.Bundle} side by side.
   */
  OptionalInt placeToLeave(List<Rider> given) {
    return given.size() == 1
            && given.getFirst() instanceof Rider.Withdrawal order
            && followsLoss.getAsBoolean()
            && RiderLabels.surplus(waiting) > 0
        ? IntStream.range(0, waiting.size() - 1)
            .filter(at -> waiting.get(at).label().equals(order.label()))
            .findFirst()
        : OptionalInt.empty();
  }

  /**
   * Puts riders that were logged before ahead of the others: those of a snapshot, of a backup, or
   * of exposures that were cut off. A withdrawal among them may await its own exposure's return.
   */
  void putBack(List<Rider> riders) {
    waiting.addAll(0, unlogged(riders));
  }

  /** The edition of the next exposure, if it takes these. */
  Edition edition(int recipe, List<Rider> taken) {
    return Edition.of(recipe, afterCarried(taken));
  }

  private Stream<Rider> afterCarried(List<Rider> next) {
    return Stream.concat(register.riders().stream().map(Rider.Carried::rider), next.stream());
  }

  /**
   * Those that a new exposure takes below feature level 3: all that are due, unless a loss has put
   * back more than one receipt holds. It then takes the columns, which always fit, and the oldest
   * withdrawals.
   */
  List<Rider> takenByRelease40(long lastSaved) {
    List<Rider> due = dueAfter(lastSaved);
    int room =
        RiderLabels.MAX_CHARS - labelChars(due.stream().filter(Rider.NewColumn.class::isInstance));
    List<Rider> taken = new ArrayList<>();
    for (Rider rider : due) {
      room -= rider instanceof Rider.Withdrawal ? rider.label().length() : 0;
      if (room >= 0 || rider instanceof Rider.NewColumn) {
        taken.add(rider);
      }
    }
    return List.copyOf(taken);
  }

  private static int labelChars(Stream<Rider> riders) {
    return riders.mapToInt(it -> it.label().length()).sum();
  }

  /** Those that an exposure may take: all but the withdrawals of exposures that are not back. */
  List<Rider> dueAfter(long lastSaved) {
    return waiting.stream()
        .filter(it -> !(it instanceof Rider.Withdrawal of && of.exposureId() > lastSaved))
        .toList();
  }

  /** Hears of an exposure that is saved after {@code previous}. */
  void saved(ExposureRecord exposure, long previous) {
    waiting.removeAll(Set.copyOf(exposure.riders()));
    waiting.removeIf(
        it ->
            it instanceof Rider.Withdrawal of
                && of.exposureId() > previous
                && of.exposureId() <= exposure.id()
                && !mayBeSaved(of));
  }
}
