package skytile.exposure;

import java.util.Arrays;
import java.util.Optional;

/**
 * Some objects' light curves, end to end. Each is the object's Avro detection records by rising id.
 *
 * @param ends for each object, the offset in {@code bytes} at which its light curve ends
 * @param rowEnds for each object, the row of {@code matches} at which its light curve ends
 * @param anyExtras by the same rows, as far as the read {@linkplain ExtrasWanted wanted} them. They
 *     are no part of the records, whose schema is the same in every survey
 */
public record LightCurves(
    long[] objectIds,
    byte[] bytes,
    int[] ends,
    int[] rowEnds,
    Matches matches,
    Optional<Extras> anyExtras)
    implements CurveSource {
  /** Light curves whose detections have no confidence and no shift. */
  public static LightCurves ofRecipe1(long[] objectIds, byte[] bytes, int[] ends) {
    int[] rowEnds = new int[ends.length];
    int rows = 0;
    for (int object = 0; object < ends.length; object++) {
      rows += DetectionCodec.count(bytes, object == 0 ? 0 : ends[object - 1], ends[object]);
      rowEnds[object] = rows;
    }
    return new LightCurves(
        objectIds, bytes, ends, rowEnds, Matches.ofRecipe1(rows), Optional.empty());
  }

  public Extras extras() {
    return anyExtras.orElse(Extras.NONE);
  }

  /** About what they take of memory. */
  public int size() {
    return bytes.length + extras().size();
  }

  public int start(int object) {
    return object == 0 ? 0 : ends[object - 1];
  }

  /** The row of {@link #matches} that belongs to the object's first detection. */
  public int firstRow(int object) {
    return object == 0 ? 0 : rowEnds[object - 1];
  }

  /** Of a single light curve: at most so many of its detections. */
  public LightCurves firstRows(int count) {
    if (count >= matches.size()) {
      return this;
    }
    DetectionCodec.Reader record = reader(0);
    for (int row = 0; row < count; row++) {
      record.next();
    }
    return part(objectIds, 0, new int[] {record.end()}, 0, new int[] {count});
  }

  /** The objects from the first index to just before the second, which is higher. */
  public LightCurves objects(int from, int to) {
    return part(
        Arrays.copyOfRange(objectIds, from, to),
        start(from),
        Arrays.copyOfRange(ends, from, to),
        firstRow(from),
        Arrays.copyOfRange(rowEnds, from, to));
  }

  /** The ends count from the start of the whole. */
  private LightCurves part(long[] ids, int start, int[] itsEnds, int firstRow, int[] itsRowEnds) {
    int endRow = itsRowEnds[ids.length - 1];
    return new LightCurves(
        ids,
        Arrays.copyOfRange(bytes, start, itsEnds[ids.length - 1]),
        Arrays.stream(itsEnds).map(end -> end - start).toArray(),
        Arrays.stream(itsRowEnds).map(end -> end - firstRow).toArray(),
        matches.range(firstRow, endRow),
        extras().range(firstRow, endRow).ifAny());
  }

  @Override
  public int recordBytes() {
    return bytes.length;
  }

  @Override
  public Optional<PagedCurve> read(int object, Curve into) {
    into.add(this, object);
    return Optional.empty();
  }

  /** A cursor over one object's records. */
  public DetectionCodec.Reader reader(int object) {
    return new DetectionCodec.Reader(bytes, start(object), ends[object]);
  }
}
