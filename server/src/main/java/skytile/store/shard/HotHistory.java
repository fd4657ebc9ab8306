package skytile.store.shard;

import it.unimi.dsi.fastutil.bytes.ByteArrays;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import skytile.buffer.Pages;
import skytile.exposure.DetectionCodec;
import skytile.exposure.DetectionLayout;
import skytile.exposure.Ids;
import skytile.wire.ByteSink;

/**
 * The start of one object's light curve as Avro records outside the heap, which only grows. Any
 * thread may use it. Several may append the same tail at once, since a record that it has is passed
 * over.
 */
final class HotHistory implements ByteSink {
  /** It has every detection up to this exposure, whose core records take so many bytes. */
  record Mark(long through, long bytes) {}

  private static final Mark START = new Mark(0, 0);

  /** What it takes of the heap, and what each page does. */
  private static final int FIXED_BYTES = 256;

  private static final int BYTES_A_PAGE = 48;

  private final Pages memory;
  private final DetectionLayout layout;
  private final AtomicInteger holders = new AtomicInteger(1);

  /** Each has whole records. */
  private final List<Pages.Page> pages = new ArrayList<>();

  /** The id of the last record of each page but the last. */
  private final LongArrayList lastIds = new LongArrayList();

  private long lastId;
  private long coreBytes;
  private volatile Mark mark = START;

  /** As {@link Histories#withdrawnList}. */
  volatile byte[] withdrawnList = ByteArrays.EMPTY_ARRAY;

  /** Its maker holds it. */
  HotHistory(DetectionLayout layout, Pages memory) {
    this.layout = layout;
    this.memory = memory;
  }

  /** Somebody must hold it already. */
  HotHistory hold() {
    holders.incrementAndGet();
    return this;
  }

  /** After the last release only its mark may be read. */
  void release() {
    if (holders.decrementAndGet() == 0) {
      pages.forEach(Pages.Page::free);
    }
  }

  /** How many declared columns its records have. Within a survey, that tells which. */
  int columns() {
    return layout.size();
  }

  static Mark markOf(@Nullable HotHistory history) {
    return history == null ? START : history.mark;
  }

  /** If another thread has appended later rows meanwhile, the mark is left to that one. */
  synchronized void completeThrough(long exposureId) {
    if (exposureId > mark.through && lastId <= Ids.lastOf(exposureId)) {
      mark = new Mark(exposureId, coreBytes);
    }
  }

  /** The records must leave no gap after those that it has. */
  @Override
  public synchronized void append(byte[] records, int from, int to) {
    int room = pages.isEmpty() ? 0 : Pages.BYTES - pages.getLast().length();
    int start = from;
    for (var record = layout.reader(records, from, to); record.next(); ) {
      if (record.id() <= lastId) {
        start = record.end();
        continue;
      }
      if (record.end() - start > room) {
        fill(records, start, record.start());
        turnPage();
        start = record.start();
        room = Pages.BYTES;
      }
      coreBytes += DetectionCodec.length(record.id(), record.flags());
      lastId = record.id();
    }
    fill(records, start, to);
  }

  private void fill(byte[] records, int from, int to) {
    if (from < to) {
      pages.getLast().append(records, from, to);
    }
  }

  private void turnPage() {
    pages.add(memory.take());
    if (pages.size() > 1) {
      lastIds.add(lastId);
    }
  }

  synchronized void write(long throughExposure, ByteBuffer out) {
    long throughId = Ids.lastOf(throughExposure);
    for (int at = 0; at < pages.size(); at++) {
      Pages.Page page = pages.get(at);
      if (lastId > throughId && (at == lastIds.size() || lastIds.getLong(at) > throughId)) {
        byte[] records = new byte[page.length()];
        page.copy(ByteBuffer.wrap(records));
        out.put(records, 0, layout.endOf(throughExposure, records, 0, records.length));
        return;
      }
      page.copy(out);
    }
  }

  synchronized long memoryBytes() {
    return FIXED_BYTES + (long) (Pages.BYTES + BYTES_A_PAGE) * pages.size() + withdrawnList.length;
  }
}
