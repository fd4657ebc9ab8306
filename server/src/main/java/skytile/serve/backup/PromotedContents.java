package skytile.serve.backup;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Gatherers;
import skytile.cluster.Charter;
import skytile.exposure.DecidedExposure;
import skytile.exposure.Premises;
import skytile.mirror.Settlement;
import skytile.save.ledger.Loss;
import skytile.save.ledger.Outlook;
import skytile.save.ledger.RowQuery;
import skytile.save.register.RegisterStore;
import skytile.world.Invariants;
import skytile.world.Unavailable;

/**
 * Describes a settled mirror as a restore would, so that a cluster is founded on it in the same
 * way.
 */
public final class PromotedContents {
  private static final int PAGES_AT_ONCE = 16;

  private PromotedContents() {}

  /**
   * Blocks while it reads the heads of the whole register, since a mirror keeps no totals.
   *
   * @param stated what the operator knows of this loss
   */
  public static BackupContents of(
      Charter charter, RegisterStore register, Settlement.Outcome settled, Loss stated) {
    long through = settled.position().exposureId();
    Deque<RowQuery> pages = new ArrayDeque<>();
    for (long end = through; end > 0; end = pages.getFirst().after()) {
      pages.addFirst(
          RowQuery.between(register.lastPageEndUpTo(end - 1).exposureId(), end, Integer.MAX_VALUE));
    }
    Iterator<List<DecidedExposure>> read =
        pages.stream()
            .gather(Gatherers.mapConcurrent(PAGES_AT_ONCE, page -> read(register, page)))
            .iterator();
    Loss loss = stated.or(new Loss(0, settled.lastKnown() > through ? settled.lastKnown() : 0));
    BackupContents contents = BackupContents.empty(charter);
    Outlook outlook = settled.outlook();
    while (read.hasNext()) {
      for (DecidedExposure row : read.next()) {
        contents = contents.plus(row);
        // A row can overtake the news of a loss. Nothing bounds that one, so it covers every row.
        while (outlook.losses().size()
            < row.exposure().premises().map(Premises::losses).orElse(0)) {
          outlook = outlook.after(loss.or(new Loss(0, through)));
        }
      }
    }
    Invariants.check(
        contents.lineage().equals(settled.position()), "the register leads to the shards");
    return contents.with(outlook).after(loss);
  }

  private static List<DecidedExposure> read(RegisterStore register, RowQuery page) {
    try {
      return register.exposures(page);
    } catch (Unavailable e) {
      throw new Unavailable(e.getMessage() + "." + Settlement.REMEDY);
    }
  }
}
