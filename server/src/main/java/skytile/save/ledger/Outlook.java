package skytile.save.ledger;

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
 * @param losses that release 4 recorded, oldest first. An exposure's premises count them
 * @param begun the timelines, unless they are those that release 4 left
 * @param declarations the changes of {@link SurveyDeclarations}
 * @param notices those that the {@link Notices} keep
 * @param omitted {@link #WHOLE}, except on the way to a reader that has those two lists already
 */
public record Outlook(
    long lastSaved,
    Edition edition,
    List<Rider.Carried> declared,
    List<Rider> waiting,
    List<EarlierLoss> losses,
    Optional<Timelines> begun,
    List<LoggedDeclaration> declarations,
    List<Notice> notices,
    long omitted) {
  public static final long WHOLE = 0;

  /** That of every survey below the feature level of editions. */
  public static final Outlook EARLIER =
      new Outlook(
          0, new Edition(EarlierRelease.LAST_RECIPE, List.of()), List.of(), List.of(), List.of());

  public Outlook {
    begun = begun.filter(it -> !it.equals(Timelines.EARLIER));
  }

  public Outlook(
      long lastSaved,
      Edition edition,
      List<Rider.Carried> declared,
      List<Rider> waiting,
      List<EarlierLoss> losses) {
    this(
        lastSaved,
        edition,
        declared,
        waiting,
        losses,
        Optional.empty(),
        List.of(),
        List.of(),
        WHOLE);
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
        losses,
        begun,
        declarations,
        notices,
        omitted);
  }

  public Timelines timelines() {
    return begun.orElse(Timelines.EARLIER);
  }

  public Outlook with(Timelines others) {
    return new Outlook(
        lastSaved,
        edition,
        declared,
        waiting,
        losses,
        Optional.of(others),
        declarations,
        notices,
        omitted);
  }

  /** Changes with the timeline, the declarations or the notices. It is never {@link #WHOLE}. */
  public long mark() {
    long mark = 31 * new SurveyDeclarations(declarations).mark() + timelines().current().id();
    long last = notices.isEmpty() ? 0 : notices.getLast().timeline() + notices.getLast().number();
    return (1_000_003 * mark + last) << 1 | 1;
  }

  /** Of the current timeline, or 0. */
  public long lastNoticeNumber() {
    return notices.isEmpty() || notices.getLast().timeline() != timelines().current().id()
        ? 0
        : notices.getLast().number();
  }

  /**
   * As it is sent to a reader whose last one had this {@link #mark}. The two lists may take
   * megabytes, and seldom change.
   */
  public Outlook forReaderOf(long known) {
    return known == mark() ? withLists(List.of(), List.of(), known) : this;
  }

  /** Undoes that, given the reader's last one. */
  public Outlook completedBy(Outlook known) {
    return omitted == WHOLE ? this : withLists(known.declarations, known.notices, WHOLE);
  }

  private Outlook withLists(List<LoggedDeclaration> changes, List<Notice> kept, long mark) {
    return new Outlook(lastSaved, edition, declared, waiting, losses, begun, changes, kept, mark);
  }

  /**
   * When the survey last forked, or began. Of two outlooks, that of the later fork is the newer.
   */
  public long forkedMillis() {
    return losses.stream()
        .mapToLong(EarlierLoss::millis)
        .reduce(timelines().current().forkedMillis(), Math::max);
  }

  /** The format in which to store or send it: the given one, unless release 4 must refuse it. */
  public byte formatOr(byte earlier) {
    return declarations.isEmpty() && begun.isEmpty() ? earlier : StoredFormat.NOT_FOR_RELEASE_4;
  }
}
