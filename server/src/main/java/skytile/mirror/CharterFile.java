package skytile.mirror;

import java.util.Optional;
import skytile.cluster.Charter;
import skytile.wire.Envelope;
import skytile.wire.StoredFormat;
import skytile.world.Disk;

/**
 * A mirror's copy of the survey's charter. Its format also says that the folder keeps {@link
 * OutlookFiles}, so that their absence is not taken for a mirror of release 3. Calls block.
 */
final class CharterFile {
  private static final String FILE = "charter";

  private CharterFile() {}

  static Optional<Charter> read(Disk disk) {
    return Notes.read(disk, FILE, Charter.class);
  }

  static boolean isOfEarlierRelease(Disk disk) {
    return Notes.attempt(FILE, () -> disk.read(FILE))
        .filter(bytes -> Envelope.isInFormat(bytes, StoredFormat.CURRENT))
        .isPresent();
  }

  static void write(Disk disk, Charter charter) {
    disk.write(FILE, Envelope.encode(charter, StoredFormat.NOT_FOR_RELEASE_3));
  }
}
