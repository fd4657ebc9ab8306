package skytile.cluster.security;

import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.AccessMode;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Objects;
import skytile.world.BadInput;
import skytile.world.FolderDisk;

/** Small files that their owner alone may read. */
public final class PrivateFiles {
  private PrivateFiles() {}

  /** Replaces the file in one durable step. It is never readable by others, even for a moment. */
  public static void write(Path file, String text) throws IOException {
    Path folder = Objects.requireNonNull(file.toAbsolutePath().getParent());
    FolderDisk.make(folder);
    Path draft =
        Files.createTempFile(
            folder,
            ".draft",
            "",
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
    Files.writeString(draft, text, WRITE, SYNC);
    FolderDisk.move(draft, file);
  }

  /**
   * Refuses a secret that is missing, or that other users could read or replace. Its folder may be
   * what shuts them out. A group may read one that nobody may write, since that is how Kubernetes
   * and systemd hand a secret to one service.
   */
  public static void require(Path file) throws IOException {
    try {
      file.getFileSystem().provider().checkAccess(file, AccessMode.READ);
    } catch (NoSuchFileException | AccessDeniedException _) {
      throw new BadInput(file + " is missing, or this user may not read it");
    }
    String mode = modeOf(file);
    Path folder = Objects.requireNonNull(file.toRealPath().getParent());
    if (!mode.endsWith("------")
        && !mode.equals("r--r-----")
        && !modeOf(folder).endsWith("------")) {
      throw new BadInput(
          "%s is a secret, but is open to other users (%s). Run: chmod 600 %s"
              .formatted(file, mode, file));
    }
  }

  private static String modeOf(Path path) throws IOException {
    return PosixFilePermissions.toString(Files.getPosixFilePermissions(path));
  }
}
