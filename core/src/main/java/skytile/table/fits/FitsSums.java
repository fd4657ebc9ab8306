package skytile.table.fits;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteOrder;
import java.util.Objects;
import skytile.world.BadInput;
import uk.ac.starlink.fits.FitsHeader;

/** Holds a unit of a FITS file against its own DATASUM and CHECKSUM, if it has them. */
final class FitsSums {
  private static final long ALL_ONES = 0xffff_ffffL;
  private static final ValueLayout.OfInt WORD =
      ValueLayout.JAVA_INT_UNALIGNED.withOrder(ByteOrder.BIG_ENDIAN);

  private FitsSums() {}

  static void check(FitsHeader header, MemorySegment cards, MemorySegment data) {
    String ofData = Objects.toString(header.getValue("DATASUM"), "").strip();
    // Writers keep its place with zeros or blanks until they know it.
    boolean hasWhole = !Objects.toString(header.getValue("CHECKSUM"), "").matches("[0 ]*");
    boolean hasData = ofData.matches("[0-9]{1,10}");
    if (hasWhole || hasData) {
      long sum = sum(0, data);
      require(!hasData || Long.parseLong(ofData) == sum, "DATASUM");
      require(!hasWhole || sum(sum, cards) == ALL_ONES, "CHECKSUM");
    }
  }

  /** Astropy keeps the old sums of a table that is read, changed and written. */
  private static void require(boolean holds, String keyword) {
    BadInput.require(
        holds,
        "the FITS file is damaged, or was edited without new sums: a unit fails its "
            + keyword
            + ". If it was edited, renew them, as fitscheck --force --write does");
  }

  /** In ones' complement, where a carry comes round to the lowest bit. */
  private static long sum(long start, MemorySegment bytes) {
    long sum = start;
    for (long at = 0; at + Integer.BYTES <= bytes.byteSize(); at += Integer.BYTES) {
      sum += Integer.toUnsignedLong(bytes.get(WORD, at));
      sum = (sum & ALL_ONES) + (sum >>> Integer.SIZE);
    }
    return sum;
  }
}
