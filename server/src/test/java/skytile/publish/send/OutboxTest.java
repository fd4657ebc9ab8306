package skytile.publish.send;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skytile.alert.Recipe;
import skytile.buffer.SlabRanges;
import skytile.limit.Holder;
import skytile.limit.Origin;
import skytile.world.Await;

class OutboxTest {
  private static final Duration PATIENCE = Duration.ofSeconds(20);

  /** Its writes last until they are let go. */
  private static final class HeldSocket implements StreamSocket {
    final CompletableFuture<Void> isWriting = new CompletableFuture<>();
    final CompletableFuture<Void> letGo = new CompletableFuture<>();
    final CompletableFuture<Void> closed = new CompletableFuture<>();
    final ByteArrayOutputStream got = new ByteArrayOutputStream();
    private final Executor thread;

    HeldSocket(Executor thread) {
      this.thread = thread;
    }

    @Override
    public int offer(List<ByteBuffer> bytes) {
      isWriting.complete(null);
      letGo.join();
      int before = got.size();
      for (ByteBuffer some : bytes) {
        while (some.hasRemaining()) {
          got.write(some.get());
        }
      }
      return got.size() - before;
    }

    @Override
    public void execute(Runnable task) {
      thread.execute(task);
    }

    @Override
    public void schedule(Duration delay, Runnable task) {
      throw new AssertionError("nothing here waits for a turn");
    }

    @Override
    public CompletableFuture<?> writable() {
      return CompletableFuture.completedFuture(null);
    }

    @Override
    public void end() {
      closed.complete(null);
    }

    @Override
    public Origin origin() {
      return Holder.NODE.origin();
    }

    @Override
    public void abort() {
      closed.completeExceptionally(new AssertionError("the stream was cut"));
    }

    @Override
    public CompletableFuture<Void> closed() {
      return closed;
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aBlockStaysAliveWhileTheKernelReadsItThoughItIsDroppedOrClosed(boolean closes)
      throws InterruptedException {
    try (ExecutorService thread = Executors.newSingleThreadExecutor()) {
      HeldSocket socket = new HeldSocket(thread);
      SendMemory memory = new SendMemory(1 << 20);
      Turns turns = new Turns(() -> 0, 1000, Duration.ZERO);
      Outbox outbox = new Outbox(socket, memory, turns, () -> 0, () -> {});
      var format = new AvroContainer("null", false, false);
      var block = new Unsent.Block(format, 1, 1, 1);
      var source = new OpenBlock(format, Recipe.of(Recipe.NEWEST).schema(), Optional.empty());
      Thread other = new Thread(closes ? socket::end : outbox::drop);
      try {
        outbox.add(block, source);
        outbox.fill(block, source, SlabRanges.copyOf(new byte[] {7, 8, 9}));
        outbox.flush();
        assertThat(socket.isWriting).succeedsWithin(PATIENCE);
        other.start();
        Await.until(
            "the other thread to block or end",
            () -> !other.isAlive() || other.getState() == Thread.State.BLOCKED);

        assertThat(memory.unsentBytes()).isPositive();
      } finally {
        socket.letGo.complete(null);
      }
      other.join();
      assertThat(memory.unsentBytes()).isZero();
    }
  }

  @Test
  void aStreamAddsToItWhileItsSocketWritesAndAllIsSent() {
    try (ExecutorService thread = Executors.newSingleThreadExecutor()) {
      HeldSocket socket = new HeldSocket(thread);
      Turns turns = new Turns(() -> 0, 1000, Duration.ZERO);
      Outbox outbox = new Outbox(socket, new SendMemory(1 << 20), turns, () -> 0, () -> {});
      try {
        outbox.add(new Unsent.Literal(new byte[] {1, 2}));
        outbox.flush();
        assertThat(socket.isWriting).succeedsWithin(PATIENCE);

        assertThat(
                CompletableFuture.runAsync(
                    () -> {
                      outbox.add(new Unsent.Literal(new byte[] {3}));
                      outbox.finish(socket::end);
                    }))
            .succeedsWithin(PATIENCE);
      } finally {
        socket.letGo.complete(null);
      }
      assertThat(socket.closed).succeedsWithin(PATIENCE);
      assertThat(socket.got.toByteArray()).containsExactly(1, 2, 3);
    }
  }
}
