package skytile.serve.http;

import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import skytile.cluster.security.Tokens;
import skytile.limit.Limiter;
import skytile.serve.http.Route.Access;
import skytile.world.Futures;
import skytile.world.Niceness;
import skytile.world.Unavailable;

/**
 * Runs handlers, a bounded number at once. Requests with a token, and those for health and status,
 * have their own limits and their own platform threads. Other public ones run on virtual threads,
 * which are never preempted, and can take neither from them.
 */
final class Dispatcher implements AutoCloseable {
  /** Where a request's outcome goes. Any thread may call it. */
  interface Client {
    /** The request has a valid token. Completes once its connection has left the public's. */
    CompletableFuture<Void> showedToken();

    /** The request has a permit, so its connection is no longer idle. */
    void admitted();

    /** Sends the answer, and runs the task once it is sent or the connection has closed. */
    void answer(Response response, Runnable done);
  }

  private static final int UNCOUNTED_ANSWER_BYTES = 32 << 10;

  private record Pool(Limiter requests, ExecutorService threads) {}

  private final Tokens tokens;
  private final Pool open;
  private final Pool vital;
  private final Pool guarded;
  private final Limiter unsentBytes;

  /** Tokens are read from disk, and a wrong one must not take a permit. */
  private final ExecutorService tokenChecks =
      Executors.newFixedThreadPool(2, Thread.ofPlatform().daemon().name("http-door-", 0).factory());

  Dispatcher(Tokens tokens, HttpLimits limits, Limiter publicRequests) {
    this.tokens = tokens;
    // Starts the JDK's timer thread, which would otherwise inherit a public handler's niceness.
    CompletableFuture.delayedExecutor(1, TimeUnit.MILLISECONDS).execute(() -> {});
    open =
        new Pool(
            publicRequests,
            Executors.newThreadPerTaskExecutor(Thread.ofVirtual().name("http-public").factory()));
    vital =
        new Pool(
            new Limiter("status requests in progress", limits.reservedRequests()),
            platformThreads("http-vital-"));
    guarded =
        new Pool(
            new Limiter("token-bearing requests in progress", limits.reservedRequests()),
            platformThreads("http-token-"));
    unsentBytes = new Limiter("bytes of large answers that wait to be read", limits.unsentBytes());
  }

  Limiter unsentBytes() {
    return unsentBytes;
  }

  private static ExecutorService platformThreads(String name) {
    return Executors.newCachedThreadPool(Thread.ofPlatform().daemon().name(name, 0).factory());
  }

  void start(Call call, Client client) {
    if (call.route().access() == Access.PUBLIC) {
      enter(call.route().vital() ? vital : open, call, client);
    } else {
      tokenChecks.execute(() -> checkToken(call, client));
    }
  }

  private void checkToken(Call call, Client client) {
    Tokens.Role role =
        call.route().access() == Access.INGEST ? Tokens.Role.INGEST : Tokens.Role.ADMIN;
    try {
      if (call.route().access() == Access.LOCAL_ADMIN && !call.caller().isOnLoopback()) {
        throw new HttpError(
            403,
            "this server has no certificate, so it takes a token only over loopback; ask 127.0.0.1"
                + " on its machine, or start it with --certificate and --key");
      }
      if (!tokens.allows(role, call.header("Authorization").orElse(null))) {
        throw new HttpError(
            401,
            "this route needs 'Authorization: Bearer TOKEN' with a valid " + role + " token",
            Map.of("WWW-Authenticate", "Bearer"));
      }
      Futures.listen(
          client.showedToken().thenRun(() -> enter(guarded, call, client)),
          _ -> {},
          refusal -> client.answer(HttpError.of(refusal).response(), () -> {}));
    } catch (RuntimeException refusal) {
      client.answer(HttpError.of(refusal).response(), () -> {});
    }
  }

  private void enter(Pool pool, Call call, Client client) {
    Limiter.Permit permit = pool.requests().take(call.caller().holder(), 1);
    client.admitted();
    pool.threads().execute(() -> run(call, client, permit));
  }

  private void run(Call call, Client client, Limiter.Permit permit) {
    if (call.route().access() == Access.PUBLIC) {
      Niceness.QUERIES.applyToThisThread();
    }
    Response response = answer(call);
    if (!(response instanceof Response.Whole)) {
      client.answer(response, permit::close);
      return;
    }
    // A client that is slow to read holds bytes, but no longer counts as a request in progress.
    permit.close();
    try {
      client.answer(response, unsentBytes.take(call.caller(), countedBytes(call, response))::close);
    } catch (Unavailable full) {
      client.answer(HttpError.of(full).response(), () -> {});
    }
  }

  private static int countedBytes(Call call, Response response) {
    return call.route().access() == Access.PUBLIC
            && response instanceof Response.Whole whole
            && whole.body().length > UNCOUNTED_ANSWER_BYTES
        ? whole.body().length
        : 0;
  }

  private static Response answer(Call call) {
    try {
      if (!call.route().takesBody()) {
        call.requireNoBody();
      }
      if (call.route().checksQueryFirst()) {
        Query _ = call.query();
      }
      return ScopedValue.where(Call.HOLDER, call.caller().holder())
          .call(() -> call.route().handler().handle(call));
    } catch (RuntimeException | Error failure) {
      return HttpError.of(failure).response();
    }
  }

  @Override
  public void close() {
    tokenChecks.shutdownNow();
    open.threads().shutdownNow();
    vital.threads().shutdownNow();
    guarded.threads().shutdownNow();
  }
}
