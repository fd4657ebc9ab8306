package skytile.simulation;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import skytile.limit.Holder;
import skytile.limit.Origin;
import skytile.publish.send.StreamSocket;
import skytile.world.Scheduler;

/** A client and its connection, which is full for a while after each write. */
class SimulatedSocket implements StreamSocket, Holder {
  static final long STALL_NANOS = 3 * Timeline.SECOND;
  static final long NEVER = -1;

  final ByteArrayOutputStream bytes = new ByteArrayOutputStream();
  final CompletableFuture<Void> closed = new CompletableFuture<>();
  LongSupplier pauseNanos;
  IntSupplier roomBytes = () -> 100_000;
  LongSupplier fullNanos = () -> 0;
  String address = "one address";
  boolean wasCut;
  int writes;

  private final Scheduler loop;
  private CompletableFuture<?> writable = CompletableFuture.completedFuture(null);
  private long sinceNanos;

  SimulatedSocket(Scheduler loop, LongSupplier pauseNanos) {
    this.loop = loop;
    this.pauseNanos = pauseNanos;
  }

  @Override
  public int offer(List<ByteBuffer> offered) {
    int length = offered.stream().mapToInt(ByteBuffer::remaining).sum();
    ByteBuffer taken = ByteBuffer.allocate(Math.min(length, roomBytes.getAsInt()));
    for (ByteBuffer some : offered) {
      taken.put(some.slice(some.position(), Math.min(some.remaining(), taken.remaining())));
    }
    bytes.writeBytes(taken.array());
    writes++;
    sinceNanos = loop.nanoTime();
    long pause = pauseNanos.getAsLong();
    if (pause != 0) {
      writable = new CompletableFuture<>();
    }
    if (pause > 0) {
      loop.schedule(Duration.ofNanos(pause), this::take);
    }
    return taken.capacity();
  }

  void take() {
    writable.complete(null);
  }

  @Override
  public CompletableFuture<?> writable() {
    return writable;
  }

  @Override
  public void execute(Runnable task) {
    loop.execute(task);
  }

  @Override
  public void schedule(Duration delay, Runnable task) {
    loop.schedule(delay, task);
  }

  @Override
  public void end() {
    closed.complete(null);
  }

  @Override
  public long fullWindowNanos() {
    return fullNanos.getAsLong();
  }

  @Override
  public void abort() {
    evict();
  }

  @Override
  public CompletableFuture<Void> closed() {
    return closed;
  }

  @Override
  public Origin origin() {
    return new Origin(address, "");
  }

  @Override
  public State state() {
    return waitedNanos() >= STALL_NANOS ? State.STALLED : State.ACTIVE;
  }

  @Override
  public long waitedNanos() {
    return writable.isDone() ? 0 : loop.nanoTime() - sinceNanos;
  }

  @Override
  public void evict() {
    wasCut = true;
    closed.complete(null);
    take();
  }
}
