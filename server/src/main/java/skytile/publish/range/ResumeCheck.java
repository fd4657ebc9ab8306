package skytile.publish.range;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import skytile.exposure.ExposureRecord;
import skytile.exposure.Ids;
import skytile.publish.range.ResumeDigest.OtherHistory;
import skytile.save.access.LedgerClient;
import skytile.save.ledger.EarlierLoss;
import skytile.save.ledger.Outlook;
import skytile.save.ledger.SurveyTimeline;
import skytile.save.ledger.Timelines;
import skytile.world.Unavailable;

/**
 * Refuses a position that may be from the other side of a fork. Ids are used again after one, so
 * only a digest or a timeline tells which alerts a reader has got.
 */
final class ResumeCheck {
  private ResumeCheck() {}

  /** Fails with {@link OtherHistory}. Any digest among the bounds has been found to match. */
  static CompletableFuture<Void> require(Selection.Bounds bounds, LedgerClient ledger) {
    Optional<Long> inside = bounds.after().map(Ids::exposureOf);
    // Without a timeline, from= looks like a new reader.
    long through =
        Math.max(inside.orElse(0L), bounds.timeline().flatMap(_ -> bounds.from()).orElse(0L) - 1);
    boolean isProved = bounds.digest().filter(it -> it.asOf() >= through).isPresent();
    if (isProved || (inside.isEmpty() && bounds.timeline().isEmpty())) {
      return completedFuture(null);
    }
    return ledger
        .outlook()
        .thenCompose(
            outlook -> {
              Optional<SurveyTimeline> read =
                  bounds.timeline().map(it -> known(it, outlook.timelines()));
              outlook.timelines().forkBefore(read, through).ifPresent(fork -> refuse(fork, ledger));
              return read.filter(it -> it.id() != 0).isPresent()
                  ? completedFuture(null)
                  : requireNotInDoubt(through, outlook, ledger);
            });
  }

  private static SurveyTimeline known(String text, Timelines timelines) {
    return timelines
        .named(text)
        .orElseThrow(
            () ->
                new OtherHistory(
                    "its timeline is not one that this survey has come through, so only a digest"
                        + " can show that it has read this history"));
  }

  private static void refuse(SurveyTimeline fork, LedgerClient ledger) {
    if (fork.cause() == SurveyTimeline.Cause.UNHEARD && ledger.mayTrail()) {
      throw new Unavailable("this mirror has yet to hear where the survey forked");
    }
    throw new OtherHistory(
        ("the survey forked after exposure %s, and later ids may name other alerts than those that"
                + " it has read. Resuming there needs the timeline that Skytile-Timeline named, if"
                + " that is from after the fork, or the digest that checkpoints=true gives")
            .formatted(fork.forkedAfter()));
  }

  /** The losses that release 4 recorded have no place, so each row after one is judged alone. */
  private static CompletableFuture<Void> requireNotInDoubt(
      long exposureId, Outlook outlook, LedgerClient ledger) {
    return ledger
        .exposures(exposureId, 0, 1)
        .thenAccept(
            rows -> {
              for (ExposureRecord row : rows) {
                if (row.id() == exposureId && mayReplaceALostOne(row, outlook.losses(), ledger)) {
                  throw new OtherHistory(
                      ("exposure %s was saved after a go-on or a restore, and may have replaced a"
                              + " lost one with the same alert ids. Resuming there needs its"
                              + " timeline, or the digest that checkpoints=true gives")
                          .formatted(exposureId));
                }
              }
            });
  }

  private static boolean mayReplaceALostOne(
      ExposureRecord row, List<EarlierLoss> losses, LedgerClient ledger) {
    boolean countsUnknownLoss = row.lossesBefore() > losses.size();
    if (countsUnknownLoss && ledger.mayTrail()) {
      throw new Unavailable("what the survey has lost is not known here yet");
    }
    return row.mayReplace()
        || countsUnknownLoss
        || losses.stream().limit(row.lossesBefore()).anyMatch(loss -> loss.mayHaveTaken(row));
  }
}
