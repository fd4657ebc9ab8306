package skytile.store.manifest;

import java.io.UncheckedIOException;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import skytile.store.CorruptData;
import skytile.wire.Envelope;
import skytile.world.Disk;

/**
 * The manifest that each shard had after its last flush, so that one write commits a flush of them
 * all. Every shard rests on it, so it is stored twice.
 *
 * @param number that in its files' names. Only the list with the highest counts
 */
record FlushList(long number, List<Entry> entries) {
  record Entry(int shard, Manifest manifest) {}

  private static final String DRAFT = ".draft";

  static FlushList of(long number, Map<Integer, Manifest> manifests) {
    return new FlushList(
        number,
        manifests.entrySet().stream().map(it -> new Entry(it.getKey(), it.getValue())).toList());
  }

  Map<Integer, Manifest> manifests() {
    Map<Integer, Manifest> manifests = new TreeMap<>();
    entries.forEach(entry -> manifests.put(entry.shard(), entry.manifest()));
    return manifests;
  }

  static List<String> names(long number) {
    return List.of(
        String.format(Locale.ROOT, "flush-%08d-a.list", number),
        String.format(Locale.ROOT, "flush-%08d-b.list", number));
  }

  /** From either copy. It is {@link CorruptData} only if both could be read, or are missing. */
  static FlushList read(Disk disk, long number) {
    try {
      return read(disk, names(number).getFirst(), number);
    } catch (CorruptData | UncheckedIOException first) {
      try {
        return read(disk, names(number).getLast(), number);
      } catch (CorruptData second) {
        throw first;
      }
    }
  }

  private static FlushList read(Disk disk, String name, long number) {
    return disk.read(name)
        .flatMap(bytes -> Envelope.decode(FlushList.class, bytes, name))
        .filter(list -> list.number() == number)
        .orElseThrow(() -> new CorruptData(name + " and its copy are damaged or missing"));
  }

  /** Syncs both copies under names that do not count. */
  void draft(Disk disk) {
    byte[] bytes = Envelope.encode(this);
    for (String name : names(number)) {
      try (Disk.Output file = disk.create(name + DRAFT)) {
        file.append(bytes, 0, bytes.length);
        file.sync();
      }
    }
  }

  /** Makes the drafts count. After a failure they may or may not. */
  void publish(Disk disk) {
    names(number).forEach(name -> disk.rename(name + DRAFT, name));
    disk.syncFolder();
  }

  /** Writes a copy again if it does not read back as this list. */
  void mend(Disk disk) {
    for (String name : names(number)) {
      try {
        read(disk, name, number);
      } catch (CorruptData | UncheckedIOException _) {
        disk.write(name, Envelope.encode(this));
      }
    }
  }
}
