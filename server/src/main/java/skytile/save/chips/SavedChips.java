package skytile.save.chips;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.LinkedHashMap;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import skytile.exposure.ContentHash;
import skytile.exposure.ExposureRecord;
import skytile.exposure.Heading;
import skytile.save.access.ClusterLedger;
import skytile.save.chips.ChipRequests.ChipHeading;
import skytile.save.chips.ChipRequests.ChipOutcome;
import skytile.save.chips.ChipRequests.Settled;
import skytile.save.ledger.HeldExposure;
import skytile.save.ledger.LedgerStateMachine;
import skytile.world.Futures;
import skytile.world.World;

/**
 * Answers chips whose exposure is saved already. They are held against its file while the cluster
 * keeps that. Afterwards the sender's receipt vouches for them. The control thread owns it.
 */
final class SavedChips {
  private static final int MAX_DIGESTS = 64;

  private final World world;
  private final LedgerStateMachine stateMachine;
  private final ClusterLedger cluster;
  private final SequencedMap<ContentHash, CompletableFuture<ChipDigest>> digests =
      new LinkedHashMap<>();

  /** Files are read one at a time, so that only one exposure is in memory for this. */
  private CompletableFuture<?> lastRead = completedFuture(null);

  SavedChips(World world, LedgerStateMachine stateMachine, ClusterLedger cluster) {
    this.world = world;
    this.stateMachine = stateMachine;
    this.cluster = cluster;
  }

  boolean canAnswer(ChipHeading sent, ExposureRecord saved) {
    return held(saved).isPresent() || sent.terms().receipt().isPresent() || !isOfTime(sent, saved);
  }

  CompletableFuture<ChipOutcome> answer(ChipHeading sent, ChipDigest own, ExposureRecord saved) {
    if (!isOfTime(sent, saved)) {
      return completedFuture(
          conflict(sent, "with mjd %s and band %s".formatted(saved.mjd(), saved.band().letter())));
    }
    CompletableFuture<Optional<ChipOutcome>> conflict =
        held(saved)
            .map(file -> digestOf(file).thenApply(all -> conflict(sent, own, all)))
            .orElseGet(() -> completedFuture(missing(sent, own, saved)));
    return Futures.handOver(
        world.loop(),
        conflict.thenCompose(
            found ->
                found
                    .map(CompletableFuture::completedFuture)
                    .orElseGet(
                        () ->
                            cluster
                                .repeat(saved.id(), sent.terms())
                                .thenApply(it -> new Settled(it, saved.missingChips())))));
  }

  /** The answer to chips that the saved exposure does not hold just so. */
  static Optional<ChipOutcome> conflict(ChipHeading sent, ChipDigest own, ChipDigest saved) {
    return own.differenceFrom(saved).map(how -> conflict(sent, how));
  }

  private static Optional<ChipOutcome> missing(
      ChipHeading sent, ChipDigest own, ExposureRecord saved) {
    return own.chips().stream()
        .filter(it -> saved.missingChips().contains(it.chip()))
        .findFirst()
        .map(it -> conflict(sent, "without chip " + it.chip()));
  }

  private static ChipOutcome conflict(ChipHeading sent, String how) {
    return Settled.conflict("exposure %s is already saved, %s".formatted(sent.heading().id(), how));
  }

  private static boolean isOfTime(ChipHeading sent, ExposureRecord saved) {
    Heading own = sent.heading();
    return own.mjd() == saved.mjd() && own.band() == saved.band();
  }

  private Optional<HeldExposure> held(ExposureRecord saved) {
    return stateMachine.ledger().held(saved.id() - 1, saved.id(), 1, 0).stream().findFirst();
  }

  private CompletableFuture<ChipDigest> digestOf(HeldExposure file) {
    digests.values().removeIf(CompletableFuture::isCompletedExceptionally);
    CompletableFuture<ChipDigest> digest =
        digests.computeIfAbsent(file.exposure().hash(), _ -> read(file));
    if (digests.size() > MAX_DIGESTS) {
      digests.pollFirstEntry();
    }
    return digest;
  }

  private CompletableFuture<ChipDigest> read(HeldExposure file) {
    CompletableFuture<ChipDigest> digest =
        lastRead
            .thenCompose(_ -> stateMachine.payloads().exposure(file))
            .thenApplyAsync(ChipDigest::of, world.workers());
    lastRead = digest.exceptionally(_ -> null);
    return digest;
  }
}
