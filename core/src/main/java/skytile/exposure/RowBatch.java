package skytile.exposure;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * Consecutive rows of one table, each already checked by itself, on their way to {@link Assembly}.
 * One thread fills a batch.
 */
public final class RowBatch {
  /** As a source: the row has none, and takes its number within its chip. */
  public static final int NO_SOURCE = -1;

  /** As the chip of a bad row: it cannot be read, so the row counts towards no chip. */
  public static final int NO_CHIP = -1;

  /** As a chip: nothing states it. The row counts as chip 0's, but may lie on any chip. */
  public static final int UNSTATED_CHIP = -2;

  static final int BAD = -2;

  private final String table;
  private long rowsBefore;
  private long linesBefore;
  private final List<BadRow> badRows = new ArrayList<>();
  private int[] rows = {};
  private int[] lines = {};
  final BitSet doubtedChips = new BitSet();
  int size;
  short[] chips = {};
  int[] sources = {};

  /** Their keys are left to {@link Assembly}. */
  private DetectionRows values = DetectionRows.blank(0);

  private final ExtrasBuffer extras = new ExtrasBuffer();

  public RowBatch(String table, int expectedRows) {
    this.table = table;
    resize(expectedRows);
  }

  public int size() {
    return size;
  }

  public int extraBytes() {
    return extras.length();
  }

  public void add(long row, long line, Detection detection) {
    int at = append(row, line, detection.chip(), detection.source());
    values.ra()[at] = detection.ra();
    values.dec()[at] = detection.dec();
    values.flux()[at] = detection.flux();
    values.fluxErr()[at] = detection.fluxErr();
    values.flags()[at] = detection.flags();
    extras.add(at, detection.extras(), 0);
  }

  /** Its rows and some blank ones, once all have been added. */
  DetectionRows finish() {
    if (!extras.isEmpty()) {
      values = values.with(extras.build());
    }
    return values;
  }

  /** A bad row keeps its place in its chip, so that mending it later renumbers no other. */
  public void reject(long row, long line, int chip, String column, String problem) {
    append(row, line, chip, BAD);
    if (badRows.size() < CheckedExposure.MAX_LISTED) {
      badRows.add(new BadRow(table, row, line, column, problem));
    }
  }

  /** Notes a chip, or {@link #NO_CHIP}, that a bad row names, though it counts towards another. */
  public void doubt(int chip) {
    if (chip != NO_CHIP) {
      doubtedChips.set(chip);
    }
  }

  /** Offsets the numbers of rows and lines by those that precede this piece of the table. */
  public void follow(long rows, long lines) {
    rowsBefore = rows;
    linesBefore = lines;
  }

  /** The chip that the row counts towards, or {@link #NO_CHIP}. */
  int chip(int index) {
    return chips[index] == UNSTATED_CHIP ? 0 : chips[index];
  }

  BadRow rejected(int nth) {
    return badRows.get(nth).after(rowsBefore, linesBefore);
  }

  BadRow fault(int index, String column, String problem) {
    return new BadRow(table, rows[index], lines[index], column, problem)
        .after(rowsBefore, linesBefore);
  }

  private int append(long row, long line, int chip, int source) {
    if (size == rows.length) {
      resize(2 * size + 1);
    }
    rows[size] = Math.toIntExact(row);
    lines[size] = Math.toIntExact(line);
    chips[size] = (short) chip;
    sources[size] = source;
    return size++;
  }

  private void resize(int capacity) {
    rows = Arrays.copyOf(rows, capacity);
    lines = Arrays.copyOf(lines, capacity);
    chips = Arrays.copyOf(chips, capacity);
    sources = Arrays.copyOf(sources, capacity);
    values = values.grownTo(capacity);
  }
}
