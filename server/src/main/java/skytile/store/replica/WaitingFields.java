package skytile.store.replica;

import java.util.List;
import java.util.function.Consumer;
import skytile.exposure.ExposureRecord;
import skytile.exposure.Footprint;
import skytile.save.access.LedgerClient;
import skytile.sky.Pointing;
import skytile.world.Futures;
import skytile.world.Scheduler;

/**
 * In a backlog, names the fields of the next exposures to be decided, so that they can be read
 * ahead. Their rows say where they are. The control thread owns this.
 */
public final class WaitingFields {
  /** With fewer, the next exposure is being decided already. */
  private static final int LEAST_BACKLOG = 3;

  private final Scheduler loop;
  private final LedgerClient ledger;
  private final Consumer<Pointing> reader;
  private long namedThrough;
  private boolean isAsking;

  public WaitingFields(Scheduler loop, LedgerClient ledger, Consumer<Pointing> reader) {
    this.loop = loop;
    this.ledger = ledger;
    this.reader = reader;
  }

  /** Call it with each exposure that is decided. */
  public void advance(long decided) {
    if (!isAsking
        && ledger.lastWatermarks().backlog() >= LEAST_BACKLOG
        && ledger.lastWatermarks().lastSaved() > Math.max(decided, namedThrough)) {
      isAsking = true;
      Futures.listen(
          loop,
          ledger.peekAtExposures(decided + 1, Pointings.MAX_FIELDS),
          this::name,
          _ -> isAsking = false);
    }
  }

  private void name(List<ExposureRecord> next) {
    isAsking = false;
    for (ExposureRecord exposure : next) {
      if (exposure.id() > namedThrough && exposure.detections() > 0) {
        Footprint field = exposure.footprint();
        reader.accept(new Pointing(field.ra(), field.dec(), field.radiusDeg()));
      }
      namedThrough = Math.max(namedThrough, exposure.id());
    }
  }
}
