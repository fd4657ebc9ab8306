package skytile.store.manifest;

import java.io.EOFException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import skytile.store.layer.Run;
import skytile.world.Disk;
import skytile.world.Extents;

/** Opens sections of flush files as if each were a file. Those of one file share a descriptor. */
public final class Sections {
  private final Disk disk;
  private final Map<Long, Shared> open = new HashMap<>();

  public Sections(Disk disk) {
    this.disk = disk;
  }

  public static String fileName(long number) {
    return String.format(Locale.ROOT, "flush-%08d.runs", number);
  }

  /** One whose file is missing or short is short too. */
  synchronized Disk.Input open(Run.Label label) {
    Shared file =
        open.computeIfAbsent(label.number(), number -> new Shared(disk.open(fileName(number))));
    file.users++;
    file.bytesInUse += label.bytes();
    return new Section(file, label);
  }

  /** The length of the open sections of each flush file that has any, by its number. */
  synchronized Map<Long, Long> bytesInUse() {
    Map<Long, Long> bytes = new HashMap<>();
    open.forEach((number, file) -> bytes.put(number, file.bytesInUse));
    return bytes;
  }

  private synchronized void release(Section section) {
    if (!section.isClosed) {
      section.isClosed = true;
      section.file.bytesInUse -= section.label.bytes();
      if (--section.file.users == 0) {
        open.remove(section.label.number());
        section.file.input.ifPresent(Disk.Input::close);
      }
    }
  }

  private static final class Shared {
    final Optional<Disk.Input> input;
    int users;
    long bytesInUse;

    Shared(Optional<Disk.Input> input) {
      this.input = input;
    }
  }

  private final class Section implements Disk.Input {
    final Shared file;
    final Run.Label label;
    boolean isClosed;

    Section(Shared file, Run.Label label) {
      this.file = file;
      this.label = label;
    }

    @Override
    public long size() {
      return Math.clamp(
          file.input.map(Disk.Input::size).orElse(0L) - label.offset(), 0, label.bytes());
    }

    @Override
    public void read(Extents extents, byte[] into) {
      file.input
          .orElseThrow(() -> new UncheckedIOException(new EOFException("the file is missing")))
          .read(extents.movedBy(label.offset()), into);
    }

    @Override
    public void expect(Extents extents) {
      file.input.ifPresent(input -> input.expect(extents.movedBy(label.offset())));
    }

    @Override
    public boolean isCached(long position, int length) {
      return position + length <= size()
          && file.input.orElseThrow().isCached(label.offset() + position, length);
    }

    @Override
    public void close() {
      release(this);
    }
  }
}
