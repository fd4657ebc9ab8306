package skytile.store.shard;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import skytile.store.Region;
import skytile.store.layer.Run;
import skytile.store.manifest.Sections;
import skytile.store.merge.Merge;
import skytile.store.write.MemoryFile;
import skytile.store.write.MergeInput;
import skytile.store.write.MergeOrder;
import skytile.store.write.RunWriter;
import skytile.store.write.Tuning;
import skytile.world.Disk;

/**
 * Writes what several shards have in memory as one file. Each has a <em>section</em>, which is a
 * whole run, and the sections lie end to end. After a failure it can only be closed.
 */
final class FlushFile implements AutoCloseable {
  /** This much is packed at once, on all cores. */
  static final long GROUP_BYTES = 16 << 20;

  private record Packed(Run.Label label, byte[] room) {}

  private final Disk disk;
  private final Tuning tuning;
  private final long number;
  private final Map<SegmentShard.Unflushed, Optional<Run.Label>> sections = new LinkedHashMap<>();
  private final List<SegmentShard.Unflushed> group = new ArrayList<>();
  private long groupBytes;

  /** None until some shard has a slice. */
  private Disk.@Nullable Output output;

  private long position;
  private long syncedPosition;

  FlushFile(Disk disk, Tuning tuning, long number) {
    this.disk = disk;
    this.tuning = tuning;
    this.number = number;
  }

  void add(SegmentShard.Unflushed part) {
    group.add(part);
    groupBytes += part.bytes();
    if (groupBytes >= GROUP_BYTES) {
      writeGroup();
    }
  }

  private void writeGroup() {
    List<Optional<Packed>> packed =
        (groupBytes < GROUP_BYTES / 16 ? group.stream() : group.parallelStream())
            .map(part -> Optional.of(part).filter(it -> !it.layers().isEmpty()).map(this::pack))
            .toList();
    for (int at = 0; at < group.size(); at++) {
      sections.put(group.get(at).withoutLayers(), packed.get(at).map(this::write));
    }
    group.clear();
    groupBytes = 0;
  }

  private Packed pack(SegmentShard.Unflushed part) {
    MemoryFile bytes = new MemoryFile((int) (part.bytes() * 3 / 4));
    try (RunWriter writer = new RunWriter(number, tuning, bytes)) {
      for (MergeInput input = new MergeOrder(part.layers()); input.key() != Region.END; ) {
        input.copyTo(writer);
      }
      return new Packed(writer.finish(Merge.regionOf(part.layers())), bytes.room());
    }
  }

  /** Adds a whole run from another store, and gives its label here. */
  Run.Label add(Run.Label label, byte[] bytes) {
    return write(new Packed(label.numbered(number), bytes));
  }

  private Run.Label write(Packed section) {
    if (output == null) {
      output = disk.create(Sections.fileName(number));
    }
    output.append(section.room(), 0, Math.toIntExact(section.label().bytes()));
    Run.Label label = section.label().asSectionAt(position);
    position += label.bytes();
    return label;
  }

  /** Writes all that was added, and syncs it. */
  void sync() {
    writeGroup();
    if (output != null && position > syncedPosition) {
      output.sync();
      syncedPosition = position;
    }
  }

  /** Makes the file and its name durable, and gives each part's section, if it has one. */
  Map<SegmentShard.Unflushed, Optional<Run.Label>> finish() {
    sync();
    if (output != null) {
      disk.syncFolder();
    }
    return sections;
  }

  @Override
  public void close() {
    if (output != null) {
      output.close();
    }
  }
}
