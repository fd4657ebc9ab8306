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

  /** A table of text, whose columns are all of one form and width. */
  public static String asciiTable(List<String> names, String form, int width, String cells) {
    return asciiTable(names, form, width, "", cells);
  }

  public static String asciiTable(
      List<String> names, String form, int width, String more, String cells) {
    int rowWidth = width * names.size();
    StringBuilder cards =
        new StringBuilder("XTENSION= 'TABLE'|BITPIX  = 8|NAXIS   = 2")
            .append("|NAXIS1  = %s|NAXIS2  = %s".formatted(rowWidth, cells.length() / rowWidth))
            .append("|PCOUNT  = 0|GCOUNT  = 1|TFIELDS = " + names.size());
    for (int at = 0; at < names.size(); at++) {
      cards.append(
          "|TTYPE%1$s  = '%2$s'|TFORM%1$s  = '%3$s'|TBCOL%1$s  = %4$s"
              .formatted(at + 1, names.get(at), form, at * width + 1));
    }
    return header(more.isEmpty() ? cards.toString() : cards + "|" + more)
        + cells
        + " ".repeat(Math.floorMod(-cells.length(), BLOCK));
  }

  private static String header(String cards) {
    StringBuilder all = new StringBuilder();
    for (String card : (cards + "|END").split("\\|", -1)) {
      all.append("%-80s".formatted(card));
    }
    return all + " ".repeat(Math.floorMod(-all.length(), BLOCK));
  }
}
