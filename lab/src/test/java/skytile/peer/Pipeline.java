package skytile.peer;

import it.unimi.dsi.fastutil.ints.IntArrays;
import java.nio.ByteBuffer;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.stream.IntStream;
import skytile.alert.Recipe;
import skytile.coverage.LastLimits;
import skytile.exposure.DetectionCodec;
import skytile.exposure.Exposure;
import skytile.exposure.LightCurves;
import skytile.exposure.Withdrawals;
import skytile.peer.DatabaseSession.Piece;
import skytile.sky.Healpix;

/**
 * One exposure's way through the peer. Each connection matches a chunk, reads its histories and
 * hands its alerts to Kafka, so those stages overlap. The appends come last, where no subscriber
 * waits for them.
 *
 * <p>A detection joins the nearest object within the radius, taken or not, or else founds one.
 */
final class Pipeline {
  private static final int ROW_BITS = 21;
  private static final int SORT_ORDER = 19;

  private final Exposure exposure;
  private final Database database;
  private final Producers producers;
  private final long[] objectIds;
  private final int[] curveBytes;
  private final int[] rowsByPlace;

  Pipeline(Exposure exposure, Database database, Producers producers) {
    this.exposure = exposure;
    this.database = database;
    this.producers = producers;
    objectIds = new long[exposure.size()];
    curveBytes = new int[exposure.size()];
    Arrays.parallelSetAll(
        objectIds,
        row -> Healpix.index(Healpix.MAX_ORDER, exposure.ra()[row], exposure.dec()[row]));
    long[] keys = new long[exposure.size()];
    Arrays.parallelSetAll(
        keys, row -> Healpix.parent(objectIds[row], SORT_ORDER) << ROW_BITS | row);
    Arrays.parallelSort(keys);
    rowsByPlace = Arrays.stream(keys).mapToInt(key -> (int) key & ((1 << ROW_BITS) - 1)).toArray();
  }

  void alert(int chunk) throws InterruptedException, ExecutionException {
    database.share(exposure.size(), chunk, this::alert);
  }

  private void alert(DatabaseSession session, int from, int to) throws SQLException {
    int[] rows = Arrays.copyOfRange(rowsByPlace, from, to);
    long[] nearest =
        session.nearest(
            Arrays.stream(rows).mapToDouble(row -> exposure.ra()[row]).toArray(),
            Arrays.stream(rows).mapToDouble(row -> exposure.dec()[row]).toArray());
    for (int i = 0; i < rows.length; i++) {
      if (nearest[i] != DatabaseSession.NO_OBJECT) {
        objectIds[rows[i]] = nearest[i];
      }
    }
    long[] known =
        Arrays.stream(nearest)
            .filter(id -> id != DatabaseSession.NO_OBJECT)
            .sorted()
            .distinct()
            .toArray();
    byte[][] histories = session.curves(known);

    IntArrays.quickSort(rows, this::compare);
    long[] alertObjects = Arrays.stream(rows).mapToLong(row -> objectIds[row]).toArray();
    long[] objects = Arrays.stream(alertObjects).distinct().toArray();
    int historyBytes = Arrays.stream(histories).mapToInt(history -> history.length).sum();
    ByteBuffer curves = ByteBuffer.allocate(historyBytes + rows.length * DetectionCodec.MAX_BYTES);
    int[] ends = new int[objects.length];
    for (int object = 0, i = 0; object < objects.length; object++) {
      int found = Arrays.binarySearch(known, objects[object]);
      byte[] history = found < 0 ? new byte[0] : histories[found];
      curves.put(history);
      for (; i < rows.length && alertObjects[i] == objects[object]; i++) {
        curveBytes[rows[i]] = history.length;
        curves.position(DetectionCodec.write(exposure, rows[i], curves.array(), curves.position()));
      }
      ends[object] = curves.position();
    }
    long[] alertIds = Arrays.stream(rows).mapToLong(exposure::alertId).toArray();
    LightCurves all = LightCurves.ofRecipe1(objects, curves.array(), ends);
    producers.send(
        alertObjects,
        Recipe.of(Recipe.NEWEST)
            .build(alertObjects, alertIds, all, LastLimits.NONE, Withdrawals.NONE, true));
  }

  /** Returns once the detections and the new objects are committed. */
  void append() throws InterruptedException, ExecutionException {
    int[] rows = rowsByPlace.clone();
    IntArrays.parallelQuickSort(rows, this::compare);
    int[] starts =
        IntStream.rangeClosed(0, rows.length)
            .filter(i -> i == 0 || i == rows.length || objectIds[rows[i]] != objectIds[rows[i - 1]])
            .toArray();
    database.share(
        starts.length - 1,
        Exposure.MAX_DETECTIONS,
        (session, from, to) -> {
          List<Piece> pieces =
              IntStream.range(from, to)
                  .mapToObj(i -> piece(rows, starts[i], starts[i + 1]))
                  .toList();
          session.append(pieces);
        });
  }

  private Piece piece(int[] rows, int from, int to) {
    byte[] records = new byte[(to - from) * DetectionCodec.MAX_BYTES];
    int end = 0;
    for (int i = from; i < to; i++) {
      end = DetectionCodec.write(exposure, rows[i], records, end);
    }
    return new Piece(objectIds[rows[from]], curveBytes[rows[from]], Arrays.copyOf(records, end));
  }

  private int compare(int row, int other) {
    int byObject = Long.compare(objectIds[row], objectIds[other]);
    return byObject != 0 ? byObject : Integer.compare(row, other);
  }
}
