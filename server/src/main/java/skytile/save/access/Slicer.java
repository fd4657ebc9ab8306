package skytile.save.access;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import skytile.cluster.Charter;
import skytile.exposure.Decision;
import skytile.exposure.Exposure;
import skytile.exposure.Ids;
import skytile.exposure.Slice;
import skytile.sky.RadixSort;

/** Cuts a decided exposure into its shards' slices. */
public final class Slicer {
  private static final int PARALLEL_FROM_ROWS = 8192;

  private Slicer() {}

  /** For each shard, its slice if the exposure touches it. */
  public static List<Optional<Slice>> cut(Charter charter, Exposure exposure, Decision decision) {
    long[] objectIds = decision.objectIds();
    boolean isLarge = objectIds.length >= PARALLEL_FROM_ROWS;
    int[] shardOfRow = new int[objectIds.length];
    IntStream parts = IntStream.range(0, Math.ceilDiv(objectIds.length, PARALLEL_FROM_ROWS));
    (isLarge ? parts.parallel() : parts)
        .forEach(
            part -> {
              int end = Math.min(objectIds.length, (part + 1) * PARALLEL_FROM_ROWS);
              for (int row = part * PARALLEL_FROM_ROWS; row < end; row++) {
                shardOfRow[row] = charter.shardOf(objectIds[row]);
              }
            });
    int[][] rows = rowsByShard(shardOfRow, charter.shards());
    IntStream shards = IntStream.range(0, rows.length);
    return (isLarge ? shards.parallel() : shards)
        .mapToObj(
            shard ->
                rows[shard].length == 0
                    ? Optional.<Slice>empty()
                    : Optional.of(slice(exposure, decision, rows[shard])))
        .toList();
  }

  private static int[][] rowsByShard(int[] shardOfRow, int shards) {
    int[] counts = new int[shards];
    for (int shard : shardOfRow) {
      counts[shard]++;
    }
    int[][] rows = new int[shards][];
    Arrays.setAll(rows, shard -> new int[counts[shard]]);
    for (int row = shardOfRow.length - 1; row >= 0; row--) {
      rows[shardOfRow[row]][--counts[shardOfRow[row]]] = row;
    }
    return rows;
  }

  private static Slice slice(Exposure exposure, Decision decision, int[] rows) {
    int size = rows.length;
    long[] ownIds = new long[size];
    Arrays.setAll(ownIds, i -> decision.objectIds()[rows[i]]);
    int[] order = RadixSort.order(ownIds);
    long[] objectIds = new long[size];
    int[] inOrder = new int[size];
    byte[] confidences = new byte[size];
    for (int i = 0; i < size; i++) {
      objectIds[i] = ownIds[order[i]];
      inOrder[i] = rows[order[i]];
      confidences[i] = decision.confidences().length == 0 ? 0 : decision.confidences()[inOrder[i]];
    }
    return Slice.of(
        exposure,
        objectIds,
        exposure.rows().select(inOrder),
        confidences,
        chipShifts(exposure, decision, rows));
  }

  /** The rows rise, and so do their chips. */
  private static int[] chipShifts(Exposure exposure, Decision decision, int[] rows) {
    int[] listed = new int[Math.min(4 * rows.length, decision.shifts().length / 3 * 4)];
    int end = 0;
    int last = -1;
    for (int row : rows) {
      int chip = Ids.chipOf(exposure.keys()[row]);
      if (chip != last && 3 * chip < decision.shifts().length) {
        listed[end] = chip;
        System.arraycopy(decision.shifts(), 3 * chip, listed, end + 1, 3);
        end += 4;
      }
      last = chip;
    }
    return Arrays.copyOf(listed, end);
  }
}
