package skytile.mirror;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import skytile.exposure.DecidedExposure;
import skytile.exposure.Edition;
import skytile.save.ledger.Outlook;
import skytile.save.ledger.RowQuery;
import skytile.save.register.RegisterStore;
import skytile.wire.Envelope;
import skytile.world.Disk;

/**
 * A mirror's {@link Outlook} on its disk. Once the cluster is gone nothing else has it, so it is
 * kept twice. The spare is written first and read last, and so is never the older. Calls block.
 */
final class OutlookFiles {
  static final String FILE = "outlook";
  static final String SPARE = "outlook-spare";

  private OutlookFiles() {}

  /**
   * Empty if it is lost, or was never heard.
   *
   * @param register which is loaded
   */
  static Optional<Outlook> read(Disk disk, RegisterStore register) {
    return Stream.of(FILE, SPARE)
        .flatMap(name -> Notes.read(disk, name, Outlook.class).stream())
        .filter(it -> !isOlderThan(register, it))
        .findFirst()
        .or(
            () ->
                Optional.of(Outlook.EARLIER)
                    .filter(it -> neverHadOne(disk) && !isOlderThan(register, it)));
  }

  private static boolean neverHadOne(Disk disk) {
    return disk.list().stream().noneMatch(name -> name.startsWith(FILE) && !name.endsWith(".draft"))
        && CharterFile.isOfEarlierRelease(disk);
  }

  /** A row's recipe and columns are written here before the row, so this shows a swapped file. */
  private static boolean isOlderThan(RegisterStore register, Outlook outlook) {
    Edition edition = outlook.edition();
    return register.fromTail(RowQuery.latest(register.end().exposureId(), 1)).stream()
        .flatMap(List::stream)
        .map(DecidedExposure::exposure)
        .anyMatch(last -> last.recipe() > edition.recipe() || edition.backAt(last).isEmpty());
  }

  static boolean bothHold(Disk disk, Outlook outlook) {
    return Stream.of(FILE, SPARE)
        .allMatch(name -> Notes.read(disk, name, Outlook.class).equals(Optional.of(outlook)));
  }

  static void write(Disk disk, Outlook outlook) {
    byte[] bytes = Envelope.encode(outlook);
    disk.write(SPARE, bytes);
    disk.write(FILE, bytes);
  }

  /** One that cannot be read today may be the last copy of an order that the cluster has lost. */
  static void setAside(Disk disk) {
    List<String> names = disk.list();
    if (names.contains(FILE)) {
      disk.rename(FILE, RegisterStore.asideName(FILE, names));
    }
  }
}
