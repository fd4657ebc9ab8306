package skytile.http;

import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.function.BiConsumer;
import skytile.http.Route.Access;
import skytile.world.Unavailable;

/**
 * Runs handlers, a bounded number at once. Requests with a token have their own places and their
 * own platform threads, so that public ones, on virtual threads, can take neither from them.
 */
final class Dispatcher implements AutoCloseable {
  private static final int UNCOUNTED_ANSWER_BYTES = 32 << 10;

  private record Lane(String name, int limit, Semaphore places, ExecutorService threads) {
    Lane(String name, int limit, Thread.Builder threads) {
      this(
          name,
          limit,
          new Semaphore(limit),
          threads instanceof Thread.Builder.OfVirtual
              ? Executors.newThreadPerTaskExecutor(threads.factory())
              : Executors.newCachedThreadPool(threads.factory()));
    }
  }

  private final Lane open;
  private final Lane guarded;
  private final int maxUnsentBytes;
  private final Semaphore unsentBytes;

  Dispatcher(HttpLimits limits) {
    open = new Lane("public", limits.publicRequests(), Thread.ofVirtual().name("http-public"));
    guarded =
        new Lane(
            "token-bearing",
            limits.tokenRequests(),
            Thread.ofPlatform().daemon().name("http-token-", 0));
    maxUnsentBytes = limits.unsentBytes();
    unsentBytes = new Semaphore(maxUnsentBytes);
  }

  /**
   * Starts the handler, or throws {@link Unavailable}.
   *
   * @param send gets the answer, and a task to run once it is sent or the connection has closed
   */
  void start(Call call, BiConsumer<Response, Runnable> send) {
    Lane lane = call.route().access() == Access.PUBLIC ? open : guarded;
    if (!lane.places().tryAcquire()) {
      throw new Unavailable(
          "this node has its limit of %d %s requests in progress; try another node"
              .formatted(lane.limit(), lane.name()));
    }
    lane.threads()
        .execute(
            () -> {
              Response response = answer(call);
              int bytes = countedBytes(call, response);
              if (unsentBytes.tryAcquire(bytes)) {
                send.accept(
                    response,
                    () -> {
                      unsentBytes.release(bytes);
                      lane.places().release();
                    });
              } else {
                Unavailable full = new Unavailable("too many large answers wait to be read");
                send.accept(HttpError.of(full).response(), lane.places()::release);
              }
            });
  }

  private int countedBytes(Call call, Response response) {
    return call.route().access() == Access.PUBLIC
            && response instanceof Response.Whole whole
            && whole.body().length > UNCOUNTED_ANSWER_BYTES
        ? Math.min(whole.body().length, maxUnsentBytes)
        : 0;
  }

  private static Response answer(Call call) {
    try {
      if (call.route().checksQueryFirst()) {
        Query _ = call.query();
      }
      return call.route().handler().handle(call);
    } catch (RuntimeException | StackOverflowError failure) {
      return HttpError.of(failure).response();
    }
  }

  @Override
  public void close() {
    open.threads().shutdownNow();
    guarded.threads().shutdownNow();
  }
}
