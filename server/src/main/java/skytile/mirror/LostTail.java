package skytile.mirror;

import java.util.List;
import java.util.Optional;
import skytile.save.ledger.Lineage;
import skytile.save.ledger.StoredHistory;
import skytile.save.register.RegisterStore;
import skytile.wire.Envelope;
import skytile.world.Disk;

/**
 * Remembers where the register ended when its tail was lost, until the shards and the decision
 * files have proved to be of the history that the upstream filled it with. If they are of another,
 * a rewind can keep them that far. Any thread may call.
 */
final class LostTail {
  static final String WORDS =
      "this mirror's file register/tail is missing or damaged, or was until lately. It has the"
          + " newest exposures, with their withdrawals and columns.";

  private static final String FILE = "before-lost-tail";

  private final Disk disk;

  /** Empty if the note cannot be read. */
  private final Optional<Lineage> before;

  private final DecisionNames decisions;
  private volatile boolean isPending;
  private boolean isOnDisk;

  /** Blocks while it reads the disk. The register has been loaded. */
  LostTail(Mirror.Storage storage) {
    disk = storage.notes();
    List<String> names = disk.list();
    Lineage end = storage.register().end();
    isOnDisk = names.contains(FILE);
    boolean isLost = isOnDisk || storage.register().isTailUnread() || !names.contains("tail");
    decisions =
        isLost ? DecisionNames.after(end.exposureId(), storage.exposures()) : DecisionNames.NONE;
    isPending =
        isOnDisk
            || (isLost
                && Math.max(decisions.last(), storage.shards().history().furthest())
                    > end.exposureId());
    before = isOnDisk ? Notes.read(disk, FILE, Lineage.class) : Optional.of(end);
  }

  boolean isPending() {
    return isPending;
  }

  /** What the files tell of the rows that were lost, and had not come back by this start. */
  DecisionNames decisions() {
    return decisions;
  }

  /** How far the register is known to be of the shards' history. */
  Lineage vouchedThrough(RegisterStore register, StoredHistory stored) {
    if (isPending) {
      return before.filter(it -> Fork.has(register, it)).orElse(Lineage.NONE);
    }
    return Fork.hasAll(register, stored) ? register.end() : Lineage.NONE;
  }

  /** Blocks, and comes before any row is added. */
  synchronized void note() {
    if (isPending && !isOnDisk) {
      disk.write(FILE, Envelope.encode(before.orElseThrow()));
      isOnDisk = true;
    }
  }

  /** Blocks. The shards and the files fit the register. */
  synchronized void settle() {
    isPending = false;
    if (isOnDisk) {
      disk.delete(FILE);
      isOnDisk = false;
    }
  }
}
