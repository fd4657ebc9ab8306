package skytile.save.ledger;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import skytile.save.ledger.SurveyTimeline.Cause;

/**
 * The timelines that a copy of a survey has come through, oldest first. The copy's exposures are
 * always the start of the last one's history. It knows nothing of timelines on other branches.
 *
 * @param awaitsReopen whether lost ids may be waiting for their own exposures, so that only an
 *     upload with its receipt is saved
 */
public record Timelines(List<SurveyTimeline> all, boolean awaitsReopen) {
  /** Those of a survey that is from before release 5, and has not forked since. */
  public static final Timelines EARLIER = new Timelines(List.of(SurveyTimeline.EARLIER), false);

  private static final List<Cause> ORDERED = List.of(Cause.RESTORE, Cause.PROMOTION, Cause.GO_ON);

  public static Timelines founded(long id, long millis) {
    return new Timelines(List.of(new SurveyTimeline(id, Cause.FOUNDING, 0, millis)), false);
  }

  public SurveyTimeline current() {
    return all.getLast();
  }

  /** Whether the survey may ever have lost an exposure. */
  public boolean hasForked() {
    return all.stream().anyMatch(it -> it.cause() != Cause.FOUNDING && it.cause() != Cause.UPGRADE);
  }

  /** Whether an operator has ever closed it by a restore, a promotion or a go-on. */
  boolean hasOrderedFork() {
    return all.stream().map(SurveyTimeline::cause).anyMatch(ORDERED::contains);
  }

  public boolean has(long id) {
    return placeOf(id) >= 0;
  }

  /** With one more. What an operator has ordered closes the survey to new exposures. */
  public Timelines forked(long id, Cause cause, long after, long millis) {
    var next = new SurveyTimeline(id, cause, after, Math.max(millis, current().forkedMillis() + 1));
    boolean isOrdered = ORDERED.contains(cause);
    return new Timelines(
        Stream.concat(all.stream(), Stream.of(next)).toList(), awaitsReopen || isOrdered);
  }

  /**
   * With each timeline's rule for offsets as an earlier copy has it, since that may have served
   * them. Release 5.0 passes timelines on without their rule.
   */
  public Timelines ruledAsIn(Timelines earlier) {
    return ruled(earlier, it -> it);
  }

  /** Those that have begun since an earlier copy draw their offsets, and have kept this much. */
  Timelines drawingSince(Timelines earlier, long lastDeclaration) {
    return ruled(earlier, it -> it.with(true, Optional.of(lastDeclaration)));
  }

  private Timelines ruled(Timelines earlier, UnaryOperator<SurveyTimeline> ifNew) {
    Map<Long, SurveyTimeline> known =
        earlier.all.stream()
            .filter(it -> it.cause() != Cause.UNHEARD)
            .collect(Collectors.toMap(SurveyTimeline::id, it -> it, (first, _) -> first));
    return new Timelines(
        all.stream()
            .map(
                it -> {
                  SurveyTimeline rule = known.getOrDefault(it.id(), ifNew.apply(it));
                  return it.with(rule.drawsOffsets(), rule.lastDeclaration());
                })
            .toList(),
        awaitsReopen);
  }

  /** Through which number every fork since this timeline is known to have kept its declarations. */
  long declarationsKeptOf(long id) {
    return has(id)
        ? all.stream()
            .skip(placeOf(id) + 1L)
            .mapToLong(it -> it.lastDeclaration().orElse(0L))
            .min()
            .orElse(0)
        : 0;
  }

  public Timelines reopened() {
    return new Timelines(all, false);
  }

  /**
   * With a fork for each loss that release 4 recorded, unless they have theirs.
   *
   * @param seed random. The forks' ids follow it
   */
  Timelines after(List<EarlierLoss> losses, long seed, long lastSaved) {
    Timelines next = this;
    for (int at = 0; at < losses.size() && equals(EARLIER); at++) {
      next = next.forked(seed + 1 + at, Cause.EARLIER_LOSS, lastSaved, losses.get(at).millis());
    }
    return next;
  }

  /**
   * The first fork that may have replaced an exposure that a reader has got.
   *
   * @param read the timeline in which it has read, which is one of these. A reader that names none
   *     is taken to be from before every fork
   * @param through the last exposure of which it has any alert
   */
  public Optional<SurveyTimeline> forkBefore(Optional<SurveyTimeline> read, long through) {
    return all.stream()
        .skip(read.map(all::indexOf).orElse(0) + 1L)
        .filter(fork -> fork.forkedAfter() < through && fork.mayHaveReplaced(read.isPresent()))
        .findFirst();
  }

  public Optional<SurveyTimeline> named(String text) {
    return all.stream().filter(it -> SurveyTimeline.text(it.id()).equals(text)).findAny();
  }

  /** The one in which the exposure of this id was saved, or would be. */
  public SurveyTimeline ofExposure(long exposureId) {
    return all.reversed().stream()
        .filter(it -> it.forkedAfter() < exposureId)
        .findFirst()
        .orElse(all.getFirst());
  }

  /**
   * Those of a mirror once it has its next exposure. That may come from an upstream of another
   * timeline, or before the news of a fork. All that is then certain is that the mirror holds the
   * start of the timeline in which that exposure was saved.
   *
   * @param previous the exposure that the mirror ends with
   * @param savedIn as the exposure's row has it. It is 0 in the rows of a load
   */
  public Timelines holding(long previous, long exposureId, long savedIn) {
    long id = savedIn == 0 ? all.getFirst().id() : savedIn;
    if (ofExposure(exposureId).id() == id) {
      return this;
    }
    return has(id)
        ? through(id)
        : through(ofExposure(previous).id()).forked(id, Cause.UNHEARD, previous, 0);
  }

  private Timelines through(long id) {
    return new Timelines(List.copyOf(all.subList(0, placeOf(id) + 1)), false);
  }

  private int placeOf(long id) {
    return IntStream.range(0, all.size()).filter(at -> all.get(at).id() == id).findAny().orElse(-1);
  }
}
