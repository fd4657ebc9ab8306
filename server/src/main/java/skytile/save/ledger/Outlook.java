package skytile.save.ledger;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import skytile.exposure.Edition;
import skytile.exposure.Rider;
import skytile.wire.StoredFormat;

/**
 * What bears on a survey's next exposures, and is in no row of the register. Backups and the feed
 * carry it beside the rows.
 *
 * @param lastSaved when it was read
 * @param edition of the next exposure that is saved as new
 * @param declared those of its columns that saved exposures carry, which come first
 * @param waiting the riders that await their exposure, in order
 * @param losses oldest first. An exposure's premises count them, so the list only grows
 * @param ordersAfterMjd only on a mirror that knows of a loss, but not yet which orders it took:
 *     the time of the last loss of which it knows that, or 0
 * @param declarations the changes of {@link SurveyDeclarations}
 */
public record Outlook(
    long lastSaved,
    Edition edition,
    List<Rider.Carried> declared,
    List<Rider> waiting,
    List<Loss> losses,
    Optional<Double> ordersAfterMjd,
    List<LoggedDeclaration> declarations) {
  /** That of every survey below the feature level of editions. */
  public static final Outlook EARLIER =
      new Outlook(
          0, new Edition(EarlierRelease.LAST_RECIPE, List.of()), List.of(), List.of(), List.of());

  public Outlook(
      long lastSaved,
      Edition edition,
      List<Rider.Carried> declared,
      List<Rider> waiting,
      List<Loss> losses) {
    this(lastSaved, edition, declared, waiting, losses, Optional.empty(), List.of());
  }

  public List<Rider.Carried> declaredThrough(long exposureId) {
    return declared.stream().filter(it -> it.exposureId() <= exposureId).toList();
  }

  /**
   * That of a copy which ends at an earlier exposure, so that later riders wait again.
   *
   * @param later those of the rows from there to {@link #lastSaved}. A mirror may know of columns
   *     beyond even those
   * @param isHeld whether the copy has a withdrawal's own exposure. A mirror may have heard of the
   *     withdrawal of a lost one, and a log that is founded on the copy has no rows to tell that by
   */
  public Outlook cutAfter(
      long exposureId, Stream<Rider> later, Predicate<Rider.Withdrawal> isHeld) {
    Stream<Rider> columns =
        declared.stream().filter(it -> it.exposureId() > exposureId).map(Rider.Carried::rider);
    List<Rider> again =
        Stream.of(later, columns, waiting.stream())
            .flatMap(it -> it)
            .distinct()
            .filter(
                it ->
                    !(it instanceof Rider.Withdrawal of)
                        || of.exposureId() > exposureId
                        || isHeld.test(of))
            .toList();
    return new Outlook(
        exposureId,
        edition,
        declaredThrough(exposureId),
        again,
        losses.stream().map(it -> it.cutAfter(exposureId)).toList(),
        Optional.empty(),
        declarations);
  }

  /** With these too, before its last loss. That is the restore itself, which no row counts yet. */
  public Outlook knowingBeforeLast(List<Loss> recorded) {
    List<Loss> all = new ArrayList<>(losses);
    int last = losses.size() - 1;
    all.addAll(last, Loss.beyond(losses.subList(0, last), recorded));
    return new Outlook(
        lastSaved, edition, declared, waiting, List.copyOf(all), Optional.empty(), declarations);
  }

  public Outlook after(Loss loss) {
    return new Outlook(
        lastSaved,
        edition,
        declared,
        waiting,
        Stream.concat(losses.stream(), Stream.of(loss)).toList(),
        Optional.empty(),
        declarations);
  }

  /** The format in which to store or send it: the given one, unless release 4 must refuse it. */
  public byte formatOr(byte earlier) {
    return declarations.isEmpty() ? earlier : StoredFormat.NOT_FOR_RELEASE_4;
  }
}
