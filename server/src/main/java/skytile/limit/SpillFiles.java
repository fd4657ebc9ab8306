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
 * disk, because the system's temporary folder is often memory too. They go there only while the
 * data disk is nearly full: readers must not take its reserve, and its node still passes uploads
 * on.
 */
public final class SpillFiles {
  /** What a new file needs beyond the reserve. All streams' unfinished blocks take half of it. */
  public static final long ROOM_BYTES = 1L << 30;

  static final Path TEMPORARY = Path.of(System.getProperty("java.io.tmpdir"));

  record Place(Path folder, long reserveBytes) {
    long spareBytes() {
      return folder.toFile().getUsableSpace() - reserveBytes;
    }

    Path folderOfNextFile() {
      return spareBytes() >= ROOM_BYTES ? folder : TEMPORARY;
    }
  }

  private static volatile Place place = new Place(TEMPORARY, 0);

  private SpillFiles() {}

  /** Called once, before the process serves. The reserve is for the folder's own data. */
  public static void keepIn(Path folder, long reserveBytes) {
    place = new Place(folder, reserveBytes);
  }

  /** An empty file. It loses its name at once, so its room is freed however the process ends. */
  public static FileChannel open() throws IOException {
    Path file = place.folderOfNextFile().resolve("spill-" + UUID.randomUUID());
    return FileChannel.open(file, CREATE_NEW, READ, WRITE, DELETE_ON_CLOSE);
  }
}
