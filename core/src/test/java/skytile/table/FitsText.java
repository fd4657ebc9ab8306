package skytile.table;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** Writes the units of FITS files, with a character for each byte. Bars separate cards. */
public final class FitsText {
  private static final int BLOCK = 2880;

  private FitsText() {}

  public static String primary(String cards) {
    return header("SIMPLE  = T|BITPIX  = 8|NAXIS   = 0|" + cards);
  }

  /** A table of doubles, whose cells are given row by row. */
  public static String table(String columns, String cards, double... cells) {
    String[] names = columns.split(",", -1);
    List<String> all =
        new ArrayList<>(
            List.of(
                "XTENSION= 'BINTABLE'|BITPIX  = 8|NAXIS   = 2",
                "NAXIS1  = " + Double.BYTES * names.length,
                "NAXIS2  = " + cells.length / names.length,
                "PCOUNT  = 0|GCOUNT  = 1",
                "TFIELDS = " + names.length));
    for (int at = 0; at < names.length; at++) {
      all.add("TTYPE%1$s  = '%2$s'|TFORM%1$s  = 'D'".formatted(at + 1, names[at]));
    }
    all.add(cards);
    ByteBuffer data = ByteBuffer.allocate(Math.ceilDiv(Double.BYTES * cells.length, BLOCK) * BLOCK);
    data.asDoubleBuffer().put(cells);
    return header(String.join("|", all)) + new String(data.array(), ISO_8859_1);
  }

  private static String header(String cards) {
    StringBuilder all = new StringBuilder();
    for (String card : (cards + "|END").split("\\|", -1)) {
      all.append("%-80s".formatted(card));
    }
    return all + " ".repeat(Math.floorMod(-all.length(), BLOCK));
  }
}
