package skytile.store.migration.proof;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import skytile.cluster.Charter;
import skytile.exposure.ExposureRecord;
import skytile.limit.MemoryShare;
import skytile.store.CurvePosition;
import skytile.store.Region;
import skytile.store.migration.proof.Pass.Batch;
import skytile.store.shard.ShardStore;
import skytile.world.Disk;
import skytile.world.Futures;

/**
 * Proves shards of release 1, which record neither their history nor the settings that made them.
 * It puts every exposure together again, holds it against the register's hash, decides it again,
 * and compares each detection's object, and each object's shard. By induction over the exposures,
 * shards that pass are just what the register's history gives.
 *
 * <p>Shards are in order of object and the check goes by exposure, so the detections go through a
 * scratch folder. If they would fill over half of its free space, the survey takes several {@link
 * Pass passes}, each of which reads the shards again. One step runs at a time.
 */
public final class Migration {
  /** A register, and one replica of every shard. Any thread may call. */
  public interface Survey {
    /** The next few exposures past an id, rising. */
    CompletableFuture<List<ExposureRecord>> exposuresAfter(long id);

    CompletableFuture<ShardStore.Page> page(int shard, Region region, CurvePosition from);
  }

  /** A batch ends with the exposure that reaches this. It is held at 40 bytes a detection. */
  private static final int BATCH_DETECTIONS =
      MemoryShare.rowsAt(MemoryShare.PROCESS_MIB, 1_000_000);

  private static final int BATCH_EXPOSURES = 1000;

  private final Survey survey;
  private final Charter charter;
  private final long through;
  private final Disk scratch;
  private final Executor executor;
  private final CompletableFuture<Optional<String>> found = new CompletableFuture<>();
  private final List<Batch> batches = new ArrayList<>();
  private @Nullable Pass open;

  /** How many batches have passed. */
  private int checked;

  private Migration(Survey survey, Charter charter, long through, Disk scratch, Executor executor) {
    this.survey = survey;
    this.charter = charter;
    this.through = through;
    this.scratch = scratch;
    this.executor = executor;
  }

  /**
   * Checks the shards up to an exposure, and describes the first mismatch, if there is one. A
   * failure says nothing about the shards. The scratch folder is left as it was.
   *
   * @param executor may block, and must not run a step on the thread that gives it
   */
  public static CompletableFuture<Optional<String>> prove(
      Survey survey, Charter charter, long through, Disk scratch, Executor executor) {
    Migration migration = new Migration(survey, charter, through, scratch, executor);
    migration.plan(0);
    return migration.found.whenComplete((_, _) -> migration.closePass());
  }

  /** Cuts the register past an id into batches. The last reaches the end, whatever it lists. */
  private void plan(long after) {
    then(
        survey.exposuresAfter(after),
        listed -> {
          List<ExposureRecord> rows = upTo(listed, through);
          long start = after;
          long detections = 0;
          for (int row = 0; row < rows.size(); row++) {
            detections += rows.get(row).detections();
            if (detections >= BATCH_DETECTIONS
                || (row + 1) % BATCH_EXPOSURES == 0
                || row == rows.size() - 1) {
              batches.add(new Batch(start, rows.get(row).id(), detections));
              start = rows.get(row).id();
              detections = 0;
            }
          }
          if (!rows.isEmpty()) {
            plan(start);
            return;
          }
          if (after < through) {
            batches.add(new Batch(after, through, 0));
          }
          startPass();
        });
  }

  private void startPass() {
    closePass();
    if (checked == batches.size()) {
      found.complete(Optional.empty());
      return;
    }
    long room = scratch.freeBytes() / 2 - batches.get(checked).scratchBytes();
    int end = checked + 1;
    while (end < batches.size() && batches.get(end).scratchBytes() <= room) {
      room -= batches.get(end++).scratchBytes();
    }
    Pass pass = new Pass(charter, List.copyOf(batches.subList(checked, end)), scratch);
    open = pass;
    read(pass, 0, CurvePosition.at(0));
  }

  /** Reads from a place in a shard to the end of the last shard. */
  private void read(Pass pass, int shard, CurvePosition from) {
    then(
        survey.page(shard, Region.ofExposures(0, pass.through()), from),
        page -> {
          if (endsWith(pass.add(shard, page.curves()))) {
            return;
          }
          if (!page.next().equals(CurvePosition.END)) {
            read(pass, shard, page.next());
          } else if (shard + 1 < charter.shards()) {
            read(pass, shard + 1, CurvePosition.at(0));
          } else {
            pass.finish();
            check(pass, new ArrayList<>());
          }
        });
  }

  /**
   * Checks the rest of the pass's batches.
   *
   * @param rows those of the next batch that have been read from the register so far
   */
  private void check(Pass pass, List<ExposureRecord> rows) {
    Batch batch = batches.get(checked);
    then(
        survey.exposuresAfter(rows.isEmpty() ? batch.after() : rows.getLast().id()),
        listed -> {
          if (rows.addAll(upTo(listed, batch.through())) && rows.getLast().id() < batch.through()) {
            check(pass, rows);
          } else if (!endsWith(pass.check(batch, rows))) {
            checked++;
            if (batch.through() < pass.through()) {
              check(pass, new ArrayList<>());
            } else {
              startPass();
            }
          }
        });
  }

  private static List<ExposureRecord> upTo(List<ExposureRecord> rows, long lastId) {
    return rows.stream().takeWhile(row -> row.id() <= lastId).toList();
  }

  private boolean endsWith(Optional<String> mismatch) {
    return mismatch.isPresent() && found.complete(mismatch);
  }

  private <T> void then(CompletableFuture<T> answer, Consumer<T> step) {
    Futures.listen(answer.thenAcceptAsync(step, executor), _ -> {}, found::completeExceptionally);
  }

  private void closePass() {
    Pass last = open;
    open = null;
    if (last != null) {
      last.close();
    }
  }
}
