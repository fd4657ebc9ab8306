package skytile.save.register;

import java.util.List;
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

  private static final String ENDING = ".gaps";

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
    store.exposures(RowQuery.between(throughId - 1, throughId, 1)).stream()
        .map(last -> new Stored(square, Lineage.of(last), blocks))
        .forEach(stored -> store.skyFiles().writeDerived(square + ENDING, stored));
  }
}
