package skytile.archive;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import skytile.alert.Recipe;
import skytile.association.Association;
import skytile.association.KnownObjects;
import skytile.cluster.Charter;
import skytile.exposure.Column;
import skytile.exposure.Coverage;
import skytile.exposure.Decision;
import skytile.exposure.DecisionHash;
import skytile.exposure.Exposure;
import skytile.exposure.ExposureRecord;
import skytile.exposure.Rider;
import skytile.match.ExposureBatch;
import skytile.save.register.RegisterStore;
import skytile.serve.backup.BackupContents;
import skytile.serve.backup.RegisterWriter;
import skytile.store.shard.Store;

/**
 * Makes the shards that ingesting some exposures would, with no cluster, by the resolver's and the
 * tiles' own code. A decision near an edge can hang on any other shard's objects, so it decides
 * every detection, whichever shards it makes.
 */
public final class Loader {
  /** One node's store, which is empty, and the shards that it is to hold. */
  public record Target(Store store, List<Integer> shards) {}

  private interface Rows {
    void add(ExposureRecord decided, int[] shifts, Coverage coverage);
  }

  private record Prepared(ExposureRecord record, Association association) {}

  private static final int PREPARED_AHEAD = 3;

  /** Each holds a whole exposure of the grid, 36 MB. */
  private static final int MAX_HASHING_THREADS = 16;

  private final Charter charter;
  private final StarGrid grid;
  private final boolean wholeRegister;
  private final LongConsumer progress;

  /**
   * Prepares to load a grid, and then other exposures.
   *
   * @param wholeRegister needed by a node that may found the cluster. It takes hashing the whole
   *     grid, of which any other node makes only its own share.
   * @param progress hears each exposure's id
   */
  public Loader(Charter charter, StarGrid grid, boolean wholeRegister, LongConsumer progress) {
    grid.check(charter);
    this.charter = charter;
    this.grid = grid;
    this.wholeRegister = wholeRegister;
    this.progress = progress;
  }

  /**
   * The exposures are valid, and their ids rise from the grid's last. Their extras are in these
   * columns, and the withdrawals are of them.
   */
  public BackupContents load(
      Stream<Exposure> exposures,
      List<Column> columns,
      List<PastWithdrawal> withdrawals,
      List<Target> targets,
      List<RegisterStore> registers,
      Store scratch) {
    RegisterWriter writer = new RegisterWriter(charter, registers);
    writer.declare(columns);
    DueWithdrawals due = new DueWithdrawals(withdrawals);
    Map<Long, ExposureRecord> withdrawn = new HashMap<>();
    int firstStars = grid.emptyExposures() + 1;
    IntStream.range(1, firstStars)
        .forEach(id -> writer.add(gridRecord(id), new int[0], Coverage.NONE));
    boolean isSpared = !wholeRegister && grid.exposures() > firstStars;
    List<ExposureRecord> spared = new ArrayList<>();
    Rows register = isSpared ? (record, _, _) -> spared.add(record) : writer::add;
    gridRegister(isSpared ? grid.exposures() : firstStars)
        .forEach(record -> register.add(record, new int[0], Coverage.NONE));
    try (LoadedShards shards = new LoadedShards(charter, targets, scratch)) {
      gridIds(Math.min(firstStars, Math.max(1, grid.exposures())))
          .gather(
              Gatherers.mapConcurrent(
                  PREPARED_AHEAD, id -> grid.exposure(id, charter, shards::owns)))
          .forEachOrdered(
              rows -> {
                shards.append(rows, grid.decision(rows));
                progress.accept(rows.id());
              });
      exposures
          .gather(Gatherers.mapConcurrent(PREPARED_AHEAD, this::prepare))
          .forEachOrdered(
              next -> {
                Decision decision = decide(next.association(), shards);
                shards.append(next.association().exposure(), decision);
                Exposure rows = next.association().exposure();
                ExposureRecord record = decided(next.record(), rows, decision);
                writer.order(riders(due.takeBefore(record.id()), withdrawn));
                if (due.concern(record.id())) {
                  withdrawn.put(record.id(), record);
                }
                register.add(record, decision.shifts(), rows.coverage());
                progress.accept(next.record().id());
              });
      shards.flush();
    }
    writer.order(riders(due.takeRest(), withdrawn));
    return writer.finish().sparing(isSpared ? grid.exposures() : 0, spared);
  }

  private static List<Rider> riders(List<PastWithdrawal> due, Map<Long, ExposureRecord> loaded) {
    return due.stream()
        .<Rider>map(
            it ->
                Rider.Withdrawal.of(
                    requireNonNull(loaded.get(it.exposureId())), it.chips(), it.reason()))
        .toList();
  }

  private Stream<Integer> gridIds(int first) {
    return IntStream.rangeClosed(first, grid.exposures()).boxed();
  }

  private List<ExposureRecord> gridRegister(int first) {
    int threads = Math.min(MAX_HASHING_THREADS, Runtime.getRuntime().availableProcessors());
    return gridIds(first).gather(Gatherers.mapConcurrent(threads, this::gridRecord)).toList();
  }

  private ExposureRecord gridRecord(int id) {
    Exposure all = grid.exposure(id, charter, _ -> true);
    return decided(ExposureRecord.of(all, Recipe.NEWEST), all, grid.decision(all));
  }

  private Prepared prepare(Exposure exposure) {
    return new Prepared(
        ExposureRecord.of(exposure, Recipe.NEWEST),
        Association.prepare(exposure, charter.matchRadiusArcsec(), Recipe.NEWEST));
  }

  private static ExposureRecord decided(ExposureRecord saved, Exposure rows, Decision decision) {
    return saved.decided(saved.recipe(), DecisionHash.of(rows, decision), decision.newObjects());
  }

  /** The scratch store lacks the grid, so the grid itself answers for the shards that go there. */
  private Decision decide(Association next, LoadedShards shards) {
    ExposureBatch batch = new ExposureBatch(charter, List.of(next));
    List<KnownObjects> proposed =
        batch.patches(batch.shards()).parallelStream()
            .flatMap(
                asked ->
                    Stream.of(
                        shards.objects(asked.shard(), asked.area()),
                        shards.owns(asked.shard())
                            ? KnownObjects.NONE
                            : asked.area().select(grid.objectsIn(asked.area().ranges()))))
            .toList();
    return batch.decide(proposed).getFirst();
  }
}
