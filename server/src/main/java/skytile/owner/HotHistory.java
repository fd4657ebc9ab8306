package skytile.owner;

import it.unimi.dsi.fastutil.bytes.ByteArrays;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import skytile.alert.LightAlert;
import skytile.buffer.Pages;
import skytile.exposure.DetectionLayout;
import skytile.exposure.Ids;
import skytile.world.Invariants;

/**
 * All of one object's detections up to some exposure, as the entries of a history, outside the
 * heap. Any thread may use it.
 *
 * <p>It begins as the history of a whole alert, and then grows from heads alone, in whatever order
 * they come. Each head has its own detection, which waits until a later head's count shows that
 * none is missing: so many different detections of earlier exposures can only be all of them.
 *
 * <p>If a head contradicts it, or a step fails in any other way, it is spoilt and serves nobody.
 */
final class HotHistory {
  /** What it takes of the heap, and what each page does. */
  private static final int FIXED_BYTES = 256;

  private static final int BYTES_A_PAGE = 48;

  /** More mean that one is missing, or that there is a pile, and a replica must then be asked. */
  private static final int MOST_WAITING = 64;

  private final Pages memory;
  private final DetectionLayout layout;

  /** Each has whole records. */
  private final List<Pages.Page> pages = new ArrayList<>();

  /** The id of the last record of each page but the last. */
  private final LongArrayList lastIds = new LongArrayList();

  /** How many records lie before each page. */
  private final IntArrayList countsBefore = new IntArrayList();

  private volatile boolean isSpoilt;

  private long lastId;
  private int count;
  private int length;

  // Later records, by rising id.
  private byte[] waiting = ByteArrays.EMPTY_ARRAY;
  private int waitingLength;
  private int waitingCount;

  /** The longest Avro block of {@code withdrawnIds} that it has seen. */
  private byte[] withdrawnList = ByteArrays.EMPTY_ARRAY;

  private volatile int memoryBytes = FIXED_BYTES;

  // These four belong to HotHistories.
  int holders;
  boolean isKept;
  int countedBytes;
  long lastUse;

  HotHistory(DetectionLayout layout, Pages memory) {
    this.layout = layout;
    this.memory = memory;
  }

  /** How many declared columns its records have. Within a survey, that tells which. */
  int columns() {
    return layout.size();
  }

  /**
   * Learns from any head of its object.
   *
   * @return that alert's block of {@code withdrawnIds}, or null unless it can {@link #write} the
   *     history
   */
  synchronized byte @Nullable [] follow(LightAlert head, long alertId) {
    boolean isWhole = unlessSpoilt(() -> learn(head, alertId)) && count >= head.historyLength();
    return isWhole && head.hasList(withdrawnList) ? withdrawnList : null;
  }

  /** Says whether it took the step. One that fails spoils it. */
  private boolean unlessSpoilt(Runnable step) {
    boolean isDone = false;
    try {
      if (!isSpoilt) {
        step.run();
        isDone = true;
      }
    } finally {
      if (!isDone) {
        isSpoilt = true;
      }
    }
    return isDone;
  }

  private void learn(LightAlert head, long alertId) {
    int wanted = head.historyLength();
    if (count < wanted) {
      takeWaiting(wanted - count, Ids.exposureOf(alertId));
    }
    if (alertId > lastId) {
      addWaiting(head, alertId);
    }
  }

  private void takeWaiting(int lacking, long exposureId) {
    int earlier = 0;
    int end = 0;
    var record = layout.reader(waiting, 0, waitingLength);
    for (; record.next() && Ids.exposureOf(record.id()) < exposureId; earlier++) {
      end = record.end();
    }
    Invariants.check(earlier <= lacking, "a head counts every earlier detection of its object");
    if (earlier == lacking) {
      append(waiting, end);
    }
  }

  private void addWaiting(LightAlert head, long alertId) {
    if (waitingCount == MOST_WAITING) {
      waitingLength = 0;
      waitingCount = 0;
    }
    int place = 0;
    var record = layout.reader(waiting, 0, waitingLength);
    for (; record.next() && record.id() <= alertId; place = record.end()) {
      if (record.id() == alertId) {
        return;
      }
    }
    byte[] entry = head.entry();
    if (waitingLength + entry.length > waiting.length) {
      waiting = ByteArrays.grow(waiting, waitingLength + entry.length);
      weigh();
    }
    System.arraycopy(waiting, place, waiting, place + entry.length, waitingLength - place);
    System.arraycopy(entry, 0, waiting, place, entry.length);
    waitingLength += entry.length;
    waitingCount++;
  }

  /**
   * Learns from the whole form of a joinable head.
   *
   * @param room at least as long as that
   */
  synchronized void take(LightAlert head, long alertId, ByteBuffer whole, byte[] room) {
    boolean _ = unlessSpoilt(() -> learn(head, alertId, whole, room));
  }

  private void learn(LightAlert head, long alertId, ByteBuffer whole, byte[] room) {
    byte[] list = head.listIn(whole);
    withdrawnList = list.length > withdrawnList.length ? list : withdrawnList;
    if (count < head.historyLength()) {
      ByteBuffer records = head.recordsIn(whole, list);
      Invariants.check(begins(records, room), "a history begins with the earlier ones");
      int added = records.remaining() - length;
      records.get(length, room, 0, added);
      append(room, added);
      Invariants.check(count == head.historyLength(), "a history is as long as its head says");
    }
    learn(head, alertId);
    weigh();
  }

  private boolean begins(ByteBuffer records, byte[] room) {
    if (length > records.remaining()) {
      return false;
    }
    records.get(0, room, 0, length);
    byte[] own = new byte[Pages.BYTES];
    int at = 0;
    for (Pages.Page page : pages) {
      page.copy(ByteBuffer.wrap(own));
      if (!Arrays.equals(own, 0, page.length(), room, at, at + page.length())) {
        return false;
      }
      at += page.length();
    }
    return true;
  }

  /** The records follow those that it has. */
  private void append(byte[] records, int end) {
    int room = pages.isEmpty() ? 0 : Pages.BYTES - pages.getLast().length();
    int start = 0;
    for (var record = layout.reader(records, 0, end); record.next(); count++) {
      if (record.end() - start > room) {
        fill(records, start, record.start());
        turnPage();
        start = record.start();
        room = Pages.BYTES;
      }
      lastId = record.id();
    }
    fill(records, start, end);
    dropWaitingThatItHas();
  }

  private void fill(byte[] records, int from, int to) {
    if (from < to) {
      pages.getLast().append(records, from, to);
      length += to - from;
    }
  }

  private void turnPage() {
    pages.add(memory.take());
    countsBefore.add(count);
    if (pages.size() > 1) {
      lastIds.add(lastId);
    }
    weigh();
  }

  private void dropWaitingThatItHas() {
    int end = 0;
    var record = layout.reader(waiting, 0, waitingLength);
    for (; record.next() && record.id() <= lastId; waitingCount--) {
      end = record.end();
    }
    waitingLength -= end;
    System.arraycopy(waiting, end, waiting, 0, waitingLength);
  }

  /** Appends the history of a head of this exposure. */
  synchronized void write(LightAlert head, long exposureId, ByteBuffer out) {
    Runnable step =
        () ->
            Invariants.check(
                writeBefore(exposureId, out) == head.historyLength(),
                "a history is as long as its head says");
    Invariants.check(unlessSpoilt(step), "a history is sent only while it is sound and held");
  }

  /** Says how many records it wrote. */
  private int writeBefore(long exposureId, ByteBuffer out) {
    long throughId = Ids.lastOf(exposureId - 1);
    for (int at = 0; at < pages.size(); at++) {
      Pages.Page page = pages.get(at);
      if (lastId > throughId && (at == lastIds.size() || lastIds.getLong(at) > throughId)) {
        byte[] records = new byte[page.length()];
        page.copy(ByteBuffer.wrap(records));
        int written = countsBefore.getInt(at);
        int end = 0;
        for (var record = layout.reader(records); record.next() && record.id() <= throughId; ) {
          end = record.end();
          written++;
        }
        out.put(records, 0, end);
        return written;
      }
      page.copy(out);
    }
    return count;
  }

  private void weigh() {
    memoryBytes =
        FIXED_BYTES
            + (Pages.BYTES + BYTES_A_PAGE) * pages.size()
            + waiting.length
            + withdrawnList.length;
  }

  int memoryBytes() {
    return memoryBytes;
  }

  boolean isSpoilt() {
    return isSpoilt;
  }

  synchronized void free() {
    isSpoilt = true;
    pages.forEach(Pages.Page::free);
    pages.clear();
  }
}
