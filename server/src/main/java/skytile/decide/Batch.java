package skytile.decide;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import skytile.exposure.ExposureRecord;
import skytile.exposure.Footprint;
import skytile.exposure.HistoryDigest;
import skytile.match.MatchedBatch;
import skytile.save.files.FileName;
import skytile.save.ledger.Command;
import skytile.save.ledger.EarlierRelease;
import skytile.save.ledger.PayloadWrites;
import skytile.sky.Cone;
import skytile.sky.Vector;
import skytile.world.Futures;
import skytile.world.Scheduler;
import skytile.world.World;

/**
 * The exposures past {@code after}, up to {@code through}, on their way into one entry of the log.
 * Once they are matched, their decisions are stored. Once they are saved too, the entry is ready.
 */
final class Batch {
  /** An object is within 15 arcsec of a row that reads it or adds to it. */
  private static final double MARGIN_ARCSEC = 30;

  final long after;
  final long through;

  /** As {@link ExposureRecord#bulk}. */
  long bulk;

  /** The rows that it was begun on, if those were still being saved. */
  final Optional<FileName> foreseen;

  /** Those that its exposures are matched by. For rows that are being saved, it is a guess. */
  final List<Integer> recipes;

  /** The node that matches it, and its name there. */
  final int node;

  final long key;

  /** The matching of the later batches that ask that node what this one adds. */
  final List<CompletableFuture<MatchedBatch>> readers = new ArrayList<>();

  /** The last of the earlier batches that it asks, by its key. */
  OptionalLong lastAsked = OptionalLong.empty();

  /** Where its rows lie. Until they are saved, that may be anywhere. */
  List<Cone> sky = List.of(new Cone(Vector.of(0, 0), Cone.WHOLE_SKY_ARCSEC));

  final CompletableFuture<MatchedBatch> matched = new CompletableFuture<>();
  final CompletableFuture<List<ExposureRecord>> saved = new CompletableFuture<>();

  /** The digest that the ledger will have after it. */
  final CompletableFuture<HistoryDigest> end;

  final CompletableFuture<Command.Decide> entry;
  boolean isAppended;

  Batch(
      long after,
      long through,
      long bulk,
      Optional<FileName> foreseen,
      List<Integer> recipes,
      CompletableFuture<HistoryDigest> follows,
      int cuts,
      int node,
      World world,
      PayloadWrites writes) {
    this.node = node;
    this.key = world.random().nextLong();
    this.after = after;
    this.through = through;
    this.bulk = bulk;
    this.foreseen = foreseen;
    this.recipes = recipes;
    end =
        matched.thenCompose(
            made -> follows.thenCombine(saved, (digest, records) -> chain(digest, records, made)));
    entry =
        matched
            .thenCompose(made -> store(made, follows, cuts, world.loop(), writes))
            .thenCompose(decide -> end.thenApply(_ -> decide));
  }

  /** The ledger has these. */
  void isSavedAs(List<ExposureRecord> records) {
    bulk = records.stream().mapToLong(ExposureRecord::bulk).sum();
    sky = skyOf(records);
    saved.complete(records);
  }

  /** Cones that hold every object that these exposures could read or add to. */
  static List<Cone> skyOf(List<ExposureRecord> records) {
    return records.stream().map(one -> withinReach(one.footprint())).toList();
  }

  private static Cone withinReach(Footprint rows) {
    return new Cone(Vector.of(rows.ra(), rows.dec()), rows.radiusDeg() * 3600 + MARGIN_ARCSEC);
  }

  /** False only if it shares no object with a batch that lies there. */
  boolean isNear(List<Cone> other) {
    return sky.stream().anyMatch(own -> other.stream().anyMatch(own::nears));
  }

  private static HistoryDigest chain(
      HistoryDigest before, List<ExposureRecord> records, MatchedBatch made) {
    HistoryDigest digest = before;
    for (int i = 0; i < records.size(); i++) {
      ExposureRecord decided =
          records
              .get(i)
              .decided(
                  EarlierRelease.LAST_RECIPE,
                  made.hashes().get(i),
                  OptionalInt.of(made.newObjects()[i]));
      digest = digest.then(decided);
    }
    return digest;
  }

  private CompletableFuture<Command.Decide> store(
      MatchedBatch made,
      CompletableFuture<HistoryDigest> follows,
      int cuts,
      Scheduler loop,
      PayloadWrites writes) {
    return made.stored()
        .map(CompletableFuture::completedFuture)
        .orElseGet(() -> Futures.on(loop, () -> writes.decisions(through, made.file())))
        .thenCompose(
            stored ->
                follows.thenApply(
                    digest ->
                        new Command.Decide(
                            after,
                            through,
                            cuts,
                            EarlierRelease.LAST_RECIPE,
                            Optional.of(stored),
                            made.sizes(),
                            made.hashes(),
                            made.newObjects(),
                            Optional.of(digest))));
  }
}
