package skytile.alert;

import it.unimi.dsi.fastutil.bytes.ByteArrays;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import skytile.exposure.DetectionCodec;
import skytile.exposure.DetectionLayout;
import skytile.exposure.Ids;
import skytile.wire.ByteSink;

/**
 * Gathers detections as Avro records, object by object, and gives those fields of their alerts that
 * need no walk through a history. For one thread.
 */
public final class DetectionBatch implements ByteSink {
  /** The fields that it can give, beside declared columns. */
  public static final Set<AlertField> FIELDS =
      Stream.concat(
              EnumSet.range(AlertField.ALERT_ID, AlertField.FLAGS).stream(),
              Stream.of(AlertField.N_HISTORY))
          .collect(Collectors.toUnmodifiableSet());

  private final DetectionLayout layout;
  private byte[] records = {};
  private int length;

  // One of each for every object.
  private final LongArrayList objectIds = new LongArrayList();
  private final IntArrayList earlier = new IntArrayList();
  private final IntArrayList ends = new IntArrayList();

  public DetectionBatch(DetectionLayout layout) {
    this.layout = layout;
  }

  /** Adds whole records of the object at hand, by rising id. */
  @Override
  public void append(byte[] bytes, int from, int to) {
    records = ByteArrays.grow(records, length + to - from);
    System.arraycopy(bytes, from, records, length, to - from);
    length += to - from;
  }

  /**
   * Names the object of the records since the last call. They are all its detections in some range
   * of exposures, and it has so many before that.
   */
  public void endObject(long objectId, int detectionsBefore) {
    objectIds.add(objectId);
    earlier.add(detectionsBefore);
    ends.add(length);
  }

  public int recordBytes() {
    return length;
  }

  public void clear() {
    length = 0;
    objectIds.clear();
    earlier.clear();
    ends.clear();
  }

  /** The ids of its alerts and objects, and what it has of some fields, until it is changed. */
  public AlertColumns columns(Set<AlertField> wanted) {
    int size = 0;
    for (DetectionCodec.Reader record = reader(); record.next(); ) {
      size++;
    }
    long[] ids = new long[size];
    long[] objects = new long[size];
    long[] histories = new long[size];
    var declared = new DeclaredInAvro(layout, 0, records, size);
    List<AlertField> reals =
        Stream.of(
                AlertField.MJD, AlertField.RA, AlertField.DEC, AlertField.FLUX, AlertField.FLUX_ERR)
            .filter(wanted::contains)
            .toList();
    List<AlertField> wholes =
        Stream.of(AlertField.EXPOSURE_ID, AlertField.BAND, AlertField.FLAGS)
            .filter(wanted::contains)
            .toList();
    double[][] realValues = new double[reals.size()][size];
    long[][] wholeValues = new long[wholes.size()][size];

    DetectionLayout.Reader record = reader();
    for (int row = 0, object = 0, firstRow = 0; record.next(); row++) {
      while (record.start() >= ends.getInt(object)) {
        object++;
        firstRow = row;
      }
      ids[row] = record.id();
      objects[row] = objectIds.getLong(object);
      boolean isTwin = row > firstRow && Ids.exposureOf(ids[row - 1]) == Ids.exposureOf(ids[row]);
      histories[row] = isTwin ? histories[row - 1] : (long) earlier.getInt(object) + row - firstRow;
      for (int at = 0; at < realValues.length; at++) {
        realValues[at][row] = real(reals.get(at), record);
      }
      for (int at = 0; at < wholeValues.length; at++) {
        wholeValues[at][row] = whole(wholes.get(at), record);
      }
      declared.note(row, record.columnsStart());
    }

    Map<AlertField, long[]> longs = new EnumMap<>(AlertField.class);
    Map<AlertField, double[]> doubles = new EnumMap<>(AlertField.class);
    longs.put(AlertField.ALERT_ID, ids);
    longs.put(AlertField.DETECTION_ID, ids);
    longs.put(AlertField.OBJECT_ID, objects);
    longs.put(AlertField.N_HISTORY, histories);
    wholes.forEach(field -> longs.put(field, wholeValues[wholes.indexOf(field)]));
    reals.forEach(field -> doubles.put(field, realValues[reals.indexOf(field)]));
    return AlertColumns.of(longs, doubles, new DeclaredValues(size, declared), size);
  }

  private DetectionLayout.Reader reader() {
    return layout.reader(records, 0, length);
  }

  private static double real(AlertField field, DetectionCodec.Reader record) {
    return switch (field) {
      case MJD -> record.mjd();
      case RA -> record.ra();
      case DEC -> record.dec();
      case FLUX -> record.flux();
      case FLUX_ERR -> record.fluxErr();
      default -> throw new IllegalArgumentException(field.fieldName());
    };
  }

  private static long whole(AlertField field, DetectionCodec.Reader record) {
    return switch (field) {
      case EXPOSURE_ID -> Ids.exposureOf(record.id());
      case BAND -> record.bandCode();
      case FLAGS -> Integer.toUnsignedLong(record.flags());
      default -> throw new IllegalArgumentException(field.fieldName());
    };
  }
}
