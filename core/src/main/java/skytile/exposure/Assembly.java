package skytile.exposure;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import skytile.world.BadInput;

/** Makes an exposure of batches of rows, by the rules that concern more than one row. */
public final class Assembly {
  // A row's entry is its key (28 bits), batch (14) and index (21), so that sorting entries orders
  // rows by key, and rows of one key by their place in the input.
  private static final int INDEX_BITS = 21;
  private static final int BATCH_BITS = 14;
  private static final int KEY_SHIFT = INDEX_BITS + BATCH_BITS;

  private final RowBatch[] batches;
  private final DetectionRows[] values;
  private final BitSet chipsWithRows = new BitSet();
  private long[] entries;
  private int kept;

  /** The rows left out: batch and index, then a bit that is set for a repeated key. */
  private final LongArrayList dropped = new LongArrayList();

  private Assembly(List<RowBatch> batches) {
    long rows = batches.stream().mapToLong(RowBatch::size).sum();
    checkSize(rows, Exposure.MAX_DETECTIONS);
    if (batches.size() > 1 << BATCH_BITS) {
      throw new BadInput.TooLarge(
          "an exposure is in more than " + (1 << BATCH_BITS) + " pieces; join its tables");
    }
    this.batches = batches.toArray(RowBatch[]::new);
    values = batches.stream().map(RowBatch::finish).toArray(DetectionRows[]::new);
    checkExtraBytes(
        Arrays.stream(values).mapToLong(it -> it.extras().bytes().length).sum(),
        Exposure.MAX_DETECTIONS);
    entries = new long[(int) rows];
  }

  /**
   * Numbers the rows that have no source, sorts all, and leaves out the bad ones. Of rows with the
   * same chip and source, the first is kept. A chip that loses a row loses its coverage too.
   *
   * @throws BadInput.TooLarge past the limit on detections or on pile-up
   * @throws BadInput if a chip that is called missing has a row, good or bad
   */
  public static CheckedExposure of(Heading heading, List<RowBatch> batches, CoverageRows coverage) {
    Assembly assembly = new Assembly(batches);
    assembly.assignKeys();
    assembly.sortAndDropRepeats();
    Exposure exposure = assembly.gather(heading);
    PileUp.check(exposure);
    assembly.checkNoRowsOn(Chips.setOf(heading.missingChips()));
    heading.missingChips().forEach(coverage::skippedDetectionOn);
    for (int at = 0; at < assembly.dropped.size(); at++) {
      long place = assembly.dropped.getLong(at) >> 1;
      coverage.skippedDetectionOn(assembly.batchOf(place).chips[indexOf(place)]);
    }
    batches.forEach(batch -> coverage.doubt(batch.doubtedChips));
    return finish(
        exposure.withMissing(heading.missingChips()),
        coverage,
        assembly.badRows(),
        assembly.dropped.size(),
        assembly.chipsWithRows);
  }

  /**
   * Joins chips that were each assembled by themselves. That gives just what one body with a table
   * for each of them does.
   *
   * @param chips in rising order
   * @throws BadInput.TooLarge past a limit of the whole exposure
   */
  public static CheckedExposure join(
      Heading heading, List<ChipRows> chips, GivenCoverage given, int maxRows) {
    DetectionRows[] sources = chips.stream().map(ChipRows::rows).toArray(DetectionRows[]::new);
    checkSize(Stream.of(sources).mapToLong(DetectionRows::size).sum(), maxRows);
    checkExtraBytes(Stream.of(sources).mapToLong(it -> it.extras().bytes().length).sum(), maxRows);
    Exposure exposure =
        new Exposure(heading.id(), heading.mjd(), heading.band(), DetectionRows.join(sources));
    PileUp.check(exposure);
    BitSet present = Chips.setOf(chips.stream().map(ChipRows::chip).toList());
    CoverageRows coverage = CoverageRows.of(given);
    coverage.keepOnly(present);
    return finish(exposure.withMissing(heading.missingChips()), coverage, List.of(), 0, present);
  }

  private static CheckedExposure finish(
      Exposure exposure,
      CoverageRows coverage,
      List<BadRow> badRows,
      int badRowCount,
      BitSet chipsWithRows) {
    return new CheckedExposure(
        exposure.with(coverage.coverage()),
        Stream.concat(badRows.stream(), coverage.badRows().stream())
            .limit(CheckedExposure.MAX_LISTED)
            .toList(),
        badRowCount + coverage.badRows().size(),
        coverage.misfit(exposure),
        coverage.asInVersion2(),
        coverage.asInVersion3(),
        chipsWithRows,
        coverage.asGiven());
  }

  public static void checkSize(long rows, int maxRows) {
    if (rows > maxRows) {
      throw new BadInput.TooLarge("an exposure may have at most " + maxRows + " detections");
    }
  }

  /** The limit falls with that on rows, where memory is short. */
  public static void checkExtraBytes(long bytes, int maxRows) {
    long most = (long) maxRows * Exposure.EXTRA_BYTES_A_ROW;
    if (bytes > most) {
      throw new BadInput.TooLarge(
          "an exposure's values in the survey's own columns may take at most " + most + " bytes");
    }
  }

  private void checkNoRowsOn(BitSet missing) {
    if (missing.isEmpty()) {
      return;
    }
    for (RowBatch batch : batches) {
      for (int index = 0; index < batch.size; index++) {
        int chip = batch.chip(index);
        if (chip != RowBatch.NO_CHIP && missing.get(chip)) {
          String problem = "chip %s is in missingChips, so it can have no rows".formatted(chip);
          throw new BadInput(batch.fault(index, "", problem).message());
        }
      }
    }
  }

  private void assignKeys() {
    int[] rowsOfChip = new int[Ids.MAX_CHIP + 1];
    for (int number = 0; number < batches.length; number++) {
      RowBatch batch = batches[number];
      for (int index = 0; index < batch.size; index++) {
        int chip = batch.chip(index);
        int ordinal = chip == RowBatch.NO_CHIP ? 0 : rowsOfChip[chip]++;
        int source = batch.sources[index] == RowBatch.NO_SOURCE ? ordinal : batch.sources[index];
        long place = (long) number << INDEX_BITS | index;
        if (source == RowBatch.BAD || source > Ids.MAX_SOURCE) {
          dropped.add(place << 1);
        } else {
          values[number].keys()[index] = Ids.key(chip, source);
          entries[kept++] = (long) Ids.key(chip, source) << KEY_SHIFT | place;
        }
      }
    }
    IntStream.rangeClosed(0, Ids.MAX_CHIP)
        .filter(it -> rowsOfChip[it] > 0)
        .forEach(chipsWithRows::set);
  }

  private void sortAndDropRepeats() {
    sortByChipAndSource();
    int distinct = 0;
    for (int at = 0; at < kept; at++) {
      if (distinct > 0 && keyOf(entries[at]) == keyOf(entries[distinct - 1])) {
        dropped.add((entries[at] & ((1L << KEY_SHIFT) - 1)) << 1 | 1);
      } else {
        entries[distinct++] = entries[at];
      }
    }
    kept = distinct;
  }

  /** A chip's sources nearly always rise already, which the sort sees in one pass. */
  private void sortByChipAndSource() {
    int[] starts = new int[Ids.MAX_CHIP + 2];
    for (int at = 0; at < kept; at++) {
      starts[Ids.chipOf(keyOf(entries[at])) + 1]++;
    }
    for (int chip = 0; chip <= Ids.MAX_CHIP; chip++) {
      starts[chip + 1] += starts[chip];
    }
    int[] ends = starts.clone();
    long[] byChip = new long[kept];
    for (int at = 0; at < kept; at++) {
      byChip[ends[Ids.chipOf(keyOf(entries[at]))]++] = entries[at];
    }
    int[] chips =
        IntStream.rangeClosed(0, Ids.MAX_CHIP).filter(it -> starts[it] < ends[it]).toArray();
    Stripe.each(chips.length, kept)
        .forEach(at -> Arrays.sort(byChip, starts[chips[at]], ends[chips[at]]));
    entries = byChip;
  }

  private Exposure gather(Heading heading) {
    DetectionRows rows =
        DetectionRows.gather(
            values, kept, row -> batchNumber(entries[row]), row -> indexOf(entries[row]));
    return new Exposure(heading.id(), heading.mjd(), heading.band(), rows);
  }

  private List<BadRow> badRows() {
    dropped.sort(null);
    List<BadRow> listed = new ArrayList<>();
    int[] rejectsListed = new int[batches.length];
    for (int at = 0; at < Math.min(dropped.size(), CheckedExposure.MAX_LISTED); at++) {
      long place = dropped.getLong(at) >> 1;
      boolean repeat = (dropped.getLong(at) & 1) == 1;
      RowBatch batch = batchOf(place);
      int index = indexOf(place);
      if (batch.sources[index] == RowBatch.BAD) {
        listed.add(batch.rejected(rejectsListed[(int) (place >> INDEX_BITS)]++));
      } else {
        listed.add(batch.fault(index, "source", sourceProblem(batch, index, repeat)));
      }
    }
    return listed;
  }

  private static String sourceProblem(RowBatch batch, int index, boolean repeat) {
    int chip = batch.chip(index);
    if (!repeat) {
      return "chip %s has more than %s rows; spread them over chips"
          .formatted(chip, Ids.MAX_SOURCE + 1);
    }
    int source = batch.sources[index];
    return "duplicate: an earlier row of chip %s has %s"
        .formatted(
            chip,
            source == RowBatch.NO_SOURCE ? "this row's number as source" : "source " + source);
  }

  private static int keyOf(long entry) {
    return (int) (entry >>> KEY_SHIFT);
  }

  private RowBatch batchOf(long entry) {
    return batches[batchNumber(entry)];
  }

  private static int batchNumber(long entry) {
    return (int) (entry >>> INDEX_BITS) & ((1 << BATCH_BITS) - 1);
  }

  private static int indexOf(long entry) {
    return (int) entry & ((1 << INDEX_BITS) - 1);
  }
}
