package skytile.store.index;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.List;
import skytile.store.block.PackedSide;
import skytile.wire.BitPacking;
import skytile.wire.Checksum;

/**
 * Finds and checks one {@link Side} of a leaf's blocks. Those lie end to end just before it. It is
 * three {@link BitPacking} blocks, with a value for each of the leaf's entries: where its side
 * ends, from the start of the first; its CRC-32C; and its length unpacked.
 */
public final class SideIndex {
  /** Where a leaf says that one is. */
  public record Place(long position, int length, int checksum) {
    public static final Place NONE = new Place(0, 0, 0);
    public static final int BYTES = 16;

    public boolean isEmpty() {
      return length == 0;
    }

    public Place movedBy(long offset) {
      return isEmpty() ? this : new Place(position + offset, length, checksum);
    }
  }

  private final BitPacking.View ends;
  private final BitPacking.View checksums;
  private final BitPacking.View unpackedBytes;
  private final long start;

  public SideIndex(RunFile file, Place place, int entries) {
    byte[] bytes = file.readChecked(place.position(), place.length(), place.checksum());
    ends = BitPacking.View.at(bytes, 0);
    checksums = BitPacking.View.at(bytes, ends.end(entries));
    unpackedBytes = BitPacking.View.at(bytes, checksums.end(entries));
    start = place.position() - ends.get(entries - 1);
  }

  public long position(int entry) {
    return start + (entry == 0 ? 0 : ends.get(entry - 1));
  }

  /** It is 0 for a block that has only nulls on this side. */
  public int length(int entry) {
    return (int) (position(entry + 1) - position(entry));
  }

  public int checksum(int entry) {
    return (int) checksums.get(entry);
  }

  public int unpackedBytes(int entry) {
    return (int) unpackedBytes.get(entry);
  }

  public static final class Builder {
    private final LongArrayList ends = new LongArrayList();
    private final LongArrayList checksums = new LongArrayList();
    private final LongArrayList unpackedBytes = new LongArrayList();
    private long total;

    /** Entries that were passed over have nothing on this side. */
    public void add(int entry, PackedSide block) {
      padTo(entry);
      total += block.length();
      ends.add(total);
      checksums.add(Checksum.of(block.bytes(), block.offset(), block.length()));
      unpackedBytes.add(block.unpackedBytes());
    }

    private void padTo(int entries) {
      while (ends.size() < entries) {
        add(ends.size(), PackedSide.NONE);
      }
    }

    /** Makes the index, which has no bytes if no block has any, and starts afresh. */
    public byte[] take(int entries) {
      padTo(total == 0 ? 0 : entries);
      byte[] bytes = new byte[3 * BitPacking.maxBytes(ends.size())];
      int at = 0;
      for (LongArrayList field : List.of(ends, checksums, unpackedBytes)) {
        at = total == 0 ? 0 : BitPacking.pack(field.elements(), field.size(), bytes, at);
        field.clear();
      }
      total = 0;
      return Arrays.copyOf(bytes, at);
    }
  }
}
