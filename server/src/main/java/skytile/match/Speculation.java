package skytile.match;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Applies a function to a value that has yet to come, early, on guesses at it. A result is given
 * only once its argument has proved to be the true value, so a wrong guess costs only the work.
 *
 * <p>It makes three attempts at most, one at a time, and each on the best that has come by then.
 * None is made on the same argument as the one before.
 *
 * @param blind stands in for the value until there is a guess
 */
record Speculation<V>(
    V blind, CompletableFuture<V> guess, CompletableFuture<V> truth, BiPredicate<V, V> areSame) {
  private record Attempt<V, R>(V argument, R result) {}

  /**
   * Gives the function's result for the true value.
   *
   * @param hurry once it completes, an early result is worth an attempt with no guess
   * @param onEarly is given each result that was worked out before the true value came
   */
  <R> CompletableFuture<R> apply(
      Function<V, R> function, CompletableFuture<?> hurry, Consumer<R> onEarly, Executor workers) {
    Function<V, Attempt<V, R>> attempt =
        argument -> {
          boolean isEarly = !truth.isDone();
          R result = function.apply(argument);
          if (isEarly) {
            onEarly.accept(result);
          }
          return new Attempt<>(argument, result);
        };
    return CompletableFuture.anyOf(hurry, guess, truth)
        .thenApplyAsync(_ -> attempt.apply(best()), workers)
        .thenCompose(last -> revised(last, CompletableFuture.anyOf(guess, truth), attempt, workers))
        .thenCompose(last -> revised(last, truth, attempt, workers))
        .thenApply(Attempt::result);
  }

  private <R> CompletableFuture<Attempt<V, R>> revised(
      Attempt<V, R> last,
      CompletableFuture<?> news,
      Function<V, Attempt<V, R>> attempt,
      Executor workers) {
    if (news.state() == Future.State.SUCCESS && areSame.test(last.argument(), best())) {
      return CompletableFuture.completedFuture(last);
    }
    return news.thenApplyAsync(
        _ -> {
          V best = best();
          return areSame.test(last.argument(), best) ? last : attempt.apply(best);
        },
        workers);
  }

  private V best() {
    return truth.isDone() ? truth.join() : guess.getNow(blind);
  }
}
