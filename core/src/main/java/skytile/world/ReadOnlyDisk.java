package skytile.world;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Optional;

/** A folder that is only read, and so may lie on a medium that cannot be written or synced. */
public record ReadOnlyDisk(Disk folder) implements Disk {
  @Override
  public List<String> list() {
    return folder.list();
  }

  @Override
  public Optional<Input> open(String name) {
    return folder.open(name);
  }

  @Override
  public long freeBytes() {
    return folder.freeBytes();
  }

  /** Nothing has been changed through this view. */
  @Override
  public void syncFolder() {}

  @Override
  public Output create(String name) {
    throw refusal(name);
  }

  @Override
  public void rename(String from, String to) {
    throw refusal(from);
  }

  @Override
  public void delete(String name) {
    throw refusal(name);
  }

  private static UncheckedIOException refusal(String name) {
    return new UncheckedIOException(new IOException(name + " is in a folder that is only read"));
  }
}
