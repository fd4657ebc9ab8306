package skytile.save.chips;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.LinkedHashMap;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import skytile.exposure.ContentHash;
import skytile.exposure.Coverage;
import skytile.exposure.Exposure;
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
 * Answers chips whose exposure is saved already. They are held against its rows, which come from
 * its file while the cluster keeps that, and then from the shards. The control thread owns it.
 */
final class SavedChips {
  private static final int MAX_DIGESTS = 64;

  private final World world;
  private final LedgerStateMachine stateMachine;
  private final ClusterLedger cluster;
  private final Function<ExposureRecord, CompletableFuture<Exposure>> fromShards;
  private final SequencedMap<ContentHash, CompletableFuture<ChipDigest>> digests =
      new LinkedHashMap<>();

  /** Those that lately came for an exposure's chips, where a skipped row has taken some away. */
  private final SequencedMap<ContentHash, Coverage> givenOutlines = new LinkedHashMap<>();

  /** Exposures are read one at a time, so that only one is in memory for this. */
  private CompletableFuture<?> lastRead = completedFuture(null);

  SavedChips(
      World world,
      LedgerStateMachine stateMachine,
      ClusterLedger cluster,
      Function<ExposureRecord, CompletableFuture<Exposure>> fromShards) {
    this.fromShards = fromShards;
    this.world = world;
    this.stateMachine = stateMachine;
    this.cluster = cluster;
  }

  void noteOutlines(ContentHash exposure, Coverage given) {
    givenOutlines.putLast(exposure, given);
    if (givenOutlines.size() > MAX_DIGESTS) {
      givenOutlines.pollFirstEntry();
    }
  }

  CompletableFuture<ChipOutcome> answer(ChipHeading sent, ChipDigest own, ExposureRecord saved) {
    if (!isOfTime(sent, saved)) {
      return completedFuture(
          conflict(sent, "with mjd %s and band %s".formatted(saved.mjd(), saved.band().letter())));
    }
    Optional<Coverage> given = Optional.ofNullable(givenOutlines.get(saved.hash()));
    CompletableFuture<Optional<ChipOutcome>> conflict =
        digestOf(saved)
            .thenApply(
                all ->
                    conflict(sent, own, new ChipDigest(all.chips(), given.orElse(all.coverage()))));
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

  private CompletableFuture<ChipDigest> digestOf(ExposureRecord saved) {
    digests.values().removeIf(CompletableFuture::isCompletedExceptionally);
    CompletableFuture<ChipDigest> digest = digests.computeIfAbsent(saved.hash(), _ -> read(saved));
    if (digests.size() > MAX_DIGESTS) {
      digests.pollFirstEntry();
    }
    return digest;
  }

  private CompletableFuture<ChipDigest> read(ExposureRecord saved) {
    CompletableFuture<ChipDigest> digest =
        lastRead
            .thenComposeAsync(
                _ ->
                    held(saved)
                        .map(file -> stateMachine.payloads().exposure(file))
                        .orElseGet(() -> fromShards.apply(saved)),
                world.loop())
            .thenApplyAsync(ChipDigest::of, world.workers());
    lastRead = digest.exceptionally(_ -> null);
    return digest;
  }
}
