package skytile.serve.backup;

import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import skytile.exposure.RegisterRow;
import skytile.save.ledger.Lineage;
import skytile.save.register.RegisterSource;
import skytile.save.register.RegisterStore;
import skytile.store.replica.ShardCopy;
import skytile.world.Unavailable;

/**
 * A whole survey as of one exposure, to be read from a running cluster or from a backup.
 *
 * @param pages gives the shards as of that exposure, or of any earlier one
 */
public record SurveySnapshot(
    BackupContents contents, ShardCopy.Source pages, RegisterSource register) {

  public List<Integer> allShards() {
    return IntStream.range(0, contents.charter().shards()).boxed().toList();
  }

  /** Whether its history passes through this position. */
  public boolean continues(Lineage position) {
    long id = position.exposureId();
    return id == 0
        || (id <= contents.through()
            && Lineage.of(register.rows(id - 1, contents.lineage()).join().getFirst().head())
                .equals(position));
  }

  /** Reads the register, by rising id. */
  public void forEachRow(Consumer<RegisterRow> action) {
    forEachPage(0, contents.lineage(), rows -> rows.forEach(action));
  }

  /** Reads the register past an exposure, up to a position of its history. */
  public void forEachPage(long afterId, Lineage end, Consumer<List<RegisterRow>> action) {
    for (long after = afterId; after < end.exposureId(); ) {
      List<RegisterRow> rows = register.rows(after, end).join();
      action.accept(rows);
      after = rows.getLast().id();
    }
  }

  /** Fills these registers, which are empty or hold the start of its own. */
  public void copyRegister(List<RegisterStore> stores) {
    copyRegister(stores, contents.lineage());
  }

  /** The same, up to a position of its history. */
  public void copyRegister(List<RegisterStore> stores, Lineage end) {
    stores.forEach(SurveySnapshot::keepReadable);
    RegisterWriter writer = new RegisterWriter(contents.charter(), stores);
    forEachPage(0, end, rows -> rows.forEach(writer::add));
    writer.finish();
  }

  /** Sets aside what an earlier try has left, from the first page that does not read back. */
  private static void keepReadable(RegisterStore store) {
    long through = store.end().exposureId();
    long after = 0;
    try {
      while (after < through) {
        after = store.rows(after, through).getLast().id();
      }
    } catch (Unavailable _) {
      store.cutAfter(after);
    }
  }
}
