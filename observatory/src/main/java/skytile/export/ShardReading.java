package skytile.export;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executors;
import skytile.exposure.Curve;
import skytile.exposure.CurveSource;
import skytile.exposure.LightCurves;
import skytile.exposure.PagedCurve;
import skytile.store.replica.ShardCopy;
import skytile.store.replica.ShardPages;

/** Reads one shard's light curves, a page at a time, into the rows of both tables. */
record ShardReading(
    ShardCopy.Source source, long asOf, DetectionTable detections, ObjectTable objects) {
  /** So many objects' cells stay in a core's cache. */
  private static final int OBJECTS_AT_ONCE = 1024;

  /** Some of a page's objects, from the first on. The last may be cut, and is then read anew. */
  private record Stretch(LightCurves page, int first, Optional<CutCurve> cut)
      implements CurveSource {
    @Override
    public int recordBytes() {
      return page.recordBytes();
    }

    @Override
    public Optional<PagedCurve> read(int object, Curve into) {
      return cut.isPresent() && cut.get().objectId() == page.objectIds()[first + object]
          ? Optional.of(cut.get())
          : page.read(first + object, into);
    }
  }

  /** Both get their rows by rising object, and are not flushed. */
  void read(int shard, RowSink detectionRows, RowSink objectRows) {
    long[] lastObject = {-1};
    try (var thread = Executors.newSingleThreadExecutor()) {
      ShardCopy.lightCurves(
              source,
              thread,
              shard,
              asOf,
              page -> {
                detections.write(page.curves(), detectionRows);
                lastObject[0] = writeObjects(shard, page, lastObject[0], objectRows);
              })
          .join();
    } finally {
      source.release(List.of(shard));
    }
  }

  /** Writes the page's objects past one, and gives the last that is now written. */
  private long writeObjects(int shard, ShardPages.CurvePage page, long after, RowSink into) {
    long[] ids = page.curves().objectIds();
    if (ids.length == 0) {
      return after;
    }
    Optional<CutCurve> cut =
        Optional.of(page.next())
            .filter(next -> next.afterId() != 0)
            .map(next -> new CutCurve(source, shard, next.objectId(), asOf));
    for (int from = ids[0] == after ? 1 : 0; from < ids.length; from += OBJECTS_AT_ONCE) {
      long[] some = Arrays.copyOfRange(ids, from, Math.min(ids.length, from + OBJECTS_AT_ONCE));
      objects.write(some, new Stretch(page.curves(), from, cut), into);
    }
    return ids[ids.length - 1];
  }
}
