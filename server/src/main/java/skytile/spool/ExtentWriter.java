package skytile.spool;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import skytile.buffer.Pages;
import skytile.buffer.Slab;
import skytile.buffer.SlabRanges.Range;

/**
 * Lays extents out in pages. A long one has pages of its own, so that it grows where it lies, and
 * an alert that is sent from it keeps nothing else alive. Short ones share pages, and move when
 * they grow. Any thread may use it.
 */
final class ExtentWriter {
  private final Pages pages = new Pages();

  /** The page that short extents go to, and how much of it they have taken. */
  private @Nullable Slab shared;

  private int sharedBytes;

  static boolean isLong(int length) {
    return length >= Pages.BYTES;
  }

  /** With the pages that only streams still hold. */
  long memoryBytes() {
    return pages.takenBytes();
  }

  /** Copies what remains in a buffer. */
  Extent.InMemory write(ByteBuffer records) {
    List<Range> ranges = new ArrayList<>();
    if (isLong(records.remaining())) {
      append(ranges, records);
    } else {
      reserve(records.remaining(), ranges);
      int at = records.position();
      for (Range range : ranges) {
        range.view().put(0, records, at, range.length());
        at += range.length();
      }
    }
    return new Extent.InMemory(List.copyOf(ranges));
  }

  /** A long extent and more, on the same pages. An extent may be extended only once. */
  Extent.InMemory extend(Extent.InMemory extent, ByteBuffer records) {
    List<Range> ranges = new ArrayList<>(extent.ranges());
    ranges.forEach(range -> range.slab().retain());
    append(ranges, records);
    return new Extent.InMemory(List.copyOf(ranges));
  }

  private void append(List<Range> ranges, ByteBuffer records) {
    for (int at = records.position(), count; at < records.limit(); at += count) {
      boolean hasRoom = !ranges.isEmpty() && ranges.getLast().length() < Pages.BYTES;
      Range last = hasRoom ? ranges.removeLast() : new Range(pages.take(), 0, 0);
      count = Math.min(records.limit() - at, Pages.BYTES - last.length());
      last.slab().view(last.length(), count).put(0, records, at, count);
      ranges.add(new Range(last.slab(), 0, last.length() + count));
    }
  }

  private synchronized void reserve(int bytes, List<Range> ranges) {
    for (int left = bytes, count; left > 0; left -= count) {
      Slab page = shared == null ? pages.take() : shared;
      shared = page;
      count = Math.min(left, Pages.BYTES - sharedBytes);
      ranges.add(new Range(page.retain(), sharedBytes, count));
      sharedBytes += count;
      if (sharedBytes == Pages.BYTES) {
        closePage();
      }
    }
  }

  /** Lets go of the page that short extents are filling. */
  synchronized void closePage() {
    if (shared != null) {
      shared.release();
    }
    shared = null;
    sharedBytes = 0;
  }
}
