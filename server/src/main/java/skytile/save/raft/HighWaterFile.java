package skytile.save.raft;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skytile.save.rejoin.HighWaterMark;
import skytile.save.rejoin.LogPosition;
import skytile.wire.Envelope;

/**
 * Keeps the {@link HighWaterMark}, in memory and in a file that is never synced: it need only
 * outlive the process, not the boot. The file is named after the boot, so a later boot finds none.
 */
final class HighWaterFile implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(HighWaterFile.class);
  private static final Path BOOT_ID = Path.of("/proc/sys/kernel/random/boot_id");

  private final LogSettings settings;
  private HighWaterMark highWater = HighWaterMark.NONE;
  private @Nullable Path path;
  private boolean warned;
  private boolean closed;
  private boolean isDiscarded;

  /** A FileChannel would be closed by an interrupt of any thread that uses it. */
  private @Nullable RandomAccessFile file;

  HighWaterFile(LogSettings settings) {
    this.settings = settings;
  }

  /**
   * Reads the file unless that has been done, or a high-water mark has been set. It may be called
   * again.
   */
  synchronized void load() {
    if (closed || (path != null && !highWater.equals(HighWaterMark.NONE))) {
      return;
    }
    try {
      path = locate();
      if (highWater.equals(HighWaterMark.NONE)) {
        highWater =
            Envelope.decode(
                    HighWaterMark.class, Files.readAllBytes(path), "the log's high-water mark")
                .orElse(HighWaterMark.NONE);
      }
    } catch (IOException e) {
      if (path == null || !(e instanceof NoSuchFileException)) {
        warnOnce(e);
      }
    }
  }

  private void warnOnce(IOException failure) {
    if (!warned) {
      warned = true;
      LOG.warn(
          "while the high-water mark fails, a restart counts as a reboot: {}", failure.toString());
    }
  }

  private Path locate() throws IOException {
    Path named = name();
    Path folder = settings.marksFolder();
    Files.createDirectories(
        folder, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
    if (!Files.getOwner(folder, LinkOption.NOFOLLOW_LINKS)
        .equals(Files.getOwner(BOOT_ID.getRoot().resolve("proc/self")))) {
      throw new IOException(folder + " belongs to another user");
    }
    return named;
  }

  private Path name() throws IOException {
    String whose = Files.readString(BOOT_ID) + settings.cluster() + settings.folder().toRealPath();
    return settings.marksFolder().resolve(UUID.nameUUIDFromBytes(whose.getBytes(UTF_8)).toString());
  }

  synchronized HighWaterMark get() {
    return highWater;
  }

  synchronized void raise(long term, LogPosition held, LogPosition committed) {
    HighWaterMark raised =
        new HighWaterMark(
            highWater.folder(),
            highWater.starts(),
            Math.max(term, highWater.term()),
            highWater.held().max(held).max(committed),
            highWater.committed().max(committed),
            highWater.order(),
            highWater.leadsSince());
    if (!raised.equals(highWater)) {
      set(raised);
    }
  }

  synchronized void wentThrough(long order) {
    set(
        new HighWaterMark(
            highWater.folder(),
            highWater.starts(),
            highWater.term(),
            highWater.held(),
            highWater.committed(),
            order,
            highWater.leadsSince()));
  }

  synchronized void leaderElected(boolean isSelf, long term) {
    long since = highWater.leadsSince() > 0 ? highWater.leadsSince() : term;
    set(
        new HighWaterMark(
            highWater.folder(),
            highWater.starts(),
            highWater.term(),
            highWater.held(),
            highWater.committed(),
            highWater.order(),
            isSelf ? since : 0));
  }

  synchronized void set(HighWaterMark next) {
    try {
      if (path != null) {
        write(path, Envelope.encode(next));
      } else if (!closed && !isDiscarded) {
        discardUnusable();
      }
      highWater = next;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void write(Path to, byte[] bytes) throws IOException {
    try {
      if (file == null) {
        file = new RandomAccessFile(to.toFile(), "rw");
      }
      file.seek(0);
      file.write(bytes);
      file.setLength(bytes.length);
    } catch (IOException e) {
      discard(to);
      warnOnce(e);
    }
  }

  /** A folder that cannot be used now may hold a mark from earlier in this boot. */
  private void discardUnusable() throws IOException {
    try {
      if (!Files.notExists(BOOT_ID)) {
        discard(name());
      }
      isDiscarded = true;
    } catch (IOException e) {
      throw new IOException(
          "marks-dir %s can be neither used nor cleared of an old mark: %s"
              .formatted(settings.marksFolder(), e),
          e);
    }
  }

  /** A stale high-water mark would be believed, so no promise is made until it is gone. */
  private void discard(Path stale) throws IOException {
    try (var _ = file) {
      file = null;
      Files.deleteIfExists(stale);
    }
  }

  @Override
  public synchronized void close() throws IOException {
    closed = true;
    path = null;
    if (file != null) {
      file.close();
    }
  }
}
