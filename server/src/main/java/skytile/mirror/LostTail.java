package skytile.mirror;

import java.util.List;
import java.util.Optional;
import skytile.save.ledger.Lineage;
import skytile.wire.Envelope;
import skytile.world.Disk;

/**
 * Remembers where the register ended when its tail was lost, until the shards have proved to be of
 * the history that the upstream filled it with. If they are of another, a rewind can keep them that
 * far. Any thread may call.
 */
final class LostTail {
  private static final String FILE = "before-lost-tail";

  private final Disk disk;
  private final Optional<Lineage> before;
  private volatile boolean isPending;
  private boolean isOnDisk;

  /** Blocks while it reads the disk. The register has been loaded. */
  LostTail(Mirror.Storage storage) {
    disk = storage.notes();
    List<String> names = disk.list();
    Lineage end = storage.register().end();
    isOnDisk = names.contains(FILE);
    isPending =
        isOnDisk
            || ((storage.register().isTailUnread() || !names.contains("tail"))
                && storage.shards().history().furthest() > end.exposureId());
    before = isOnDisk ? Notes.read(disk, FILE, Lineage.class) : Optional.of(end);
  }

  boolean isPending() {
    return isPending;
  }

  /** Empty if the note cannot be read. */
  Optional<Lineage> before() {
    return before;
  }

  /** Blocks, and comes before any row is added. */
  synchronized void note() {
    if (isPending && !isOnDisk) {
      disk.write(FILE, Envelope.encode(before.orElseThrow()));
      isOnDisk = true;
    }
  }

  /** Blocks. The shards fit the register. */
  synchronized void settle() {
    isPending = false;
    if (isOnDisk) {
      disk.delete(FILE);
      isOnDisk = false;
    }
  }
}
