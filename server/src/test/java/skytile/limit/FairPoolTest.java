package skytile.limit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.lang.ref.WeakReference;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

/** One thread, on a clock that only the tasks move. */
class FairPoolTest {
  private final Queue<Runnable> thread = new ArrayDeque<>();
  private long now;
  private final FairPool pool = new FairPool(thread::add, () -> now);
  private final long[] used = new long[8];

  @Test
  void busyClientsGetEqualTimeHoweverLongOrManyTheirTasks() {
    Random random = new Random(1);
    for (int client = 0; client < used.length; client++) {
      int name = client;
      long nanos = 1000L << random.nextInt(8);
      for (int chain = 1 << random.nextInt(8); chain > 0; chain--) {
        repeat(() -> name, client, nanos);
      }
    }
    runUntil(200_000_000);
    assertThat(Arrays.stream(used).boxed())
        .allSatisfy(nanos -> assertThat(nanos).isCloseTo(now / used.length, withinPercentage(5)));
  }

  @Test
  void aNewcomerGoesAheadOfABacklog() {
    for (int chain = 0; chain < 1000; chain++) {
      repeat(() -> "flood", 0, 1000);
    }
    runUntil(1_000_000);
    AtomicBoolean ran = new AtomicBoolean();
    pool.shareOf("newcomer").execute(() -> ran.set(true));
    runUntil(now + 2000);
    assertThat(ran).isTrue();
  }

  @Test
  void aChainOfFirstTasksWaitsForNoRoundOfTheClients() {
    for (int chain = 0; chain < 1000; chain++) {
      repeat(Object::new, 0, 1000);
    }
    AtomicBoolean ran = new AtomicBoolean();
    pool.first().execute(() -> pool.first().execute(() -> ran.set(true)));
    runUntil(1000);
    assertThat(ran).isTrue();
    assertThat(thread).hasSize(1000);
  }

  @Test
  void aFloodOfNewClientsStarvesNoOldOne() {
    repeat(() -> "old", 0, 1000);
    for (int chain = 0; chain < 9; chain++) {
      repeat(Object::new, 1, 1000);
    }
    runUntil(10_000_000);
    assertThat(used[0]).isGreaterThan(now / 25);
  }

  @Test
  void itForgetsClientsThoughEveryTaskHasANewOne() {
    repeat(Object::new, 0, 1000);
    WeakReference<Object> passing = oneTaskOf(new Object());
    runUntil(100_000);
    System.gc();
    assertThat(passing.get()).isNull();
  }

  private WeakReference<Object> oneTaskOf(Object client) {
    pool.shareOf(client).execute(() -> now += 1000);
    return new WeakReference<>(client);
  }

  private void repeat(Supplier<Object> client, int account, long nanos) {
    pool.shareOf(client.get())
        .execute(
            () -> {
              now += nanos;
              used[account] += nanos;
              repeat(client, account, nanos);
            });
  }

  private void runUntil(long nanos) {
    while (now < nanos) {
      thread.remove().run();
    }
  }
}
