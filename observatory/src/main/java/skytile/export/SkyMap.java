package skytile.export;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.nio.ByteBuffer;
import java.util.concurrent.atomic.AtomicLongArray;
import org.apache.commons.lang3.StringUtils;
import skytile.sky.Healpix;

/**
 * The rows of a HATS catalog in each HEALPix cell, from which LSDB knows what part of the sky it
 * covers. Any thread may count.
 */
final class SkyMap {
  /** Cells of 14 arcmin, in a file of 6 MB. */
  static final int ORDER = 8;

  private static final int BLOCK_BYTES = 2880;
  private static final int CELLS = (int) Healpix.cellCount(ORDER);

  private final AtomicLongArray counts = new AtomicLongArray(CELLS);

  /** Counts some rows, whose keys are their cells of the finest order. */
  void add(Rows rows) {
    for (int row = 0; row < rows.size(); row++) {
      counts.incrementAndGet((int) (rows.key(row) >>> (2 * (Healpix.MAX_ORDER - ORDER))));
    }
  }

  /** As a HEALPix map in FITS. */
  byte[] bytes() {
    ByteBuffer file =
        ByteBuffer.allocate(BLOCK_BYTES * (2 + Math.ceilDiv(CELLS * Long.BYTES, BLOCK_BYTES)));
    file.put(
        header(card("SIMPLE", true), card("BITPIX", 8), card("NAXIS", 0), card("EXTEND", true)));
    file.put(
        header(
            card("XTENSION", "BINTABLE"),
            card("BITPIX", 8),
            card("NAXIS", 2),
            card("NAXIS1", Long.BYTES),
            card("NAXIS2", CELLS),
            card("PCOUNT", 0),
            card("GCOUNT", 1),
            card("TFIELDS", 1),
            card("TTYPE1", "T"),
            card("TFORM1", "K"),
            card("PIXTYPE", "HEALPIX"),
            card("ORDERING", "NESTED"),
            card("COORDSYS", "CEL"),
            card("NSIDE", 1 << ORDER),
            card("FIRSTPIX", 0),
            card("LASTPIX", CELLS - 1),
            card("INDXSCHM", "IMPLICIT")));
    for (int cell = 0; cell < CELLS; cell++) {
      file.putLong(counts.get(cell));
    }
    return file.array();
  }

  private static String card(String key, Object value) {
    String text =
        switch (value) {
          case String words -> "'%-8s'".formatted(words);
          case Boolean holds -> "%20s".formatted(holds ? "T" : "F");
          default -> "%20s".formatted(value);
        };
    return "%-8s= %-70s".formatted(key, text);
  }

  private static byte[] header(String... cards) {
    return StringUtils.rightPad(String.join("", cards) + "END", BLOCK_BYTES).getBytes(US_ASCII);
  }
}
