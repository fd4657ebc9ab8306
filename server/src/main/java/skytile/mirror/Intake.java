package skytile.mirror;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import skytile.cluster.Timeouts;
import skytile.exposure.ContentHash;
import skytile.exposure.Coverage;
import skytile.exposure.DecidedExposure;
import skytile.exposure.Decision;
import skytile.exposure.DecisionOffsets;
import skytile.exposure.Exposure;
import skytile.exposure.ExposureFile;
import skytile.exposure.ExposureRecord;
import skytile.exposure.RegisterRow;
import skytile.follow.SurveyFollower;
import skytile.limit.MemoryShare;
import skytile.save.ledger.Lineage;
import skytile.save.register.RegisterSource;
import skytile.wire.Wire;
import skytile.world.BadInput;
import skytile.world.Futures;
import skytile.world.World;

/**
 * Checks and stores what the feed brings. An exposure counts only once its rows match their hash,
 * its digest continues the register, and both of its files are on disk. The control thread owns
 * this, and gives it one message at a time.
 *
 * <p>A step fails as {@link BadInput} if the mirror must stop, and otherwise if the same message
 * may be right when it is sent again.
 */
final class Intake {
  /** Rows, and the work on them that goes on while their decision is on its way. */
  private record CheckedRows(
      ContentHash hash,
      Exposure rows,
      CompletableFuture<Void> written,
      CompletableFuture<long[]> ownCells) {}

  private final World world;
  private final MirrorRegister register;
  private final MirrorFiles files;
  private final SurveyFollower follower;
  private final Freshness freshness;
  private final RegisterSource upstream;
  private Optional<CheckedRows> undecided = Optional.empty();

  Intake(
      World world,
      MirrorRegister register,
      MirrorFiles files,
      SurveyFollower follower,
      Freshness freshness,
      RegisterSource upstream) {
    this.freshness = freshness;
    this.upstream = upstream;
    this.world = world;
    this.register = register;
    this.files = files;
    this.follower = follower;
  }

  /** Earlier rows are written first, so a disk that refuses them holds the feed back. */
  CompletableFuture<Void> rows(ExposureRecord exposure, byte[] file) {
    Optional<String> lack = MemoryShare.tooLittleFor(exposure);
    freshness.lacksMemory(lack);
    if (lack.isPresent()) {
      // The cluster may yet give the exposure up, so it is pulled again now and then.
      return Futures.within(world.loop(), Timeouts.LASTING, new CompletableFuture<>(), lack::get);
    }
    return undecided
        .map(CheckedRows::written)
        .orElse(CompletableFuture.completedFuture(null))
        .thenApplyAsync(
            _ -> MirrorFiles.checked(exposure, ExposureFile.decodeRows(file)), world.workers())
        .thenAcceptAsync(
            rows ->
                undecided =
                    Optional.of(
                        new CheckedRows(
                            exposure.hash(),
                            rows,
                            files.putRows(exposure, file),
                            CompletableFuture.supplyAsync(
                                () -> DecisionOffsets.ownCells(rows), world.workers()))),
            world.loop());
  }

  CompletableFuture<Void> decided(DecidedExposure exposure, byte[] offsets) {
    register.requireNext(List.of(exposure));
    CheckedRows checked =
        undecided
            .filter(
                it ->
                    it.rows().id() == exposure.id() && it.hash().equals(exposure.exposure().hash()))
            .orElseThrow(
                () -> new Wire.Malformed("exposure " + exposure.id() + " came without its rows"));
    return checked
        .ownCells()
        .thenApplyAsync(
            cells ->
                MirrorFiles.checked(
                    exposure.exposure(),
                    checked.rows(),
                    DecisionOffsets.decode(checked.rows(), cells, offsets)),
            world.workers())
        .thenComposeAsync(
            decision -> {
              follower.feed().passOn(exposure, offsets);
              return store(exposure, checked, decision);
            },
            world.loop());
  }

  /** The slices are cut while the decision is synced, and wait for the tiles in their cache. */
  private CompletableFuture<Void> store(
      DecidedExposure exposure, CheckedRows checked, Decision decision) {
    var _ =
        follower
            .slices()
            .cut(
                files.held(
                    exposure,
                    () -> CompletableFuture.completedFuture(checked.rows()),
                    _ -> CompletableFuture.completedFuture(decision)));
    return CompletableFuture.supplyAsync(() -> ExposureFile.encode(decision), world.files())
        .thenComposeAsync(file -> files.putDecision(exposure, file), world.loop())
        .thenCompose(_ -> checked.written())
        .thenCompose(
            _ -> {
              undecided = Optional.empty();
              return register.add(
                  List.of(row(exposure, decision.shifts(), checked.rows().coverage())));
            });
  }

  /** Their shifts and coverage are in files that the upstream lacks, so its register is read. */
  CompletableFuture<Void> listed(List<DecidedExposure> exposures) {
    register.requireNext(exposures);
    freshness.lacksMemory(Optional.empty());
    return upstream
        .rows(register.end().exposureId(), Lineage.of(exposures.getLast()))
        .thenComposeAsync(
            rows -> {
              List<RegisterRow> next = new ArrayList<>();
              for (RegisterRow row : rows) {
                DecidedExposure listed = exposures.get(next.size());
                if (!row.head().digest().equals(listed.digest())) {
                  throw new Wire.Malformed("the upstream's register is not what it listed");
                }
                next.add(row.isPublished() ? row : row(listed, row.shifts(), row.coverage()));
              }
              List<DecidedExposure> rest = exposures.subList(next.size(), exposures.size());
              CompletableFuture<Void> room = register.add(next);
              return rest.isEmpty() ? room : room.thenCompose(_ -> listed(rest));
            },
            world.loop());
  }

  private static RegisterRow row(DecidedExposure head, int[] shifts, Coverage coverage) {
    return new RegisterRow(head, head.exposure().waitSeconds().isPresent(), shifts, coverage);
  }
}
