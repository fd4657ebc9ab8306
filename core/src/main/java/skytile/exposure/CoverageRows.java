package skytile.exposure;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import skytile.world.BadInput;

/**
 * The rows of an exposure's coverage, each already checked by itself, on their way to {@link
 * Assembly}. A chip with a bad or a second row is left out, since it is in doubt. For one thread.
 */
public final class CoverageRows {
  /** Far more than can be right, so that a chip that is given twice is named as that. */
  private static final int MAX_ROWS = 1 << 16;

  private static final int CHIPS = Ids.MAX_CHIP + 1;

  private final Map<Integer, Coverage.Chip> chips = new HashMap<>();

  /** The chips whose row of coverage is bad or repeated. */
  private final BitSet rejected = new BitSet();

  /** The chips whose detections may not all be here, since a lost one would pass for a limit. */
  private final BitSet incomplete = new BitSet();

  /** The chips that had no table, where the others had theirs. */
  private final BitSet withoutTables = new BitSet();

  /** The incomplete chips that version 2 left out too. */
  private final BitSet incompleteInVersion2 = new BitSet();

  /** The chips that a skipped row of another chip's table names. Version 3.0 kept them. */
  private final BitSet doubted = new BitSet();

  private final List<BadRow> badRows = new ArrayList<>();

  /** Goes on from what several requests gave. */
  static CoverageRows of(GivenCoverage given) {
    CoverageRows rows = new CoverageRows();
    given.outlines().chips().forEach(it -> rows.chips.put(it.chip(), it));
    given.rejected().forEach(rows.rejected::set);
    given.incomplete().forEach(rows.incomplete::set);
    return rows;
  }

  GivenCoverage asGiven() {
    return new GivenCoverage(
        Coverage.of(chips.values()),
        rejected.stream().boxed().toList(),
        IntStream.concat(incomplete.stream(), doubted.stream()).distinct().boxed().toList());
  }

  public void add(String table, long row, long line, Coverage.Chip chip) {
    if (chips.putIfAbsent(chip.chip(), chip) != null) {
      String problem = "duplicate: an earlier row has chip " + chip.chip();
      reject(chip.chip(), new BadRow(table, row, line, "chip", problem));
    }
  }

  /** The chip may be {@link RowBatch#NO_CHIP}. */
  public void reject(int chip, BadRow fault) {
    if (badRows.size() == MAX_ROWS) {
      throw new BadInput.TooLarge("a coverage has one row for each chip, and this has thousands");
    }
    badRows.add(fault);
    reject(chip);
  }

  /** The same for a row whose fault has been reported. */
  public void reject(int chip) {
    if (chip != RowBatch.NO_CHIP) {
      rejected.set(chip);
    }
  }

  /** A detection is lost. If its chip is unknown or unstated, it may have been on any. */
  public void skippedDetectionOn(int chip) {
    if (chip == RowBatch.NO_CHIP) {
      incompleteInVersion2.set(0, CHIPS);
    } else if (chip == RowBatch.UNSTATED_CHIP) {
      incompleteInVersion2.set(0);
      incomplete.set(0, CHIPS);
    } else {
      incompleteInVersion2.set(chip);
    }
    incomplete.or(incompleteInVersion2);
  }

  /** The detections came as a table for each chip, and only these chips had one. */
  public void keepOnly(BitSet withTables) {
    IntStream.range(0, CHIPS).filter(chip -> !withTables.get(chip)).forEach(withoutTables::set);
  }

  List<BadRow> badRows() {
    return badRows;
  }

  Optional<String> misfit(Exposure exposure) {
    return CoverageFit.misfit(exposure, chips.values(), rejected);
  }

  void doubt(BitSet chips) {
    doubted.or(chips);
  }

  Coverage coverage() {
    return without(incomplete, withoutTables, doubted);
  }

  Coverage asInVersion3() {
    return without(incomplete, withoutTables);
  }

  Coverage asInVersion2() {
    return without(incompleteInVersion2);
  }

  private Coverage without(BitSet... kinds) {
    BitSet leftOut = (BitSet) rejected.clone();
    Stream.of(kinds).forEach(leftOut::or);
    return Coverage.of(chips.values().stream().filter(chip -> !leftOut.get(chip.chip())).toList());
  }
}
