package skytile.publish.pull;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import skytile.publish.stream.OpenStream;
import skytile.publish.stream.Subscriber;
import skytile.world.Futures;
import skytile.world.Unavailable;

/** Holds what a stream has pushed until it is pulled, and stops the stream while that is much. */
abstract class PullBuffer<T> implements Pull<T>, Subscriber {
  private record Held<T>(T item, long exposureId, long bytes) {}

  private final OpenStream stream;
  private final PullMemory ahead;
  private final Deque<Held<T>> held = new ArrayDeque<>();
  private long heldBytes;

  /** Those of the last batch, which its taker holds until it takes the next. */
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

  /** Adds an item, and says whether there is room for more. {@link #announce} tells of it. */
  synchronized boolean add(T item, long exposureId, long bytes) {
    held.add(new Held<>(item, exposureId, bytes));
    heldBytes += bytes;
    count(bytes);
    if (heldBytes >= ahead.bytesOfOne() && room.isDone()) {
      room = new CompletableFuture<>();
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
  public Batch<T> take(long mostBytes) {
    List<T> items = new ArrayList<>();
    long through;
    CompletableFuture<Void> freed;
    synchronized (this) {
      count(-takenBytes);
      long left = mostBytes;
      while (!held.isEmpty() && (items.isEmpty() || held.element().bytes <= left)) {
        Held<T> next = held.remove();
        left -= next.bytes;
        heldBytes -= next.bytes;
        items.add(next.item);
      }
      takenBytes = mostBytes - left;
      through = held.isEmpty() ? pushedThrough : held.element().exposureId - 1;
      takenThrough = Math.max(takenThrough, through);
      pushedThrough = Math.max(pushedThrough, through);
      freed = heldBytes < ahead.bytesOfOne() ? room : null;
    }
    if (freed != null) {
      freed.complete(null);
    }
    return new Batch<>(items, through);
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
