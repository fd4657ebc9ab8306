package skytile.cluster;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import skytile.world.Futures;

class SharedCacheTest {
  private final SharedCache<Integer, String> cache = new SharedCache<>(() -> 4, String::length);

  @Test
  void theValueThatCameFirstGoesFirstHoweverLongItWasAwaited() {
    CompletableFuture<String> slow = new CompletableFuture<>();
    assertThat(cache.get(1, () -> slow)).isNotDone();
    assertThat(cache.get(2, () -> completedFuture("bb"))).isCompletedWithValue("bb");
    assertThat(cache.get(3, () -> completedFuture("cc"))).isCompletedWithValue("cc");
    slow.complete("aa");
    assertThat(cache.peek(1)).contains("aa");
    assertThat(cache.peek(2)).isEmpty();
    assertThat(cache.peek(3)).contains("cc");
  }

  @Test
  void aValueLargerThanTheCacheIsLoadedOnceForThoseWhoWait() {
    CompletableFuture<String> load = new CompletableFuture<>();
    var first = cache.get(1, () -> load);
    var second = cache.get(1, () -> completedFuture("twice"));
    load.complete("too large");
    assertThat(first).isCompletedWithValue("too large");
    assertThat(second).isCompletedWithValue("too large");
    assertThat(cache.peek(1)).isEmpty();
  }

  @Test
  void aFailureIsNotKept() {
    assertThat(cache.get(1, () -> Futures.unavailable("away"))).isCompletedExceptionally();
    assertThat(cache.get(1, () -> completedFuture("a"))).isCompletedWithValue("a");
  }

  @Test
  void whoeverComesAfterALoadWasGivenUpStartsAnother() {
    List<Requester> waiting = new ArrayList<>();
    CompletableFuture<String> late = new CompletableFuture<>();
    var gone =
        cache.get(
            1,
            () -> true,
            all -> {
              waiting.add(all);
              return late;
            });
    assertThat(waiting.getFirst().hasLeft()).isTrue();
    assertThat(cache.get(1, () -> completedFuture("new"))).isCompletedWithValue("new");
    late.complete("old");
    assertThat(gone).isCompletedWithValue("old");
    assertThat(cache.get(1, () -> completedFuture("again"))).isCompletedWithValue("new");
  }

  @Test
  void theOtherCacheIsNeverAskedUnderOnesOwnLock() {
    SharedCache<Object, String> first = new SharedCache<>(() -> 4, String::length);
    SharedCache<Object, String> second = new SharedCache<>(() -> 4, String::length);
    second.alsoRead(first);
    List<Boolean> heldBoth = new ArrayList<>();
    class Key {
      @Override
      public int hashCode() {
        heldBoth.add(Thread.holdsLock(first) && Thread.holdsLock(second));
        return 0;
      }

      @Override
      public boolean equals(Object other) {
        return other instanceof Key;
      }
    }
    assertThat(first.get(new Key(), () -> completedFuture("a"))).isDone();

    assertThat(second.peek(new Key())).isPresent();
    assertThat(second.get(new Key(), () -> completedFuture("b"))).isCompletedWithValue("a");
    assertThat(heldBoth).containsOnly(false);
  }

  @Test
  void aCacheThatReadsAnotherTakesNothingFromIt() {
    SharedCache<Integer, String> second = new SharedCache<>(() -> 4, String::length);
    second.alsoRead(cache);
    assertThat(cache.get(1, () -> completedFuture("aaaa"))).isDone();

    assertThat(second.get(1, () -> completedFuture("again"))).isCompletedWithValue("aaaa");
    assertThat(second.get(2, () -> completedFuture("bbbb"))).isDone();
    assertThat(cache.peek(2)).isEmpty();
    assertThat(cache.peek(1)).isPresent();
  }
}
