package skytile.save.files;

import java.io.UncheckedIOException;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import skytile.world.Disk;

/**
 * Knows whether a disk takes new files. Free bytes do not tell: it may be out of inodes, over its
 * quota, read-only or failing. So the probe writes a file. While all is well that is one unsynced
 * byte. After a real write has failed, only a synced file of the same size clears the failure. Any
 * thread may call, but one at a time may probe.
 */
final class WriteProbe {
  private record Failure(String cause, int bytes) {}

  private static final String NAME = "probe.draft";

  private final Disk disk;
  private volatile @Nullable Failure failure;

  WriteProbe(Disk disk) {
    this.disk = disk;
  }

  /** Why the last write failed, unless one has succeeded since. */
  Optional<String> failure() {
    return Optional.ofNullable(failure).map(Failure::cause);
  }

  /** Runs a write of so many bytes, and notes how it ends. */
  void watch(int bytes, Runnable write) {
    try {
      write.run();
      failure = null;
    } catch (UncheckedIOException e) {
      failure = new Failure(String.valueOf(e.getMessage()), bytes);
      throw e;
    }
  }

  /** Blocks, and throws as a write does. */
  void probe() {
    Failure last = failure;
    int bytes = last == null ? 1 : last.bytes();
    watch(
        bytes,
        () -> {
          try (Disk.Output file = disk.create(NAME)) {
            file.append(new byte[bytes], 0, bytes);
            if (last != null) {
              file.sync();
            }
          } finally {
            disk.delete(NAME);
          }
        });
  }
}
