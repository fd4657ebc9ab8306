package skytile.exposure;

/**
 * What some rows hold in a survey's own {@linkplain Column columns}: their <em>extras</em>. A row's
 * extras are a string of bytes that describes itself, as {@link ExtraCells} gives it. Whatever
 * moves rows copies that string without knowing the columns, so it cannot lose one of them. A null
 * takes no bytes, and so rows from before a column need no change.
 */
public interface ExtraRows {
  /** The rows' strings, end to end. The array may be longer. */
  byte[] bytes();

  /** The offset after a row's string. Rows past the last that has a value have empty ones. */
  int end(int row);

  default int start(int row) {
    return row == 0 ? 0 : end(row - 1);
  }

  default int length(int row) {
    return end(row) - start(row);
  }

  /** The offset after the row's columns of histories, which come first. */
  default int historyEnd(int row) {
    return ExtraCells.historyEnd(bytes(), start(row), end(row));
  }

  default ExtraCells cells(int row) {
    return new ExtraCells(bytes(), start(row), end(row));
  }
}
