package skytile.serve.backup;

import java.util.List;
import java.util.Optional;
import skytile.cluster.Charter;
import skytile.exposure.DecidedExposure;
import skytile.mirror.Settlement;
import skytile.save.ledger.Lineage;
import skytile.save.ledger.Register;
import skytile.save.ledger.RowQuery;
import skytile.save.register.RegisterStore;
import skytile.save.register.RegisterSummary;
import skytile.world.Invariants;
import skytile.world.Unavailable;

/**
 * Describes a settled mirror as a restore would, so that a cluster is founded on it in the same
 * way.
 */
public final class PromotedContents {
  private PromotedContents() {}

  /** Blocks while it reads the register. */
  public static BackupContents of(
      Charter charter, RegisterStore register, Settlement.Outcome settled) {
    long through = settled.position().exposureId();
    try {
      return of(
          charter,
          settled,
          RegisterSummary.of(register, through),
          register.exposures(RowQuery.latest(through, 1)).getFirst());
    } catch (Unavailable e) {
      throw new Unavailable(e.getMessage() + "." + Settlement.REMEDY);
    }
  }

  private static BackupContents of(
      Charter charter, Settlement.Outcome settled, RegisterSummary rows, DecidedExposure last) {
    Invariants.check(
        Lineage.of(last).equals(settled.position()), "the register leads to the shards");
    var base = new Register.Base(last, rows.totals().alerts(), rows.riders());
    return new BackupContents(
        charter,
        Optional.of(base),
        rows.totals().exposures(),
        0,
        List.of(),
        Optional.of(settled.outlook()),
        List.of(),
        Optional.empty());
  }
}
