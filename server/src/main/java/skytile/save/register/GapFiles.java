package skytile.save.register;

import java.util.List;
import java.util.function.Function;
import skytile.coverage.GapStore;
import skytile.save.ledger.Lineage;
import skytile.save.ledger.RowQuery;
import skytile.wire.Tag;

/**
 * The gaps of each square of the sky that has many visits, in a derived file beside the register's
 * pages. A file names its square and the history that it was made from, and serves no other.
 */
final class GapFiles implements GapStore {
  @Tag("RegisterGaps")
  record Stored(String square, Lineage history, List<Kept> blocks) {}

  @Tag("RegisterNoLimits")
  record StoredRanges(String square, Lineage history, long[] packed) {}

  private static final String ENDING = ".gaps";
  private static final String RANGES_ENDING = ".objects" + ENDING;

  private final RegisterStore store;

  GapFiles(RegisterStore store) {
    this.store = store;
  }

  @Override
  public List<Kept> read(String square) {
    return store
        .skyFiles()
        .readDerived(Stored.class, square + ENDING)
        .filter(it -> it.square().equals(square) && store.continues(it.history()))
        .map(Stored::blocks)
        .orElse(List.of());
  }

  @Override
  public void write(String square, long throughId, List<Kept> blocks) {
    write(square + ENDING, throughId, history -> new Stored(square, history, blocks));
  }

  private void write(String name, long throughId, Function<Lineage, Record> content) {
    store
        .exposures(RowQuery.between(throughId - 1, throughId, 1))
        .forEach(last -> store.skyFiles().writeDerived(name, content.apply(Lineage.of(last))));
  }

  @Override
  public long[] readRanges(String square) {
    return store
        .skyFiles()
        .readDerived(StoredRanges.class, square + RANGES_ENDING)
        .filter(it -> it.square().equals(square) && store.continues(it.history()))
        .map(StoredRanges::packed)
        .orElse(new long[0]);
  }

  @Override
  public void writeRanges(String square, long throughId, long[] packed) {
    write(square + RANGES_ENDING, throughId, history -> new StoredRanges(square, history, packed));
  }
}
