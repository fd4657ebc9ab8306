package skytile.publish.send;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import skytile.publish.chunk.ChunkBytes;

/**
 * Takes a rewound stream's alerts until it is back where it was. Those of its dropped blocks are
 * gathered again. The others are skipped: they are long, or another stripe's, or in the block that
 * the stream has yet to finish.
 */
final class Refill {
  private final Outbox outbox;
  private final Queue<Unsent.Block> dropped;
  private final long lastAlertId;
  private final Supplier<OpenBlock> newBlock;
  private final BiConsumer<Unsent.Block, OpenBlock> filler;
  private OpenBlock gathered;
  private boolean isDone;

  /**
   * Begins.
   *
   * @param lastAlertId of the last alert that the stream had taken
   */
  Refill(
      Outbox outbox,
      List<Unsent.Block> dropped,
      long lastAlertId,
      Supplier<OpenBlock> newBlock,
      BiConsumer<Unsent.Block, OpenBlock> filler) {
    this.outbox = outbox;
    this.dropped = new ArrayDeque<>(dropped);
    this.lastAlertId = lastAlertId;
    this.newBlock = newBlock;
    this.filler = filler;
    gathered = newBlock.get();
  }

  boolean isDone() {
    return isDone;
  }

  /** Returns the row after the last that it took. */
  int take(ChunkBytes chunk, int from, int to) {
    Unsent.Block block = dropped.peek();
    int count = gathered.count();
    if (block == null || (count == 0 && chunk.alertId(from) != block.firstAlertId)) {
      pass(chunk.alertId(from));
      return from + 1;
    }
    int end = Math.min(to, from + block.count - count);
    boolean goesOn =
        outbox.regather(
            block,
            gathered,
            into -> {
              for (int row = from; row < end; row++) {
                into.add(chunk.alerts(), row, chunk.alertId(row));
              }
            });
    if (!goesOn) {
      dropped.clear();
    } else if (gathered.count() == block.count) {
      filler.accept(dropped.remove(), gathered);
      gathered = newBlock.get();
    }
    pass(chunk.alertId(end - 1));
    outbox.flush();
    return end;
  }

  void pass(long alertId) {
    if (alertId == lastAlertId) {
      isDone = true;
      outbox.endRefill();
    }
  }
}
