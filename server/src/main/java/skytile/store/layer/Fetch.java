package skytile.store.layer;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import skytile.store.block.BlockView;
import skytile.store.block.Times;
import skytile.store.index.LeafLinks;
import skytile.store.index.PieceGroup;
import skytile.store.index.RunFile;

/** Pieces that are read together, so that each run is asked once for all of its own. */
public final class Fetch {
  private record Asked(StoredBlock stored, int inBatch, BlockView view) {}

  /** What is asked of one run, by rising key. */
  public static final class OfRun {
    final RunFile file;
    public final ReadBatch values;
    private final List<Asked> blocks = new ArrayList<>();
    private final @Nullable Asked[] lastOfGroup = new Asked[PieceGroup.COUNT];
    private @Nullable SideReads sides;

    private OfRun(RunFile file) {
      this.file = file;
      values = new ReadBatch(file);
    }

    /** The view is opened once the fetch is read. */
    BlockView block(StoredBlock block) {
      Asked last = lastOfGroup[block.group().at];
      if (last == null || last.stored.position() != block.position()) {
        int inBatch = values.add(block.position(), block.length(), block.checksum());
        last = new Asked(block, inBatch, new BlockView());
        blocks.add(last);
        lastOfGroup[block.group().at] = last;
      }
      return last.view;
    }

    SideReads sides() {
      if (sides == null) {
        sides = new SideReads(file);
      }
      return sides;
    }

    private int begin(byte[] room, int from) {
      int used = values.begin(room, from);
      for (ReadBatch batch : sideBatches()) {
        used = batch.begin(room, used);
      }
      return used;
    }

    private List<ReadBatch> sideBatches() {
      return sides == null ? List.of() : sides.batches();
    }

    private void finish() {
      values.finish();
      sideBatches().forEach(ReadBatch::finish);
      // Last, since a time table that lies among the values has then come from the disk with them.
      Times times = Times.NONE;
      long timesPosition = -1;
      for (Asked block : blocks) {
        LeafLinks links = block.stored.links();
        if (links.timesPosition() != timesPosition) {
          timesPosition = links.timesPosition();
          times = file.times(links);
        }
        block.view.open(values.bytes(), values.start() + block.inBatch, block.stored.rows(), times);
      }
    }
  }

  private final Map<RunFile, OfRun> runs = new LinkedHashMap<>();

  public OfRun of(RunFile file) {
    OfRun known = runs.get(file);
    return known != null ? known : runs.computeIfAbsent(file, OfRun::new);
  }

  /**
   * Reads and checks all that was asked for, into this array as far as it has room. The disk works
   * on all the runs at once.
   */
  public void read(byte[] room) {
    int used = 0;
    for (OfRun run : runs.values()) {
      used = run.begin(room, used);
    }
    runs.values().forEach(OfRun::finish);
  }
}
