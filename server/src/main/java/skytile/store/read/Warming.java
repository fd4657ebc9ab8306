package skytile.store.read;

import java.util.List;
import java.util.stream.Stream;
import skytile.association.SearchArea;
import skytile.store.block.TimeTable;
import skytile.store.index.Leaf;
import skytile.store.index.LeafValues;
import skytile.store.index.PieceGroup;
import skytile.store.index.SeekHints;
import skytile.store.index.Side;
import skytile.store.index.SideIndex;
import skytile.store.index.TableCursor;
import skytile.store.layer.PackedRun;

/**
 * Brings a run's light curves of an area into the page cache. It finds whole stretches of the file,
 * a leaf at a time, and reads only those that the kernel lacks. It checks nothing, since it serves
 * nothing.
 */
final class Warming {
  /** It bounds one call's work where the curves are short. */
  private static final int MOST_LEAVES = 256;

  /** Reading through this much costs a disk about as much as a seek. */
  private static final int GAP_BYTES = 64 << 10;

  /** Asking the kernel about all of such a run costs less than reading its index. */
  private static final int SMALL_RUN_BYTES = 8 << 20;

  /**
   * Of objects that were seen once in more visits than these, too few come back to read them all.
   */
  private static final int FEW_VISITS = 64;

  private final PackedRun run;
  private final Runnable onCold;
  private final List<Stretch> blocks =
      Stream.generate(Stretch::new).limit(PieceGroup.COUNT).toList();
  private final Stretch times = new Stretch();
  private final Stretch sides = new Stretch();
  private long bytes;

  Warming(PackedRun run, Runnable onCold) {
    this.onCold = onCold;
    this.run = run;
  }

  /**
   * Reads a few megabytes of the objects before an id, and gives the id to go on from. Of a curve
   * that is longer than that, only the start is read.
   */
  long read(SearchArea area, long before) {
    if (run.bytes() <= SMALL_RUN_BYTES && run.file.isCached(0, (int) run.bytes())) {
      return before;
    }
    TableCursor<Leaf> index = run.index(SeekHints.ranges(area.ranges()));
    long end = Math.min(before, run.region().toObjectId());
    long from = area.firstFrom(run.region().fromKey());
    long next = before;
    boolean found = from < end && index.seek(from);
    for (int leaves = 1; found && index.key() < end; leaves++) {
      Leaf leaf = index.leaf();
      long last = add(leaf, area, end);
      if (bytes >= Layers.PAGE_BYTES || leaves == MOST_LEAVES) {
        next = Math.min(before, last + 1);
        break;
      }
      from = area.firstFrom(leaf.nextKey());
      found = from < end && index.leaveLeaf(from);
    }
    blocks.forEach(Stretch::read);
    times.read();
    sides.read();
    return next;
  }

  /** Gives the last object that it has dealt with. */
  private long add(Leaf leaf, SearchArea area, long end) {
    int[] entries = leaf.entriesIn(area);
    boolean wantsSingles = leaf.links().timesLength() < FEW_VISITS * TimeTable.ENTRY_BYTES;
    SideIndex.Place place = leaf.links().side(Side.HISTORY);
    SideIndex side =
        place.isEmpty() || entries.length == 0 ? null : new SideIndex(run.file, place, leaf.size());
    for (int at = 0; at < entries.length && leaf.key(entries[at]) < end; at++) {
      int entry = entries[at];
      if (at == 0) {
        times.add(
            leaf.links().timesPosition(),
            leaf.links().timesPosition() + leaf.links().timesLength());
      }
      LeafValues values = leaf.valuesOf(entry);
      if (values.group() != PieceGroup.SINGLE || wantsSingles) {
        int value = leaf.value(entry);
        blocks.get(values.group().at).add(values.position(value), values.position(value + 1));
      }
      if (side != null) {
        sides.add(side.position(entry), side.position(entry + 1));
      }
      if (bytes >= Layers.PAGE_BYTES) {
        return leaf.key(entry);
      }
    }
    return leaf.key(leaf.size() - 1);
  }

  /** Bytes that are wanted, and lie close together. */
  private final class Stretch {
    private long start;
    private long end;

    /** Positions never fall. */
    void add(long from, long to) {
      if (start == end || from > end + GAP_BYTES) {
        read();
        start = from;
        end = from;
      }
      bytes += to - end;
      end = to;
    }

    void read() {
      int length = Math.toIntExact(end - start);
      if (length > 0 && !run.file.isCached(start, length)) {
        onCold.run();
        run.file.read(start, length);
      }
    }
  }
}
