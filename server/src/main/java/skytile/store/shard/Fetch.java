package skytile.store.shard;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Pieces that are read together, so that each run is asked once for all of its own. */
final class Fetch {
  private record Asked(Leaf leaf, int value, int inBatch, BlockView view) {}

  /** What is asked of one run, by rising position. */
  static final class OfRun {
    final RunFile file;
    final ReadBatch values;
    private final List<Asked> blocks = new ArrayList<>();
    private @Nullable Asked last;
    private @Nullable SideReads sides;

    private OfRun(RunFile file) {
      this.file = file;
      values = new ReadBatch(file);
    }

    /** The view is opened once the fetch is read. */
    @SuppressWarnings("ReferenceEquality")
    BlockView block(Leaf leaf, int value) {
      if (last == null || last.leaf != leaf || last.value != value) {
        int inBatch = values.add(leaf.position(value), leaf.length(value), leaf.checksum(value));
        last = new Asked(leaf, value, inBatch, new BlockView());
        blocks.add(last);
      }
      return last.view;
    }

    SideReads sides() {
      if (sides == null) {
        sides = new SideReads(file);
      }
      return sides;
    }

    private int read(byte[] room, int from) {
      int used = values.read(room, from);
      if (sides != null) {
        for (ReadBatch batch : sides.batches()) {
          used = batch.read(room, used);
        }
      }
      // Last, since a time table that lies among the values has then come from the disk with them.
      for (Asked block : blocks) {
        int rows = (int) block.leaf.get(Leaf.Field.ROWS, block.value);
        block.view.open(
            values.bytes(), values.start() + block.inBatch, rows, block.leaf.times(file));
      }
      return used;
    }
  }

  private final Map<RunFile, OfRun> runs = new LinkedHashMap<>();

  OfRun of(RunFile file) {
    return runs.computeIfAbsent(file, OfRun::new);
  }

  /** Reads and checks all that was asked for, into this array as far as it has room. */
  void read(byte[] room) {
    int used = 0;
    for (OfRun run : runs.values()) {
      used = run.read(room, used);
    }
  }
}
