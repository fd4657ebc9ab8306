package skytile.store.shard;

import java.util.HashSet;
import java.util.Set;
import java.util.function.IntToLongFunction;
import java.util.function.IntUnaryOperator;
import skytile.store.index.IndexNode;
import skytile.store.index.Leaf;
import skytile.store.index.RunFile;
import skytile.store.index.Side;
import skytile.store.index.SideIndex;
import skytile.store.layer.PackedRun;
import skytile.store.layer.Run;
import skytile.store.read.Layers;
import skytile.world.Extents;

/**
 * Checks every byte of a packed run against its label, and unpacks no row. It counts what the
 * checksums cover, so a part of the format that it did not know would fail it too.
 */
public final class RunCheck {
  private static final int SPAN_BYTES = 256 << 10;

  private final RunFile file;
  private final Set<Long> timeTables = new HashSet<>();
  private byte[] span = {};
  private long checkedBytes;

  private RunCheck(RunFile file) {
    this.file = file;
  }

  /** Throws {@code CorruptData} unless all runs of a shard, which are packed, are sound. */
  public static void require(ShardStore shard) {
    try (Layers layers = ((SegmentShard) shard).snapshot()) {
      layers.runs().forEach(run -> require(run.file, run.label()));
    }
  }

  /** Throws {@code CorruptData} unless the file is that very run. */
  static void require(RunFile file, Run.Label label) {
    PackedRun run = new PackedRun(label, file);
    RunCheck check = new RunCheck(file);
    IndexNode root = run.root();
    check.checkedBytes =
        (long) Run.header(label.format()).length
            + IndexNode.bytesFor(root.size())
            + label.footerBytes();
    for (int inRoot = 0; inRoot < root.size(); inRoot++) {
      IndexNode directory = new IndexNode(check.node(root, inRoot));
      for (int entry = 0; entry < directory.size(); entry++) {
        check.below(run.leaf(check.node(directory, entry)));
      }
    }
    if (check.checkedBytes != label.bytes()) {
      throw file.damage(
          "has checksums for %s of its %s bytes".formatted(check.checkedBytes, label.bytes()));
    }
  }

  private byte[] node(IndexNode parent, int entry) {
    checkedBytes += parent.length(entry);
    return file.value(parent, entry);
  }

  private void below(Leaf leaf) {
    leaf.values().forEach(group -> values(group.size(), group::position, group::checksum));
    if (leaf.links().timesLength() > 0 && timeTables.add(leaf.links().timesPosition())) {
      checkedBytes += leaf.links().readTimes(file).length;
    }
    for (Side side : Side.values()) {
      SideIndex.Place place = leaf.links().side(side);
      if (!place.isEmpty()) {
        SideIndex index = new SideIndex(file, place, leaf.size());
        checkedBytes += place.length();
        values(leaf.size(), index::position, index::checksum);
      }
    }
  }

  /** They lie end to end, so many are read at once. */
  private void values(int count, IntToLongFunction position, IntUnaryOperator checksum) {
    long end = position.applyAsLong(count);
    long spanStart = 0;
    long spanEnd = 0;
    for (int value = 0; value < count; value++) {
      long start = position.applyAsLong(value);
      int length = (int) (position.applyAsLong(value + 1) - start);
      if (start + length > spanEnd) {
        spanStart = start;
        spanEnd = Math.min(end, start + Math.max(length, SPAN_BYTES));
        read(spanStart, (int) (spanEnd - spanStart));
      }
      file.check(span, (int) (start - spanStart), length, checksum.applyAsInt(value), start);
      checkedBytes += length;
    }
  }

  private void read(long position, int length) {
    if (span.length < length) {
      span = new byte[length];
    }
    Extents one = new Extents(1);
    one.add(position, length, 0);
    file.read(one, span);
  }
}
