package skytile.save.access;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import skytile.cluster.Charter;
import skytile.exposure.Decision;
import skytile.exposure.DetectionRows;
import skytile.exposure.Exposure;
import skytile.exposure.Ids;
import skytile.exposure.Slice;
import skytile.exposure.Stripe;
import skytile.sky.RadixSort;

/** Cuts a decided exposure into its shards' slices. */
public final class Slicer {
  private Slicer() {}

  /** For each shard, its slice if the exposure touches it. */
  public static List<Optional<Slice>> cut(Charter charter, Exposure exposure, Decision decision) {
    long[] objectIds = decision.objectIds();
    int[] shardOfRow = new int[objectIds.length];
    Stripe.of(objectIds.length)
        .forEach(
            stripe -> {
              for (int row = stripe.from(); row < stripe.to(); row++) {
                shardOfRow[row] = charter.shardOf(objectIds[row]);
              }
            });
    int[][] rows = rowsByShard(shardOfRow, charter.shards());
    int[][] shifts = new int[rows.length][];
    long[][] ids = new long[rows.length][];
    byte[][] confidences = new byte[rows.length][];
    Stripe.each(rows.length, objectIds.length)
        .forEach(
            at -> {
              shifts[at] = chipShifts(exposure, decision, rows[at]);
              ids[at] = sortByObject(rows[at], objectIds);
              confidences[at] = confidences(decision, rows[at]);
            });
    List<DetectionRows> dealt = exposure.rows().deal(rows);
    List<Optional<Slice>> slices =
        new ArrayList<>(Collections.nCopies(charter.shards(), Optional.empty()));
    for (int at = 0; at < rows.length; at++) {
      slices.set(
          shardOfRow[rows[at][0]],
          Optional.of(Slice.of(exposure, ids[at], dealt.get(at), confidences[at], shifts[at])));
    }
    return slices;
  }

  /** The rising rows of each shard that has any. */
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
    return Arrays.stream(rows).filter(own -> own.length > 0).toArray(int[][]::new);
  }

  /** Puts the rows in the order of their objects, and gives those. */
  private static long[] sortByObject(int[] rows, long[] objectIds) {
    int[] rising = rows.clone();
    long[] own = new long[rows.length];
    for (int i = 0; i < rows.length; i++) {
      own[i] = objectIds[rows[i]];
    }
    int[] order = RadixSort.order(own);
    long[] sorted = new long[rows.length];
    for (int i = 0; i < rows.length; i++) {
      sorted[i] = own[order[i]];
      rows[i] = rising[order[i]];
    }
    return sorted;
  }

  private static byte[] confidences(Decision decision, int[] rows) {
    byte[] own = new byte[rows.length];
    if (decision.confidences().length > 0) {
      for (int i = 0; i < rows.length; i++) {
        own[i] = decision.confidences()[rows[i]];
      }
    }
    return own;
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
