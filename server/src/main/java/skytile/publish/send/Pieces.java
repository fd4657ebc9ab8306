package skytile.publish.send;

import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.apache.commons.io.function.Uncheck;
import skytile.alert.AlertSchema;
import skytile.alert.MatchedAlert;
import skytile.alert.Section;
import skytile.buffer.SlabRanges;

/**
 * A block whose matches are too many to hold, and which is made a piece at a time as it is sent.
 */
final class Pieces {
  /** A piece ends with the section that brings it to this weight. */
  private static final int PIECE_BYTES = 64 << 10;

  /** What a section takes of the heap, beside its alerts. */
  private static final int SECTION_BYTES = 192;

  /** {@link SendMemory} is sized for memory outside the heap, which is less scarce. */
  private static final int HEAP_FACTOR = 2;

  private final List<List<Section.Ready>> pieces = new ArrayList<>();
  private final Executor executor;
  private final long weight;

  Pieces(
      StreamFormat format, AlertSchema schema, List<MatchedAlert.Apart> alerts, Executor executor) {
    this.executor = executor;
    long heapBytes = alerts.stream().mapToLong(it -> it.alert().length).sum();
    int bytes = PIECE_BYTES;
    for (Section section : format.sections(schema, alerts)) {
      if (bytes >= PIECE_BYTES) {
        pieces.add(new ArrayList<>(1));
        bytes = 0;
      }
      Section.Ready ready = (Section.Ready) section;
      pieces.getLast().add(ready);
      bytes += ready.weight();
      heapBytes += SECTION_BYTES + (ready instanceof Section.Bytes ? ready.weight() : 0);
    }
    weight = HEAP_FACTOR * heapBytes;
  }

  int count() {
    return pieces.size();
  }

  /** What it counts for while it waits, beside the piece at hand. */
  long weight() {
    return weight;
  }

  /** The caller releases it. */
  CompletableFuture<SlabRanges> make(int index) {
    List<Section.Ready> sections = pieces.get(index);
    return CompletableFuture.supplyAsync(
        () -> {
          SlabRanges piece = new SlabRanges();
          OutputStream out = piece.copier(sections.stream().mapToInt(Section.Ready::weight).sum());
          sections.forEach(section -> Uncheck.run(() -> section.writeTo(out)));
          return piece;
        },
        executor);
  }
}
