package skytile.limit;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.UUID;

/**
 * Files for what does not fit in this process's memory. A node or a mirror keeps them on its data
 * disk, because the system's temporary folder is often memory too.
 */
public final class SpillFiles {
  private record Place(Path folder, long reserveBytes) {}

  private static volatile Place place = new Place(Path.of(System.getProperty("java.io.tmpdir")), 0);

  private SpillFiles() {}

  /** Called once, before the process serves. The reserve is for the folder's own data. */
  public static void keepIn(Path folder, long reserveBytes) {
    place = new Place(folder, reserveBytes);
  }

  /** An empty file. It loses its name at once, so its room is freed however the process ends. */
  public static FileChannel open() throws IOException {
    Path file = place.folder().resolve("spill-" + UUID.randomUUID());
    return FileChannel.open(file, CREATE_NEW, READ, WRITE, DELETE_ON_CLOSE);
  }

  /** What is free beyond the reserve. */
  public static long spareBytes() {
    return place.folder().toFile().getUsableSpace() - place.reserveBytes();
  }
}
