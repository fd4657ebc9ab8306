package skytile.serve.api;

import java.time.Duration;
import java.util.function.Supplier;
import skytile.limit.Holder;
import skytile.limit.Limiter;
import skytile.serve.http.Call;
import skytile.serve.http.Route;

/** Puts a {@link Limiter} around handlers. Those that get no turn in a few seconds get a 503. */
final class HandlerLimiter {
  private static final Duration PATIENCE = Duration.ofSeconds(5);

  private final Limiter turns;

  HandlerLimiter(String kind, int limit) {
    turns = new Limiter(kind + " at once", limit);
  }

  Route.Handler guard(Route.Handler handler) {
    return call -> pass(() -> handler.handle(call));
  }

  <T> T pass(Supplier<T> work) {
    try (var _ = turns.await(Holder.pinned(Call.holder().origin()), 1, 0, PATIENCE)) {
      Call.requireWanted();
      return work.get();
    }
  }
}
