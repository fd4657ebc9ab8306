package skytile.store.objects;

import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skytile.world.Bisection;

/**
 * Neighbouring stretches that are saved together: those of one file, as they have changed since.
 */
final class TablePart {
  private static final Logger LOG = LoggerFactory.getLogger(TablePart.class);

  private final TableRoom room;
  private final List<Stretch> stretches;
  private final @Nullable StretchFile file;
  private long heapBytes;
  private long unsavedWork;

  private TablePart(TableRoom room, List<Stretch> stretches, @Nullable StretchFile file) {
    this.room = room;
    this.stretches = new ArrayList<>(stretches);
    this.file = file;
    room.diskBytes.addAndGet(file == null ? 0 : file.bytes());
  }

  static TablePart blank(TableRoom room, long from, long to) {
    return new TablePart(room, List.of(Stretch.blank(from, to)), null);
  }

  static TablePart open(TableRoom room, int shard, String name) {
    StretchFile file = new StretchFile(room.disk, name);
    try {
      return new TablePart(room, file.stretches(shard), file);
    } catch (RuntimeException e) {
      file.close();
      throw e;
    }
  }

  long from() {
    return stretches.getFirst().from();
  }

  long to() {
    return stretches.getLast().to();
  }

  Stretch stretchAt(long id) {
    return stretches.get(indexOf(id));
  }

  /** Puts some in the place of those that have the same ids. */
  void put(List<Stretch> next, long work) {
    List<Stretch> old =
        stretches.subList(indexOf(next.getFirst().from()), indexOf(next.getLast().to()));
    long more = heapBytesOf(next) - heapBytesOf(old);
    old.clear();
    old.addAll(next);
    heapBytes += more;
    room.heapBytes.addAndGet(more);
    unsavedWork += work;
  }

  /** Whether writing it costs less than the walks that a restart would repeat. */
  boolean isWorthSaving() {
    return unsavedWork
        >= Math.max(room.sizes.savedWork(), stretches.stream().mapToLong(Stretch::mostRows).sum());
  }

  /**
   * Gives the parts that take its place, or itself if it has nothing to save, or no room for it.
   */
  List<TablePart> save(int shard) {
    List<TablePart> saved = new ArrayList<>();
    int files = Math.ceilDiv(stretches.size(), room.sizes.fileStretches());
    List<String> begun = new ArrayList<>();
    try {
      if (heapBytes == 0 || !room.mayWrite(heapBytes)) {
        return List.of(this);
      }
      // The first has the old file's name, so it comes last.
      for (int each = files - 1; each >= 0; each--) {
        List<Stretch> some =
            stretches.subList(
                each * stretches.size() / files, (each + 1) * stretches.size() / files);
        begun.add(StretchFile.nameOf(shard, some.getFirst().from()));
        StretchFile.write(room.disk, shard, some);
        saved.addFirst(open(room, shard, begun.getLast()));
      }
    } catch (UncheckedIOException | StretchFile.Unusable e) {
      LOG.warn(
          "a part of the table of objects of shard {} was not saved: {}", shard, e.getMessage());
      saved.forEach(TablePart::close);
      begun.forEach(name -> delete(room, name));
      return List.of(this);
    }
    close();
    return saved;
  }

  void delete() {
    close();
    if (file != null) {
      delete(room, file.name);
    }
  }

  /** A file that stays is still true, and the next start finds it. */
  static void delete(TableRoom room, String name) {
    try {
      room.disk.delete(name);
    } catch (UncheckedIOException e) {
      LOG.warn("{} was not deleted: {}", name, e.getMessage());
    }
  }

  private void close() {
    room.heapBytes.addAndGet(-heapBytes);
    if (file != null) {
      room.diskBytes.addAndGet(-file.bytes());
      file.close();
    }
  }

  private int indexOf(long id) {
    return Bisection.first(stretches.size(), at -> stretches.get(at).to() > id);
  }

  private static long heapBytesOf(List<Stretch> some) {
    return some.stream().mapToLong(Stretch::heapBytes).sum();
  }
}
