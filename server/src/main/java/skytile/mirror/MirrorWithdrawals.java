package skytile.mirror;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skytile.exposure.RegisterRow;
import skytile.exposure.Rider;
import skytile.save.ledger.Divergence;
import skytile.save.ledger.Notice;
import skytile.save.ledger.Outlook;
import skytile.save.ledger.SurveyTimeline;
import skytile.save.ledger.Timelines;

/**
 * Tells which of a mirror's waiting withdrawals a fork has lost.
 *
 * <p>An upstream that does not list one may be behind, or may have an exposure that carries it. But
 * each withdrawal makes a notice, and a fork loses the two together. So one is in doubt only if the
 * mirror's timeline has no notice of it, and is lost once the mirror has all of that upstream's
 * exposures. The second step is for those that never had a notice, or whose notice is forgotten.
 *
 * <p>It keeps nothing on disk, since the next news raises the same doubts. The control thread owns
 * it.
 */
final class MirrorWithdrawals {
  private static final Logger LOG = LoggerFactory.getLogger(MirrorWithdrawals.class);

  /** From the identity of each that is in doubt to the last exposure that may carry it. */
  private final Map<String, Long> doubted = new HashMap<>();

  /** A sister may still list these. */
  private final Set<String> lost = new HashSet<>();

  boolean isInDoubt() {
    return !doubted.isEmpty();
  }

  /** What one timeline has lost, another may have. */
  void enterTimeline() {
    doubted.clear();
    lost.clear();
  }

  /**
   * Hears an upstream of its timeline, and gives those of its riders that are not known to be lost.
   *
   * @param own the mirror's outlook before this news
   * @param history has the mirror's timelines and notices after it
   */
  List<Rider> hear(Outlook own, Outlook theirs, Outlook history) {
    SurveyTimeline timeline = theirs.timelines().current();
    // Release 4 made no notices, so only the first news of a loss is surely newer than an order.
    boolean followsLoss =
        theirs.begun().isPresent()
            ? history.timelines().hasForked() && timeline.cause() != SurveyTimeline.Cause.UNHEARD
            : theirs.forkedMillis() > own.forkedMillis();
    if (followsLoss) {
      for (Rider rider : new Divergence(own, theirs).riders(Stream.empty())) {
        if (rider instanceof Rider.Withdrawal order && !isAnnounced(order, history)) {
          doubted.putIfAbsent(order.identity(), theirs.lastSaved());
        }
      }
    }
    for (Rider rider : theirs.waiting()) {
      if (rider instanceof Rider.Withdrawal order
          && (doubted.containsKey(order.identity()) || lost.contains(order.identity()))
          && isAnnounced(order, history)) {
        doubted.remove(order.identity());
        lost.remove(order.identity());
      }
    }
    return theirs.waiting().stream().filter(it -> !lost.contains(it.identity())).toList();
  }

  /** A notice names only an id, so it is of another exposure if a later fork may have lost that. */
  private static boolean isAnnounced(Rider.Withdrawal order, Outlook history) {
    Timelines timelines = history.timelines();
    return history.notices().stream()
        .filter(
            notice ->
                notice.subject() instanceof Notice.Withdrawn it
                    && it.exposureId() == order.exposureId()
                    && it.chips().equals(order.chips()))
        .map(notice -> timelines.named(SurveyTimeline.text(notice.timeline())))
        .anyMatch(
            given ->
                given.isPresent() && timelines.forkBefore(given, order.exposureId()).isEmpty());
  }

  /** These riders without the lost ones, once the mirror has the exposures up to this one. */
  List<Rider> standing(List<Rider> waiting, long lastHeld) {
    Map<String, Long> before = Map.copyOf(doubted);
    doubted.clear();
    for (Rider rider : waiting) {
      Long carriedBy = before.get(rider.identity());
      if (carriedBy != null && carriedBy > lastHeld) {
        doubted.put(rider.identity(), carriedBy);
      } else if (carriedBy != null && rider instanceof Rider.Withdrawal order) {
        lost.add(order.identity());
        LOG.warn(
            "a fork has lost {}, whose reason was: {}",
            Rider.describe(order.label()),
            order.reason());
      }
    }
    return waiting.stream().filter(it -> !lost.contains(it.identity())).toList();
  }

  /** Whether it withdraws a lost exposure, whose id these next rows take or pass over. */
  static boolean isReplaced(Rider rider, long previous, List<RegisterRow> rows) {
    return rider instanceof Rider.Withdrawal order
        && order.exposureId() > previous
        && order.exposureId() <= rows.getLast().id()
        && rows.stream().noneMatch(row -> order.isOf(row.head().exposure()));
  }
}
