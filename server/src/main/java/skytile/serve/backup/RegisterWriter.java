package skytile.serve.backup;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import skytile.alert.Recipe;
import skytile.cluster.Charter;
import skytile.exposure.Column;
import skytile.exposure.Coverage;
import skytile.exposure.Edition;
import skytile.exposure.ExposureRecord;
import skytile.exposure.Premises;
import skytile.exposure.RegisterRow;
import skytile.exposure.Rider;
import skytile.save.ledger.Outlook;
import skytile.save.register.RegisterStore;

/**
 * Fills registers offline, for a load, a backup or a restore. Each is empty, or has the first of
 * the same rows. All rows count as published.
 */
public final class RegisterWriter {
  private final List<RegisterStore> stores;
  private final List<RegisterRow> batch = new ArrayList<>();
  private BackupContents contents;
  private List<Rider> waiting = List.of();
  private List<Column> columns = List.of();

  public RegisterWriter(Charter charter, List<RegisterStore> stores) {
    this.stores = stores;
    this.contents = BackupContents.empty(charter);
  }

  /** Declares columns, which wait for the next loaded exposure, or else for the cluster's first. */
  public void declare(List<Column> declared) {
    columns = declared;
    order(declared.stream().<Rider>map(Rider.NewColumn::new).toList());
  }

  /** Adds to the riders that wait in the same way. */
  public void order(List<Rider> riders) {
    waiting = Stream.concat(waiting.stream(), riders.stream()).toList();
  }

  /** Adds a loaded exposure, with the premises that an upload of it would have got. */
  public void add(ExposureRecord decided, int[] shifts, Coverage coverage) {
    Premises premises =
        new Premises(contents.nextPast(), waiting, 0, Edition.markOf(columns), true);
    waiting = List.of();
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
    Edition edition = new Edition(Recipe.NEWEST, columns);
    List<Rider.Carried> declared =
        contents.base().stream()
            .flatMap(it -> it.riders().stream())
            .filter(Rider.Carried::isColumn)
            .toList();
    return waiting.isEmpty()
        ? contents
        : contents.with(new Outlook(0, edition, declared, waiting, List.of()));
  }
}
