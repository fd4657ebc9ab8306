package skytile.telescope;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.Map;
import java.util.Objects;

/**
 * A file's times, which show a copy that kept its original's, as {@code rsync -a} makes. Where a
 * file system keeps no time of birth, it gives that of the last write instead.
 */
record FileTimes(Instant born, Instant written, Instant changed) {
  static FileTimes of(Path path) throws IOException {
    Map<String, Object> all =
        Files.readAttributes(path, "unix:creationTime,lastModifiedTime,ctime");
    return new FileTimes(at(all, "creationTime"), at(all, "lastModifiedTime"), at(all, "ctime"));
  }

  /** Of a link that leads nowhere, the link's own; and the epoch for what is gone. */
  static Instant changeOf(Path path) throws IOException {
    try {
      return Files.exists(path)
          ? of(path).changed
          : at(Files.readAttributes(path, "unix:ctime", LinkOption.NOFOLLOW_LINKS), "ctime");
    } catch (NoSuchFileException _) {
      return Instant.EPOCH;
    }
  }

  /** A change of owner or mode is no write. */
  static boolean isWrittenSince(Path path, Instant then) throws IOException {
    return changeOf(path).isAfter(then)
        && (!Files.exists(path) || of(path).born.isAfter(then) || of(path).written.isAfter(then));
  }

  private static Instant at(Map<String, Object> all, String name) {
    return ((FileTime) Objects.requireNonNull(all.get(name))).toInstant();
  }

  boolean isCopy() {
    return written.isBefore(born) || written.isAfter(changed);
  }

  boolean mayBeCopy() {
    return isCopy() || (born.equals(written) && changed.isAfter(written.plusSeconds(1)));
  }
}
