package skytile.publish.pull;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import skytile.publish.stream.OpenStream;
import skytile.publish.stream.Subscriber;
import skytile.world.Futures;
import skytile.world.Unavailable;

/** Holds what a stream has pushed until it is pulled, and stops the stream while that is much. */
abstract class PullBuffer<T> implements Pull<T>, Subscriber {
  private final OpenStream stream;
  private final PullMemory ahead;
  private List<T> held = new ArrayList<>();
  private long heldBytes;

  /** Those of the last batch, until its taker releases it. */
  private long takenBytes;

  private boolean isClosed;
  private long pushedThrough;
  private long takenThrough;
  private @Nullable Throwable failure;
  private CompletableFuture<Void> room = CompletableFuture.completedFuture(null);
  private CompletableFuture<Void> news = new CompletableFuture<>();

  PullBuffer(OpenStream stream, PullMemory ahead) {
    this.stream = stream;
    this.ahead = ahead;
    pushedThrough = stream.completeThrough();
    takenThrough = pushedThrough;
  }

  /** Starts the stream. */
  Pull<T> start() {
    stream.deliverTo(this, stream.newExecutor(() -> false, this::failed));
    Futures.whenDone(stream.closed(), this::ended);
    return this;
  }

  /**
   * Adds an item of a few KiB at most, and says whether there is room for more. {@link #announce}
   * tells of it.
   */
  synchronized boolean add(T item, long bytes) {
    count(bytes);
    return addCounted(item, bytes);
  }

  /** Makes and adds an item of any size, unless there is no memory for it. */
  synchronized boolean tryAdd(long bytes, Supplier<T> item) {
    if (isClosed || heldBytes + bytes <= PullMemory.LEAST_BYTES) {
      count(bytes);
    } else if (!ahead.tryCount(bytes)) {
      return false;
    }
    addCounted(item.get(), bytes);
    return true;
  }

  /** Has no room until the next batch is taken. False if there is nothing to take. */
  synchronized boolean endBatch() {
    if (!held.isEmpty() && room.isDone()) {
      room = new CompletableFuture<>();
    }
    return !held.isEmpty();
  }

  private boolean addCounted(T item, long bytes) {
    held.add(item);
    heldBytes += bytes;
    if (heldBytes >= ahead.bytesOfOne()) {
      endBatch();
    }
    return room.isDone();
  }

  /** Wakes whoever waits, if there is anything to take or the stream has failed. */
  void announce() {
    CompletableFuture<Void> awaited;
    Throwable why;
    synchronized (this) {
      if (!hasNews() && failure == null) {
        return;
      }
      why = hasNews() ? null : failure;
      awaited = news;
      news = new CompletableFuture<>();
    }
    if (why == null) {
      awaited.complete(null);
    } else {
      awaited.completeExceptionally(why);
    }
  }

  private boolean hasNews() {
    return !held.isEmpty() || pushedThrough > takenThrough;
  }

  @Override
  public synchronized CompletableFuture<?> ready() {
    if (hasNews()) {
      return CompletableFuture.completedFuture(null);
    }
    return failure != null ? CompletableFuture.failedFuture(failure) : news;
  }

  @Override
  public Batch<T> take() {
    Batch<T> batch;
    CompletableFuture<Void> freed;
    synchronized (this) {
      batch = new Batch<>(held, pushedThrough);
      release();
      takenBytes = heldBytes;
      takenThrough = pushedThrough;
      held = new ArrayList<>();
      heldBytes = 0;
      freed = room;
    }
    freed.complete(null);
    return batch;
  }

  synchronized long takenThrough() {
    return takenThrough;
  }

  @Override
  public synchronized void release() {
    count(-takenBytes);
    takenBytes = 0;
  }

  @Override
  public void close() {
    stream.close();
    synchronized (this) {
      count(-heldBytes - takenBytes);
      isClosed = true;
    }
  }

  private void count(long moreBytes) {
    ahead.count(isClosed ? 0 : moreBytes);
  }

  @Override
  public synchronized CompletableFuture<?> room() {
    return room;
  }

  @Override
  public void completed(long exposureId) {
    synchronized (this) {
      pushedThrough = Math.max(pushedThrough, exposureId);
    }
    announce();
  }

  @Override
  public void ended() {
    failed(new Unavailable("the stream has been closed"));
  }

  @Override
  public void failed(Throwable why) {
    synchronized (this) {
      failure = failure == null ? why : failure;
    }
    announce();
  }
}
