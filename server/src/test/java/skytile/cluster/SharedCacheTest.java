package skytile.cluster;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import skytile.world.Futures;

class SharedCacheTest {
  private final List<String> freed = new ArrayList<>();
  private final SharedCache<Integer, String> cache =
      new SharedCache<>(() -> 4, String::length, freed::add);

  @Test
  void theOldestGoesButNeverUnderALease() {
    var held = cache.lease(1, () -> false, _ -> completedFuture("aa"));
    assertThat(cache.get(2, () -> completedFuture("bb"))).isCompletedWithValue("bb");
    assertThat(cache.get(3, () -> completedFuture("cc"))).isCompletedWithValue("cc");
    assertThat(freed).containsExactly("bb");
    held.release();
    assertThat(cache.get(1, () -> completedFuture("again"))).isCompletedWithValue("aa");
    assertThat(cache.get(4, () -> completedFuture("dd"))).isCompletedWithValue("dd");
    assertThat(freed).containsExactly("bb", "aa");
  }

  @Test
  void aValueLargerThanTheCacheLastsAsLongAsItsLease() {
    CompletableFuture<String> load = new CompletableFuture<>();
    var first = cache.lease(1, () -> false, _ -> load);
    var second = cache.lease(1, () -> false, _ -> completedFuture("twice"));
    load.complete("too large");
    first.release();
    assertThat(second.value()).isCompletedWithValue("too large");
    assertThat(freed).isEmpty();
    second.release();
    assertThat(freed).containsExactly("too large");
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
        cache.lease(
            1,
            () -> true,
            all -> {
              waiting.add(all);
              return late;
            });
    assertThat(waiting.getFirst().hasLeft()).isTrue();
    assertThat(cache.get(1, () -> completedFuture("new"))).isCompletedWithValue("new");
    late.complete("old");
    assertThat(freed).isEmpty();
    gone.release();
    assertThat(freed).containsExactly("old");
    assertThat(cache.get(1, () -> completedFuture("again"))).isCompletedWithValue("new");
  }

  @Test
  void aDemotedValueGoesFirst() {
    for (int key = 1; key <= 4; key++) {
      String value = "" + key;
      assertThat(cache.get(key, () -> completedFuture(value))).isDone();
    }
    var spent = cache.lease(4, () -> false, _ -> completedFuture("again"));
    spent.demote();
    spent.release();
    assertThat(cache.get(5, () -> completedFuture("55"))).isDone();
    assertThat(freed).containsExactly("4", "1");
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

    assertThat(second.has(new Key())).isTrue();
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
    assertThat(cache.has(2)).isFalse();
    assertThat(freed).isEmpty();
  }
}
