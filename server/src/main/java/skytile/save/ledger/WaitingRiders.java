package skytile.save.ledger;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import skytile.exposure.Column;
import skytile.exposure.Edition;
import skytile.exposure.ExposureRecord;
import skytile.exposure.Rider;

/** The riders that are logged, and that no saved exposure carries. */
final class WaitingRiders {
  /** One exposure may take them all, and two receipts must fit in the line of a request. */
  static final int MAX_LABEL_CHARS = 12_000;

  private final Register register;
  private final List<Rider> waiting = new ArrayList<>();

  WaitingRiders(Register register) {
    this.register = register;
  }

  List<Rider> all() {
    return List.copyOf(waiting);
  }

  /** Whether it waits, or has taken effect. */
  boolean isLogged(Rider rider) {
    return afterCarried(waiting).map(Rider::label).anyMatch(rider.label()::equals);
  }

  /** Why a rider that is not logged may not be. */
  Optional<String> objection(Rider rider) {
    if (rider.label().length() + waiting.stream().mapToInt(it -> it.label().length()).sum()
        > MAX_LABEL_CHARS) {
      return Optional.of(
          "%s columns and withdrawals await the next exposure, which can take no more; try again after it"
              .formatted(waiting.size()));
    }
    return switch (rider) {
      case Rider.NewColumn(Column column) -> objection(column);
      case Rider.Withdrawal withdrawal ->
          Optional.of("exposure " + withdrawal.exposureId() + " is not saved")
              .filter(_ -> !mayBeSaved(withdrawal));
    };
  }

  private Optional<String> objection(Column added) {
    List<Column> columns = edition(0, waiting).columns();
    return columns.stream()
        .filter(it -> it.name().equalsIgnoreCase(added.name()))
        .map(it -> "the column " + it + " is declared already, and cannot be changed")
        .findAny()
        .or(
            () ->
                Optional.of("a survey may declare " + Column.MAX_COUNT + " columns in all")
                    .filter(_ -> columns.size() >= Column.MAX_COUNT));
  }

  /** No loss reaches below the base, so there the look-up that gave its content still holds. */
  private boolean mayBeSaved(Rider.Withdrawal withdrawal) {
    return withdrawal.exposureId() < register.start().exposureId()
        || register
            .find(withdrawal.exposureId())
            .filter(it -> it.hash().equals(withdrawal.content()))
            .isPresent();
  }

  void add(Rider rider) {
    if (!isLogged(rider) && objection(rider).isEmpty()) {
      waiting.add(rider);
    }
  }

  /**
   * Puts riders that were logged before ahead of the others: those of a snapshot, of a backup, or
   * of exposures that were cut off. A withdrawal among them may await its own exposure's return.
   */
  void putBack(List<Rider> riders) {
    waiting.addAll(0, riders.stream().filter(it -> !isLogged(it)).toList());
  }

  /** The edition of the next exposure, if it takes these. */
  Edition edition(int recipe, List<Rider> taken) {
    return Edition.of(recipe, afterCarried(taken));
  }

  private Stream<Rider> afterCarried(List<Rider> next) {
    return Stream.concat(register.riders().stream().map(Rider.Carried::rider), next.stream());
  }

  /** Those that a new exposure takes: all but the withdrawals of exposures that are not back. */
  List<Rider> dueAfter(long lastSaved) {
    return waiting.stream()
        .filter(it -> !(it instanceof Rider.Withdrawal of && of.exposureId() > lastSaved))
        .toList();
  }

  /** Hears of an exposure that is saved after {@code previous}. */
  void saved(ExposureRecord exposure, long previous) {
    waiting.removeAll(exposure.riders());
    waiting.removeIf(
        it ->
            it instanceof Rider.Withdrawal of
                && of.exposureId() > previous
                && of.exposureId() <= exposure.id()
                && !mayBeSaved(of));
  }
}
