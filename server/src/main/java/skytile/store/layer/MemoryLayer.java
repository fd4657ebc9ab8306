package skytile.store.layer;

import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import skytile.association.SearchArea;
import skytile.exposure.Curve;
import skytile.exposure.DetectionLayout;
import skytile.exposure.ExtrasWanted;
import skytile.exposure.Ids;
import skytile.exposure.Slice;
import skytile.exposure.Visit;
import skytile.store.Region;
import skytile.store.block.HeldSlice;
import skytile.store.index.LeafRoom;
import skytile.store.index.SeekHints;
import skytile.wire.ByteSink;
import skytile.world.Bisection;
import skytile.world.Invariants;

/**
 * Appended slices that are still in memory, and an index of their rows by object. A slice's columns
 * are never copied, and a single slice is its own index.
 */
public final class MemoryLayer implements Layer {
  /** Larger layers are not joined, so that an append never does much. */
  private static final int MAX_JOINED_ROWS = 2048;

  /** Its columns, its length and its {@link HeldSlice.Places}. */
  private static final int BYTES_A_DETECTION = 69;

  private static final int BYTES_AN_INDEX_ENTRY = 16;
  private static final int BYTES_A_SLICE = 400;

  private final List<HeldSlice> slices;
  private final Region region;
  private final long extraBytes;

  /** Each entry's object, never falling. An object's entries are by rising detection id. */
  private final long[] ids;

  /** Each entry's place in {@link #slices} and its row there, in the high and the low half. */
  private final long[] rows;

  /** Where each entry's Avro record would begin if all lay end to end, and then their end. */
  private final int[] recordStarts;

  /** Each slice's. */
  private final long[] exposureIds;

  private MemoryLayer(List<HeldSlice> slices, long[] ids, long[] rows, int[] recordStarts) {
    this.recordStarts = recordStarts;
    exposureIds = new long[slices.size()];
    Arrays.setAll(exposureIds, slice -> slices.get(slice).slice.visit().exposureId());
    this.slices = slices;
    this.ids = ids;
    this.rows = rows;
    extraBytes = slices.stream().mapToLong(held -> held.slice.extras().size()).sum();
    region = Region.ofExposures(visit(0).exposureId() - 1, visit(slices.size() - 1).exposureId());
  }

  public static MemoryLayer of(Slice slice) {
    long[] ids = slice.visit().objectIds();
    int[] starts = new int[ids.length + 1];
    for (int row = 0; row < ids.length; row++) {
      Invariants.check(ids[row] >= (row == 0 ? 0 : ids[row - 1]), "a slice's objects rise");
      starts[row + 1] = starts[row] + slice.recordBytes(row);
    }
    return new MemoryLayer(List.of(new HeldSlice(slice)), ids, new long[0], starts);
  }

  private MemoryLayer join(MemoryLayer later) {
    long[] allIds = new long[ids.length + later.ids.length];
    long[] allRows = new long[allIds.length];
    int[] starts = new int[allIds.length + 1];
    long past = (long) slices.size() << Integer.SIZE;
    for (int at = 0, own = 0, other = 0; at < allIds.length; at++) {
      if (other == later.ids.length || (own < ids.length && ids[own] <= later.ids[other])) {
        allIds[at] = ids[own];
        starts[at + 1] = starts[at] + recordBytes(own, own + 1);
        allRows[at] = place(own++);
      } else {
        allIds[at] = later.ids[other];
        starts[at + 1] = starts[at] + later.recordBytes(other, other + 1);
        allRows[at] = past + later.place(other++);
      }
    }
    return new MemoryLayer(
        Stream.concat(slices.stream(), later.slices.stream()).toList(), allIds, allRows, starts);
  }

  /**
   * Adds a layer to a list, joining neighbours of like size as a binary counter carries, so that
   * thousands of tiny slices make a few layers. Those up to the exposure {@code fixedThrough} are
   * left alone.
   */
  public static void push(List<MemoryLayer> layers, long fixedThrough, MemoryLayer layer) {
    MemoryLayer top = layer;
    while (!layers.isEmpty()
        && layers.getLast().region.through() > fixedThrough
        && layers.getLast().ids.length <= 2 * top.ids.length
        && layers.getLast().ids.length + top.ids.length <= MAX_JOINED_ROWS) {
      top = layers.removeLast().join(top);
    }
    layers.add(top);
  }

  private long place(int entry) {
    return rows.length == 0 ? entry : rows[entry];
  }

  /** The number of its rows, which are its entries. */
  public int size() {
    return ids.length;
  }

  public long objectId(int entry) {
    return ids[entry];
  }

  public List<HeldSlice> slices() {
    return slices;
  }

  public HeldSlice held(int entry) {
    return slices.get((int) (place(entry) >>> Integer.SIZE));
  }

  public int row(int entry) {
    return (int) place(entry);
  }

  private Visit visit(int slice) {
    return slices.get(slice).slice.visit();
  }

  private long exposureId(int entry) {
    return exposureIds[(int) (place(entry) >>> Integer.SIZE)];
  }

  private int recordBytes(int fromEntry, int toEntry) {
    return recordStarts[toEntry] - recordStarts[fromEntry];
  }

  /** About what it holds of the heap. */
  public long memoryBytes() {
    return (long) BYTES_A_DETECTION * ids.length
        + (long) BYTES_AN_INDEX_ENTRY * rows.length
        + (long) BYTES_A_SLICE * slices.size()
        + extraBytes;
  }

  @Override
  public Region region() {
    return region;
  }

  @Override
  public boolean mayHold(long fromKey, long toKey) {
    return ids.length > 0 && ids[0] < toKey && ids[ids.length - 1] >= fromKey;
  }

  public void addSums(SearchArea area, long through, RunningSums sums) {
    for (int entry : area.find(ids)) {
      if (exposureId(entry) <= through) {
        long[] offsets = held(entry).places().offsets();
        sums.add(
            ids[entry], 1, offsets[2 * row(entry)], offsets[2 * row(entry) + 1], exposureId(entry));
      }
    }
  }

  /** The first entry from the given one on whose object is at or past this one. It gallops. */
  private int ceiling(long key, int from) {
    int low = from;
    int high = from;
    for (int step = 1; high < ids.length && ids[high] < key; step *= 2) {
      low = high + 1;
      high = Math.min(ids.length, high + step);
    }
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (ids[middle] < key) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  @Override
  public Cursor objects(SeekHints wanted, LeafRoom room) {
    return new Cursor() {
      private int at;

      @Override
      public long seek(long key) {
        at = ceiling(key, at);
        return at < ids.length ? ids[at] : Region.END;
      }

      @Override
      public Place place() {
        return new Entries(at, ceiling(ids[at] + 1, at + 1));
      }
    };
  }

  /** One object's entries. */
  private final class Entries implements Place, Piece {
    private final int first;
    private final int end;

    Entries(int first, int end) {
      this.first = first;
      this.end = end;
    }

    /** Where those up to an exposure end, which is mostly at the start or near the end. */
    private int endOf(long exposureId) {
      int entry = exposureId <= region.after() ? first : end;
      while (entry > first && exposureId(entry - 1) > exposureId) {
        entry--;
      }
      return entry;
    }

    @Override
    public int recordBytes() {
      return MemoryLayer.this.recordBytes(first, end);
    }

    @Override
    public long lastId() {
      return Ids.lastOf(region.through());
    }

    @Override
    public boolean isStored() {
      return false;
    }

    @Override
    public boolean isCached() {
      return true;
    }

    @Override
    public boolean count(long after, long through, Tally into) {
      int from = endOf(after);
      int to = Math.max(from, endOf(through));
      into.add(to - from, MemoryLayer.this.recordBytes(from, to));
      return true;
    }

    @Override
    public Piece ask(Fetch fetch, ExtrasWanted extras) {
      return this;
    }

    @Override
    public int extraBytes() {
      int bytes = 0;
      for (int entry = first; extraBytes > 0 && entry < end; entry++) {
        bytes += held(entry).slice.extras().length(row(entry));
      }
      return bytes;
    }

    @Override
    public void appendTo(CurveBuffer buffer) {
      for (int entry = first; entry < end; entry++) {
        buffer.addRow(held(entry), row(entry));
      }
    }

    @Override
    public void appendTo(Curve curve, long after, BlockDecoder decoder) {
      int entry = endOf(after);
      for (boolean goesOn = true; goesOn && entry < end; entry++) {
        Slice slice = held(entry).slice;
        curve.reserve(1, MemoryLayer.this.recordBytes(entry, entry + 1));
        slice.writeRecord(row(entry), curve.records, curve.recordsEnd);
        goesOn = curve.addWritten(slice.confidences()[row(entry)]);
        if (goesOn) {
          curve.addExtras(curve.size - 1, slice.extras(), row(entry));
        }
      }
    }

    @Override
    public void write(
        long after, long through, DetectionLayout layout, BlockDecoder decoder, ByteSink out) {
      for (int entry = endOf(after), to = endOf(through); entry < to; entry++) {
        Slice slice = held(entry).slice;
        int core = slice.writeRecord(row(entry), decoder.records, 0);
        out.append(
            decoder.records, 0, layout.write(slice.extras(), row(entry), decoder.records, core));
      }
    }
  }

  @Override
  public boolean visits(long first, long last, Predicate<Visit> taker) {
    int at = Bisection.first(slices.size(), slice -> visit(slice).exposureId() >= first);
    for (; at < slices.size() && visit(at).exposureId() <= last; at++) {
      if (!taker.test(visit(at))) {
        return false;
      }
    }
    return true;
  }
}
