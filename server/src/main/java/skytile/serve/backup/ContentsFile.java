package skytile.serve.backup;

import java.util.HexFormat;
import java.util.Optional;
import skytile.store.CorruptData;
import skytile.wire.Envelope;
import skytile.world.Disk;

/**
 * One of a folder's files of {@link BackupContents}. The only way back from an upgrade is the
 * backup that the earlier release took, and a backup changes no other file that a restore needs. So
 * a file in an earlier format is never replaced: the newer one lies beside it, and is named for its
 * checksum. Should that release ever write into the folder again, its own file is thus the newest.
 */
record ContentsFile(String name, byte[] bytes) {
  static Optional<ContentsFile> newestIn(Disk folder) {
    return read(folder, BackupContents.FILE).map(it -> it.orLater(folder));
  }

  static void supersede(Disk folder, byte[] next) {
    String name =
        newestIn(folder)
            .map(it -> it.format() < Envelope.formatOf(next) ? it.successor() : it.name)
            .orElse(BackupContents.FILE);
    folder.write(name, next);
  }

  BackupContents decode() {
    return Envelope.decode(BackupContents.class, bytes, "the file " + name).orElseThrow();
  }

  private static Optional<ContentsFile> read(Disk folder, String name) {
    Optional<byte[]> found = folder.read(name);
    if (found.filter(it -> !Envelope.isIntact(it)).isPresent()) {
      throw new CorruptData("the file " + name + " fails its checksum");
    }
    return found.map(bytes -> new ContentsFile(name, bytes));
  }

  private ContentsFile orLater(Disk folder) {
    return read(folder, successor())
        .filter(it -> it.format() > format())
        .map(it -> it.orLater(folder))
        .orElse(this);
  }

  private String successor() {
    return BackupContents.FILE + "-after-" + HexFormat.of().formatHex(bytes, 0, Integer.BYTES);
  }

  private byte format() {
    return Envelope.formatOf(bytes);
  }
}
