package skytile.mirror;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import skytile.cluster.Charter;
import skytile.exposure.DecidedExposure;
import skytile.exposure.Decision;
import skytile.exposure.Exposure;
import skytile.exposure.ExposureFile;
import skytile.exposure.ExposureRecord;
import skytile.exposure.Slice;
import skytile.limit.MemoryShare;
import skytile.publish.feed.ExposureFiles;
import skytile.save.access.SliceService;
import skytile.save.access.Slicer;
import skytile.save.ledger.Lineage;
import skytile.save.ledger.RowQuery;
import skytile.wire.Wire;
import skytile.world.BoundedCache;
import skytile.world.Futures;
import skytile.world.World;

/** Gives a mirror's tiles their slices from its exposure files, as a voter does from its log. */
final class MirrorSlices {
  private static final int MAX_EXPOSURES = 256;
  private static final int MAX_DETECTIONS = MemoryShare.rowsAt(MemoryShare.PROCESS_MIB, 400_000);
  private static final long CACHE_BYTES = MemoryShare.SLICE_CACHE.bytes();
  private static final int BYTES_A_DETECTION = 64;

  private final World world;
  private final MirrorRegister register;
  private final MirrorFiles files;
  private final Freshness freshness;
  private final MirrorLedger ledger;
  private final BoundedCache<Long, List<Optional<Slice>>> cuts = new BoundedCache<>(CACHE_BYTES);

  MirrorSlices(
      World world,
      MirrorRegister register,
      MirrorFiles files,
      Freshness freshness,
      MirrorLedger ledger) {
    this.world = world;
    this.register = register;
    this.files = files;
    this.freshness = freshness;
    this.ledger = ledger;
  }

  /** Cuts an exposure that has just come, and keeps its slices for the tiles. */
  CompletableFuture<List<Optional<Slice>>> cut(
      ExposureRecord exposure, Exposure rows, byte[] decisionFile) {
    return CompletableFuture.supplyAsync(
        () -> cutNow(exposure, rows, decisionFile), world.workers());
  }

  private List<Optional<Slice>> cutNow(
      ExposureRecord exposure, Exposure rows, byte[] decisionFile) {
    Charter charter = register.charter();
    Decision decision = ExposureFile.decodeDecision(decisionFile);
    if (decision.objectIds().length != rows.size()) {
      throw new Wire.Malformed("the decision does not cover exposure " + rows.id());
    }
    if (exposure.decision().filter(hash -> !hash.names(rows, decision)).isPresent()) {
      throw new Wire.Malformed(
          "exposure " + rows.id() + " came with another decision than its own");
    }
    List<Optional<Slice>> slices = Slicer.cut(charter, rows, decision);
    cuts.put(rows.id(), slices, (long) (rows.size() + charter.shards()) * BYTES_A_DETECTION);
    return slices;
  }

  CompletableFuture<SliceService.Followed> follow(SliceService.Follow request) {
    return register
        .rows()
        .read(RowQuery.between(request.after(), request.within().exposureId(), MAX_EXPOSURES))
        .thenCompose(exposures -> follow(request, exposures));
  }

  private CompletableFuture<SliceService.Followed> follow(
      SliceService.Follow request, List<DecidedExposure> exposures) {
    List<DecidedExposure> batch = new ArrayList<>();
    long detections = 0;
    for (DecidedExposure next : exposures) {
      detections += next.exposure().detections();
      if (!files.holds(next) || (!batch.isEmpty() && detections > MAX_DETECTIONS)) {
        break;
      }
      batch.add(next);
    }
    if (batch.isEmpty()) {
      ledger.lacksFilesAfter(request.after());
      // A copy that ended before the last exposure without files would have to be made again.
      return freshness.isReachedBy(ledger.decided().last())
          ? CompletableFuture.completedFuture(new SliceService.Followed.Trimmed())
          : Futures.unavailable("the register is still being copied");
    }
    return Futures.all(batch.stream().map(this::slices).toList())
        .thenApply(
            cuts ->
                new SliceService.Followed.Slices(
                    Lineage.of(batch.getLast()),
                    request.shards().stream()
                        .map(
                            shard -> cuts.stream().flatMap(cut -> cut.get(shard).stream()).toList())
                        .toList()));
  }

  private CompletableFuture<List<Optional<Slice>>> slices(DecidedExposure exposure) {
    List<Optional<Slice>> known = cuts.get(exposure.id());
    return known != null
        ? CompletableFuture.completedFuture(known)
        : files
            .rows(exposure.exposure())
            .thenCombineAsync(
                files.decision(exposure),
                (rows, decision) ->
                    cutNow(
                        exposure.exposure(), ExposureFile.decodeRows(bytes(rows)), bytes(decision)),
                world.workers());
  }

  private static byte[] bytes(ExposureFiles.Stored file) {
    return ((ExposureFiles.Stored.Held) file).bytes();
  }
}
