package skytile.serve.backup;

import java.util.ArrayList;
import java.util.List;
import skytile.cluster.Charter;
import skytile.exposure.Coverage;
import skytile.exposure.ExposureRecord;
import skytile.exposure.Premises;
import skytile.exposure.RegisterRow;
import skytile.save.register.RegisterStore;

/**
 * Fills registers offline, for a load, a backup or a restore. Each is empty, or has the first of
 * the same rows. All rows count as published.
 */
public final class RegisterWriter {
  private final List<RegisterStore> stores;
  private final List<RegisterRow> batch = new ArrayList<>();
  private BackupContents contents;

  public RegisterWriter(Charter charter, List<RegisterStore> stores) {
    this.stores = stores;
    this.contents = BackupContents.empty(charter);
  }

  /** Adds a loaded exposure, with the premises that an upload of it would have got. */
  public void add(ExposureRecord decided, int[] shifts, Coverage coverage) {
    Premises premises = new Premises(contents.nextPast(), List.of(), 0, 0);
    add(
        new RegisterRow(
            contents.next(decided.under(decided.recipe(), premises)), true, shifts, coverage));
  }

  public void add(RegisterRow row) {
    contents = contents.plus(row.head());
    batch.add(row.published(row.head().exposure().waitSeconds()));
    if (batch.size() == RegisterStore.PAGE_ROWS) {
      write();
    }
  }

  private void write() {
    for (RegisterStore store : stores) {
      long held = store.end().exposureId();
      store.append(batch.stream().filter(row -> row.id() > held).toList());
      store.sync();
    }
    batch.clear();
  }

  /** Syncs them, and says what they hold. */
  public BackupContents finish() {
    write();
    return contents;
  }
}
