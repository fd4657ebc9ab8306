package skytile.publish.send;

import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;
import skytile.buffer.SlabRanges;
import skytile.publish.chunk.LongHistories;

/** Something in an {@link Outbox}, under its lock. */
abstract sealed class Unsent {
  /** The memory that it keeps alive, which may be dropped. */
  @Nullable SlabRanges held;

  /** Adds its bytes, which are the same each time, or says that they are not at hand. */
  abstract boolean show(List<ByteBuffer> out);

  /** Whether more of it may follow what it shows. */
  boolean goesOn() {
    return false;
  }

  final boolean showHeld(List<ByteBuffer> out) {
    if (held != null) {
      held.ranges().forEach(range -> out.add(range.view()));
    }
    return held != null;
  }

  /** A header or a trailer. */
  static final class Literal extends Unsent {
    private final byte[] bytes;

    Literal(byte[] bytes) {
      this.bytes = bytes;
    }

    @Override
    boolean show(List<ByteBuffer> out) {
      return out.add(ByteBuffer.wrap(bytes));
    }
  }

  /** It is padded unless a later one is queued before its first byte is offered. */
  static final class Mark extends Unsent {
    private final StreamFormat format;
    private final ProgressMark mark;
    private boolean isPadded = true;
    private boolean wasShown;

    Mark(StreamFormat format, ProgressMark mark) {
      this.format = format;
      this.mark = mark;
    }

    void cover() {
      isPadded &= wasShown;
    }

    @Override
    boolean show(List<ByteBuffer> out) {
      wasShown = true;
      return out.addAll(format.progress(mark, isPadded));
    }
  }

  /** Consecutive alerts of the stream. It names them, so that they can be gathered again. */
  static final class Block extends Unsent {
    final StreamFormat format;
    final long firstObjectId;
    final long firstAlertId;
    final int count;

    /** While its alerts are being gathered again, or rendered. */
    @Nullable OpenBlock source;

    /** For one that is made in pieces. It then holds just one of those. */
    @Nullable Pieces pieces;

    /** The first that has not been sent whole. */
    int piece;

    boolean isMakingPiece;

    /** What it takes of its outbox's window. */
    int countedBytes;

    Block(StreamFormat format, long firstObjectId, long firstAlertId, int count) {
      this.format = format;
      this.firstObjectId = firstObjectId;
      this.firstAlertId = firstAlertId;
      this.count = count;
    }

    @Override
    boolean goesOn() {
      return pieces != null && piece + 1 < pieces.count();
    }

    boolean isDropped() {
      return held == null && source == null && pieces == null;
    }

    @Override
    boolean show(List<ByteBuffer> out) {
      if (held == null || source != null) {
        return false;
      }
      if (pieces != null) {
        return showHeld(out);
      }
      StreamFormat.Frame frame = format.frame(count, held.length());
      out.add(ByteBuffer.wrap(frame.opening()));
      return showHeld(out) && out.add(ByteBuffer.wrap(frame.closing()));
    }
  }

  /** An alert that is too long to hold. One part at a time is read, when it can be sent. */
  static final class Paged extends Unsent {
    final LongHistories.Parts parts;
    boolean isReading;

    /** Whether the part that was last read has yet to be sent. */
    boolean isInPart;

    Paged(LongHistories.Parts parts) {
      this.parts = parts;
    }

    @Override
    boolean goesOn() {
      return true;
    }

    @Override
    boolean show(List<ByteBuffer> out) {
      return showHeld(out);
    }
  }
}
