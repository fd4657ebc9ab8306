package skytile.alert;

import skytile.exposure.Column;
import skytile.exposure.DetectionLayout;

/** Finds the declared columns in encoded detections. It can decode them once all rows are noted. */
final class DeclaredInAvro implements DeclaredValues.Source {
  /** A row's places are noted this many columns apart. */
  private static final int STRIDE = 8;

  private final int bytesAfter;
  private final DetectionLayout layout;
  private final byte[] heads;
  private final int rows;
  private final int[][] places;

  /** In a head, so many bytes lie between the columns and the summary. */
  DeclaredInAvro(DetectionLayout layout, int bytesAfter, byte[] heads, int rows) {
    this.bytesAfter = bytesAfter;
    this.heads = heads;
    this.rows = rows;
    this.layout = layout;
    places = new int[Math.ceilDiv(layout.size(), STRIDE)][rows];
  }

  /** Notes where a row's columns start, and gives where its summary does. */
  int note(int row, int start) {
    int at = start;
    for (int index = 0; index < layout.size(); index++) {
      if (index % STRIDE == 0) {
        places[index / STRIDE][row] = at;
      }
      at = layout.skip(index, heads, at);
    }
    return at + bytesAfter;
  }

  @Override
  public void decode(Column column, DeclaredValues.Taker values) {
    int index =
        layout.fields().stream().map(DetectionLayout.Field::column).toList().indexOf(column);
    for (int row = 0; index >= 0 && row < rows; row++) {
      int at = places[index / STRIDE][row];
      for (int before = index - index % STRIDE; before < index; before++) {
        at = layout.skip(before, heads, at);
      }
      if (!DetectionLayout.isNull(heads, at)) {
        values.take(row, layout.bits(index, heads, at));
      }
    }
  }
}
