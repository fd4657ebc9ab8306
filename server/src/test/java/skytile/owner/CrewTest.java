package skytile.owner;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.Test;

class CrewTest {
  private long nowNanos;

  @Test
  void quickTasksShareATurnAndASlowOneEndsIt() {
    Queue<Runnable> pool = new ArrayDeque<>();
    List<String> done = new ArrayList<>();
    Crew crew = new Crew(pool::add, 1, () -> nowNanos);
    crew.execute(() -> done.add("quick"));
    crew.execute(() -> done.add("quick too"));
    crew.execute(() -> nowNanos += 1_000_000_000);
    crew.execute(() -> done.add("last"));
    pool.add(() -> done.add("another request"));
    while (!pool.isEmpty()) {
      pool.remove().run();
    }
    assertThat(done).containsExactly("quick", "quick too", "another request", "last");

    crew.execute(() -> done.add("late"));
    assertThat(pool).hasSize(1);
  }
}
