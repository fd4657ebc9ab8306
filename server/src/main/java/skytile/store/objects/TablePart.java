package skytile.store.objects;

import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skytile.world.Bisection;

/**
 * Neighbouring stretches that are saved together: those of one file, as they have changed since.
 * While no base has changed, a save writes only a second file, of patches.
 */
final class TablePart {
  private static final Logger LOG = LoggerFactory.getLogger(TablePart.class);

  private final TableRoom room;
  private final List<Stretch> stretches;

  /** None, the whole file, or that and the patches. */
  private final List<StretchFile> files;

  private List<Stretch.Base> savedBases;
  private long heapBytes;
  private long unsavedWork;

  private TablePart(TableRoom room, List<Stretch> stretches, List<StretchFile> files) {
    this.room = room;
    this.stretches = new ArrayList<>(stretches);
    this.files = files;
    savedBases = files.isEmpty() ? List.of() : Stretch.basesOf(stretches);
    files.forEach(file -> room.diskBytes.addAndGet(file.bytes()));
  }

  static TablePart blank(TableRoom room, long from, long to) {
    return new TablePart(room, List.of(Stretch.blank(from, to)), List.of());
  }

  static TablePart open(TableRoom room, int shard, String name, boolean isPatched) {
    List<StretchFile> files = new ArrayList<>(List.of(new StretchFile(room.disk, name)));
    try {
      List<Stretch> stretches = files.getFirst().stretches(shard);
      if (isPatched) {
        files.add(new StretchFile(room.disk, StretchFile.patchesOf(name)));
        stretches = files.getLast().patched(shard, stretches);
      }
      return new TablePart(room, stretches, files);
    } catch (RuntimeException e) {
      files.forEach(StretchFile::close);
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
    boolean isPatch = Stretch.basesOf(stretches).equals(savedBases);
    int count = isPatch ? 1 : Math.ceilDiv(stretches.size(), room.sizes.fileStretches());
    List<String> begun = new ArrayList<>();
    try {
      if (heapBytes == 0 || !room.mayWrite(heapBytes)) {
        return List.of(this);
      }
      // The first has the old file's name, so it comes last.
      for (int each = count - 1; each >= 0; each--) {
        List<Stretch> some =
            stretches.subList(
                each * stretches.size() / count, (each + 1) * stretches.size() / count);
        String name = StretchFile.nameOf(shard, some.getFirst().from());
        room.disk.delete(StretchFile.patchesOf(name));
        begun.add(isPatch ? StretchFile.patchesOf(name) : name);
        StretchFile.write(room.disk, begun.getLast(), shard, some);
        saved.addFirst(open(room, shard, name, isPatch));
      }
    } catch (UncheckedIOException | StretchFile.Unusable e) {
      LOG.warn(
          "a part of the table of objects of shard {} was not saved: {}", shard, e.getMessage());
      saved.forEach(TablePart::close);
      begun.forEach(name -> delete(room, name));
      savedBases = List.of();
      return List.of(this);
    }
    close();
    return saved;
  }

  void delete() {
    close();
    files.reversed().forEach(file -> delete(room, file.name));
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
    for (StretchFile file : files) {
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
