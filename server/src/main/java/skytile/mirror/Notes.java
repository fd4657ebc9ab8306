package skytile.mirror;

import java.io.UncheckedIOException;
import java.util.Optional;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skytile.wire.Envelope;
import skytile.world.Disk;

/**
 * Reads the small files that a mirror needs at its start. The upstream can give their content
 * again, so one that cannot be read does not stop the mirror.
 */
public final class Notes {
  private static final Logger LOG = LoggerFactory.getLogger(Notes.class);

  /** One failed read may be a passing fault. */
  private static final int TRIES = 3;

  private Notes() {}

  /** Blocks. It is empty if the file is absent, damaged or unreadable. */
  public static <T> Optional<T> read(Disk disk, String name, Class<T> type) {
    Optional<byte[]> bytes = attempt(name, () -> disk.read(name));
    Optional<T> note = bytes.flatMap(it -> Envelope.decode(type, it, "the file " + name));
    if (bytes.isPresent() && note.isEmpty()) {
      LOG.warn("the register's file {} is damaged, so the upstream must give it again", name);
    }
    return note;
  }

  static <T> Optional<T> attempt(String name, Supplier<Optional<T>> read) {
    for (int tries = 1; ; tries++) {
      try {
        return read.get();
      } catch (UncheckedIOException e) {
        if (tries == TRIES) {
          LOG.warn(
              "the register's file {} cannot be read, so the upstream must give its content again:"
                  + " {}",
              name,
              e.getMessage());
          return Optional.empty();
        }
      }
    }
  }
}
