package skytile.serve.coordinator;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.errors.RecordTooLargeException;
import skytile.save.consumers.CoordinatorState.Entry;

/**
 * Cuts what a coordinator appends into writes that fit the cluster's log. Kafka leaves that to its
 * log, whatever size it is told. One thread at a time may use it.
 */
final class WriteQueue {
  /** Of a write, unless what must count together is larger. */
  static final int USUAL_BYTES = 256 << 10;

  /** Of what must count together, such as a classic group's members. A stock broker's is alike. */
  static final int MAX_BYTES = 1 << 20;

  /**
   * Entries that count together.
   *
   * @param endOffset of Kafka's last append that is whole with these
   */
  record Piece(List<Entry> entries, long endOffset) {}

  private final Deque<Piece> pieces = new ArrayDeque<>();
  private long bytes;
  private long endOffset;
  private CompletableFuture<Void> hasAny = new CompletableFuture<>();
  private CompletableFuture<Void> hasMembers = new CompletableFuture<>();

  WriteQueue(long endOffset) {
    this.endOffset = endOffset;
  }

  /**
   * Queues all or nothing, and gives the offset at which Kafka's entries then end. Offsets mean the
   * same one by one, so those at the start may go in several writes, as those of a wide commit or
   * of a deleted group do.
   */
  long add(List<Entry> entries) {
    int loose = (int) entries.stream().takeWhile(GroupEntries::isOffset).count();
    List<Entry> rest = entries.subList(loose, entries.size());
    if (bytesOf(rest) > MAX_BYTES) {
      throw new RecordTooLargeException(
          "the members of the consumer group %s would take %s bytes, and may take %s"
              .formatted(GroupEntries.groupOf(rest.getFirst()), bytesOf(rest), MAX_BYTES));
    }
    int first = bytesOf(entries) > USUAL_BYTES ? Math.min(loose, entries.size() - 1) : 0;
    entries.subList(0, first).forEach(it -> pieces.add(new Piece(List.of(it), endOffset)));
    endOffset += entries.stream().filter(GroupEntries::isKafkas).count();
    pieces.add(new Piece(entries.subList(first, entries.size()), endOffset));
    bytes += bytesOf(entries);
    hasAny.complete(null);
    if (!rest.isEmpty()) {
      hasMembers.complete(null);
    }
    return endOffset;
  }

  long bytes() {
    return bytes;
  }

  /** Is done while {@link #take} has something. */
  CompletableFuture<?> hasAny() {
    return hasAny;
  }

  /** Is done from when more than offsets is queued, until all is taken. */
  CompletableFuture<?> hasMembers() {
    return hasMembers;
  }

  /** As many pieces as fit in a write, and at least one. */
  Piece take() {
    Piece last = pieces.remove();
    List<Entry> entries = new ArrayList<>(last.entries());
    long taken = bytesOf(entries);
    while (!pieces.isEmpty() && taken + bytesOf(pieces.element().entries()) <= USUAL_BYTES) {
      last = pieces.remove();
      taken += bytesOf(last.entries());
      entries.addAll(last.entries());
    }
    bytes -= taken;
    if (pieces.isEmpty()) {
      hasAny = new CompletableFuture<>();
      hasMembers = new CompletableFuture<>();
    }
    return new Piece(entries, last.endOffset());
  }

  static long bytesOf(List<Entry> entries) {
    return entries.stream().mapToLong(Entry::bytes).sum();
  }
}
