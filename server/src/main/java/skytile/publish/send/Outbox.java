package skytile.publish.send;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skytile.buffer.SlabRanges;
import skytile.world.Futures;

/**
 * What one stream has yet to give to its socket, in order. The stream's executor adds to it, the
 * socket's thread takes from it, and the {@link SendMemory} may drop its blocks' bytes at any time.
 * A dropped block keeps its place, so the stream goes on with the very byte at which it stopped.
 */
final class Outbox {
  private static final Logger LOG = LoggerFactory.getLogger(Outbox.class);
  private static final int LEAST_WINDOW_BYTES = 64 << 10;
  private static final int MOST_WINDOW_BYTES = 4 << 20;
  private static final int MOST_ITEMS = 64;

  /** After so many bytes the socket's thread turns to its other connections. */
  private static final int TURN_BYTES = 1 << 20;

  private static final long SLOW_NANOS = Duration.ofMillis(100).toNanos();

  final long number;
  private final StreamSocket socket;
  private final SendMemory memory;
  private final LongSupplier clock;
  private final SmallWrites small;
  private final Runnable askForRefill;
  private final Queue<Unsent> items = new ArrayDeque<>();

  /**
   * Held while the kernel reads blocks, and to drop them. The outbox's own lock is taken after it,
   * and is free during a write, or the stream could add nothing while its socket is busy.
   */
  private final Object writing = new Object();

  private volatile CompletableFuture<?> room = CompletableFuture.completedFuture(null);

  /** It grows with what the socket takes without delay, so a slow reader holds little. */
  private long windowBytes = LEAST_WINDOW_BYTES;

  private long blockBytes;
  private long sentBytes;
  private int sentOfFirst;
  private int longAlerts;
  private Unsent.@Nullable Mark lastMark;
  private @Nullable Runnable whenEmpty;
  private boolean isSendDue;
  private boolean isClosed;
  private Blocks blocks = Blocks.AT_HAND;

  // Since when the socket has been full, or has had nothing to take; and for how long it was full.
  private boolean isFull;
  private long sinceNanos;
  private long fullNanos;

  private enum Blocks {
    AT_HAND,
    DROPPED,
    ASKED_FOR,
    REFILLING
  }

  /**
   * Makes one.
   *
   * @param askForRefill has {@link #beginRefill} called soon
   */
  Outbox(
      StreamSocket socket,
      SendMemory memory,
      Turns turns,
      LongSupplier clock,
      Runnable askForRefill) {
    small = new SmallWrites(turns, clock);
    this.socket = socket;
    this.memory = memory;
    this.clock = clock;
    this.askForRefill = askForRefill;
    sinceNanos = clock.getAsLong();
    number = memory.enter(this);
    Futures.whenDone(socket.closed(), this::close);
  }

  CompletableFuture<?> room() {
    return room;
  }

  /** Queues something. It goes out at the next {@link #flush}, with all else in one write. */
  synchronized void add(Unsent item) {
    items.add(item);
    longAlerts += item instanceof Unsent.Paged ? 1 : 0;
    if (item instanceof Unsent.Mark mark) {
      if (lastMark != null) {
        lastMark.cover();
      }
      lastMark = mark;
    }
  }

  /** Announces a block of so many bytes, and says whether it will wait for a turn. */
  synchronized boolean announce(int bytes) {
    Duration wait = small.announce(bytes);
    if (!wait.isZero()) {
      socket.schedule(wait, this::takeTurn);
    }
    return awaitsTurn();
  }

  /** Queues a block that is about to be {@linkplain #fill filled} from these alerts. */
  synchronized void add(Unsent.Block block, OpenBlock source) {
    block.source = source;
    recount(block, source.length());
    items.add(block);
  }

  /** Queues a block that was dropped before it was finished. */
  synchronized void addDropped(Unsent.Block block) {
    items.add(block);
    blocks = blocks == Blocks.ASKED_FOR ? blocks : Blocks.DROPPED;
  }

  /** Gives a block its bytes, or releases them if it has been dropped meanwhile. */
  synchronized void fill(Unsent.Block block, OpenBlock source, SlabRanges bytes) {
    if (source.equals(block.source) && !isClosed) {
      block.source = null;
      hold(block, bytes);
      recount(block, bytes.length());
    } else {
      bytes.release();
    }
  }

  /** The same for a block that is made in pieces. */
  synchronized void fill(Unsent.Block block, OpenBlock source, Pieces pieces) {
    if (source.equals(block.source) && !isClosed) {
      block.source = null;
      block.pieces = pieces;
      memory.countOther(pieces.weight());
    }
  }

  /** Runs the task once the socket has taken everything. */
  void finish(Runnable task) {
    synchronized (this) {
      whenEmpty = task;
    }
    flush();
  }

  void flush() {
    wake();
    memory.trim();
  }

  /** Has the socket's thread look at what is queued, now or at its turn, unless it is going to. */
  void wake() {
    boolean starts;
    synchronized (this) {
      boolean isDue = items.isEmpty() ? whenEmpty != null : !awaitsTurn();
      closeRoomIfFull();
      starts = !isSendDue && (isDue || !room.isDone());
      isSendDue |= starts;
    }
    if (starts) {
      socket.execute(this::send);
    }
  }

  private boolean awaitsTurn() {
    return small.waits() && !isSendDue && blocks == Blocks.AT_HAND && memory.isAmple();
  }

  private void takeTurn() {
    synchronized (this) {
      small.come();
    }
    wake();
  }

  synchronized long sentBytes() {
    return sentBytes;
  }

  /** For how long its reader has kept the node waiting, in all. */
  synchronized long readerNanos() {
    return fullNanos + (isFull ? clock.getAsLong() - sinceNanos : 0);
  }

  /**
   * The lowest goes first: that whose socket has been full for the longest. Of those that wait for
   * the node, the one that has waited the longest goes last, so that some block always gets out.
   */
  synchronized long rankToDrop() {
    long waitedNanos = clock.getAsLong() - sinceNanos;
    return isFull ? -1 - waitedNanos : waitedNanos;
  }

  /** Lets go of all its memory. */
  void drop() {
    synchronized (writing) {
      dropBlocks();
    }
  }

  private synchronized void dropBlocks() {
    boolean dropsBlock = false;
    for (Unsent item : items) {
      dropsBlock |= item instanceof Unsent.Block block && !block.isDropped();
      letGo(item);
    }
    if (dropsBlock) {
      blocks = blocks == Blocks.ASKED_FOR ? blocks : Blocks.DROPPED;
      windowBytes = LEAST_WINDOW_BYTES;
      closeRoomIfFull();
    }
  }

  /** Returns all its blocks, to be {@linkplain #regather gathered again} in order. */
  List<Unsent.Block> beginRefill() {
    List<Unsent.Block> all = new ArrayList<>();
    CompletableFuture<?> opened;
    synchronized (writing) {
      synchronized (this) {
        dropBlocks();
        blocks = Blocks.REFILLING;
        for (Unsent item : items) {
          if (item instanceof Unsent.Block block) {
            all.add(block);
          }
        }
        opened = room;
      }
    }
    opened.complete(null);
    return all;
  }

  /**
   * Adds alerts to what has been gathered of a dropped block. Once it has them all, it is the
   * caller's to {@link #fill}.
   *
   * @return false if the blocks have been dropped again, so that another refill will begin
   */
  synchronized boolean regather(Unsent.Block block, OpenBlock source, Consumer<OpenBlock> adder) {
    if (blocks != Blocks.REFILLING || isClosed) {
      return false;
    }
    memory.uncount(source.bytes());
    block.held = null;
    block.source = source;
    adder.accept(source);
    if (source.count() == block.count) {
      source.finish();
      recount(block, source.length());
    } else {
      source.pause();
      hold(block, source.bytes());
    }
    return true;
  }

  synchronized void endRefill() {
    blocks = blocks == Blocks.REFILLING ? Blocks.AT_HAND : blocks;
  }

  private void send() {
    Runnable next;
    CompletableFuture<?> opened;
    try {
      synchronized (writing) {
        next = sendSome();
      }
      synchronized (this) {
        // Not as soon as one block fits, which would wake the stream's executor for each.
        opened = hasRoom(2) ? room : null;
      }
      next.run();
    } catch (RuntimeException | OutOfMemoryError failure) {
      LOG.error("sending a stream failed", failure);
      socket.abort();
      return;
    }
    if (opened != null) {
      opened.complete(null);
    }
  }

  /** Makes at most one write, and returns what is to be done outside the locks. */
  private Runnable sendSome() {
    List<ByteBuffer> views = new ArrayList<>();
    IntList ends;
    boolean hasBytes;
    synchronized (this) {
      if (isClosed) {
        return () -> {};
      }
      noteRoomInSocket();
      ends = show(views);
      if (ends.isEmpty()) {
        return rest();
      }
      hasBytes = ends.getInt(ends.size() - 1) > sentOfFirst;
    }
    int taken = hasBytes ? socket.offer(views) : 0;
    synchronized (this) {
      pass(ends, taken);
      sinceNanos = clock.getAsLong();
      CompletableFuture<?> writable = socket.writable();
      isFull = !writable.isDone();
      return isFull || !items.isEmpty()
          ? () -> Futures.whenDone(writable, () -> socket.execute(this::send))
          : rest();
    }
  }

  private void noteRoomInSocket() {
    if (isFull) {
      long waitedNanos = clock.getAsLong() - sinceNanos;
      windowBytes = waitedNanos < SLOW_NANOS ? windowBytes : LEAST_WINDOW_BYTES;
      fullNanos += waitedNanos;
      sinceNanos += waitedNanos;
      isFull = false;
    }
  }

  /** Nothing more can be written for now. */
  private Runnable rest() {
    isSendDue = false;
    small.written();
    if (items.isEmpty() && whenEmpty != null) {
      Runnable last = whenEmpty;
      whenEmpty = null;
      return last;
    }
    if (items.peek() instanceof Unsent.Paged alert && !alert.isReading) {
      alert.isReading = true;
      return () -> read(alert);
    }
    if (items.peek() instanceof Unsent.Block first
        && first.pieces != null
        && !first.isMakingPiece) {
      first.isMakingPiece = true;
      Pieces pieces = first.pieces;
      int index = first.piece;
      return () -> flushAfter(pieces.make(index).thenAccept(piece -> receive(first, piece)));
    }
    if (items.peek() instanceof Unsent.Block first
        && first.isDropped()
        && blocks == Blocks.DROPPED) {
      blocks = Blocks.ASKED_FOR;
      return askForRefill;
    }
    return () -> {};
  }

  /** Adds what is at hand and unsent, and gives where each of those items ends. */
  private IntList show(List<ByteBuffer> views) {
    IntList ends = new IntArrayList();
    int end = 0;
    for (Unsent item : items) {
      int first = views.size();
      if (!item.show(views)) {
        break;
      }
      for (ByteBuffer view : views.subList(first, views.size())) {
        int length = view.remaining();
        view.position(view.position() + Math.clamp((long) sentOfFirst - end, 0, length));
        end += length;
      }
      ends.add(end);
      if (end - sentOfFirst >= TURN_BYTES || item.goesOn()) {
        break;
      }
    }
    return ends;
  }

  /** Lets go of the items that the socket has now taken whole. */
  private void pass(IntList ends, int taken) {
    windowBytes = Math.min(MOST_WINDOW_BYTES, windowBytes + taken / 4);
    sentBytes += taken;
    int sent = sentOfFirst + taken;
    sentOfFirst = sent;
    for (int at = 0; at < ends.size() && ends.getInt(at) <= sent; at++) {
      sentOfFirst = sent - ends.getInt(at);
      Unsent first = items.element();
      if (first instanceof Unsent.Paged alert) {
        release(alert);
        alert.isInPart = false;
      } else if (first instanceof Unsent.Block block && block.goesOn()) {
        release(block);
        block.piece++;
      } else {
        letGo(items.remove());
      }
    }
  }

  private void read(Unsent.Paged alert) {
    flushAfter(
        (alert.isInPart ? alert.parts.again() : alert.parts.next())
            .thenAccept(part -> receive(alert, part)));
  }

  private void flushAfter(CompletableFuture<?> received) {
    Futures.listen(
        received,
        _ -> flush(),
        why -> {
          LOG.info("a stream is cut inside a long alert: {}", why.getMessage());
          socket.abort();
        });
  }

  private synchronized void receive(Unsent.Paged alert, Optional<byte[]> part) {
    alert.isReading = false;
    alert.isInPart = true;
    if (part.isEmpty()) {
      items.remove();
      longAlerts--;
    } else if (!isClosed) {
      hold(alert, SlabRanges.copyOf(part.get()));
    }
  }

  /** Each making of a piece gives the same bytes, so it may be from before a refill. */
  private synchronized void receive(Unsent.Block block, SlabRanges piece) {
    block.isMakingPiece = false;
    if (block.pieces == null) {
      piece.release();
    } else {
      hold(block, piece);
    }
  }

  private void hold(Unsent item, SlabRanges bytes) {
    item.held = bytes;
    memory.count(bytes);
  }

  private void release(Unsent item) {
    if (item.held != null) {
      memory.uncount(item.held);
      item.held.release();
      item.held = null;
    }
  }

  private void letGo(Unsent item) {
    release(item);
    if (item instanceof Unsent.Block block) {
      if (block.pieces != null) {
        memory.countOther(-block.pieces.weight());
        block.pieces = null;
      }
      block.source = null;
      recount(block, 0);
    }
  }

  private void recount(Unsent.Block block, int bytes) {
    blockBytes += bytes - block.countedBytes;
    block.countedBytes = bytes;
  }

  /** Whether it holds less than its bounds over this divisor. */
  private boolean hasRoom(int divisor) {
    long mostBytes = awaitsTurn() ? SmallWrites.MOST_BYTES : windowBytes;
    return blockBytes < mostBytes / divisor
        && !isClosed
        && switch (blocks) {
          case AT_HAND -> items.size() < MOST_ITEMS / divisor && longAlerts == 0;
          case DROPPED, ASKED_FOR -> false;
          case REFILLING -> true;
        };
  }

  private void closeRoomIfFull() {
    if (room.isDone() && !hasRoom(1)) {
      room = new CompletableFuture<>();
    }
  }

  private void close() {
    synchronized (writing) {
      synchronized (this) {
        isClosed = true;
        items.forEach(this::letGo);
        memory.leave(this);
      }
    }
  }
}
