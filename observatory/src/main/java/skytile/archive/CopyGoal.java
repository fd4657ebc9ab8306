package skytile.archive;

import java.util.Optional;
import skytile.cluster.Charter;
import skytile.save.ledger.Lineage;
import skytile.serve.backup.BackupContents;
import skytile.wire.Envelope;
import skytile.world.Disk;

/**
 * Where the copy in a folder ends. It is written before anything else, so a copy that was cut short
 * is gone on with only for the same history.
 */
record CopyGoal(Charter charter, Lineage end) {
  static final String FILE = "goal";

  static CopyGoal of(BackupContents contents) {
    return new CopyGoal(contents.charter(), contents.lineage());
  }

  /** Empty if it is missing or damaged. */
  static Optional<CopyGoal> read(Disk folder) {
    return folder
        .read(FILE)
        .flatMap(bytes -> Envelope.decode(CopyGoal.class, bytes, "the file " + FILE));
  }

  static void delete(Disk folder) {
    folder.delete(FILE);
    folder.syncFolder();
  }

  boolean isIn(Disk folder) {
    return read(folder).equals(Optional.of(this));
  }

  void write(Disk folder) {
    folder.write(FILE, Envelope.encode(this));
  }
}
