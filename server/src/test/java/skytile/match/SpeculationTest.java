package skytile.match;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import skytile.world.Unavailable;

/** Tries every order of the events and the workers' steps, with guesses right, wrong and lost. */
class SpeculationTest {
  private static final int BLIND = 0;
  private static final int LOST = -1;

  private enum Event {
    READY,
    HURRY,
    GUESS,
    TRUTH,
    WORK
  }

  @ParameterizedTest
  @CsvSource({"0,0", "0,1", "1,0", "1,1", "1,2", "-1,1", "1,-1"})
  void inAnyOrderTheResultIsThatOfTheTrueValue(int guess, int truth) {
    assertThat(ordersAfter(List.of(), guess, truth)).isGreaterThanOrEqualTo(24);
  }

  private static int ordersAfter(List<Event> before, int guess, int truth) {
    Story story = new Story(guess, truth).play(before);
    if (story.result.isDone() && !story.result.isCompletedExceptionally()) {
      assertThat(before).contains(Event.TRUTH);
      assertThat(story.result.join()).as("after %s", before).isEqualTo("of " + truth);
    }
    int orders = 0;
    for (Event next : Event.values()) {
      if (next == Event.WORK ? !story.tasks.isEmpty() : !before.contains(next)) {
        List<Event> longer = new ArrayList<>(before);
        longer.add(next);
        orders += ordersAfter(longer, guess, truth);
      }
    }
    if (orders == 0) {
      assertThat(story.result).as("after %s", before).isDone();
      assertThat(story.result.isCompletedExceptionally() && guess != LOST && truth != LOST)
          .isFalse();
      assertThat(story.arguments).hasSizeLessThanOrEqualTo(3);
    }
    return Math.max(1, orders);
  }

  @Test
  void aRightGuessLeavesNoWorkForWhenTheTrueValueComes() {
    Story story = new Story(1, 1).play(List.of(Event.READY, Event.HURRY, Event.WORK));
    assertThat(story.early).containsExactly("of " + BLIND);

    story.play(List.of(Event.GUESS, Event.WORK, Event.TRUTH, Event.WORK));

    assertThat(story.result).isCompletedWithValue("of 1");
    assertThat(story.arguments).containsExactly(BLIND, 1);
  }

  @Test
  void unlessItIsHurriedItMakesNoBlindAttempt() {
    Story story = new Story(1, 1).play(List.of(Event.READY));

    assertThat(story.tasks).isEmpty();
  }

  private static final class Story {
    final Queue<Runnable> tasks = new ArrayDeque<>();
    final List<Integer> arguments = new ArrayList<>();
    final List<String> early = new ArrayList<>();
    final CompletableFuture<String> result;
    private final CompletableFuture<Function<Integer, String>> function = new CompletableFuture<>();
    private final CompletableFuture<Boolean> hurry = new CompletableFuture<>();
    private final Speculation<Integer> value =
        new Speculation<>(
            BLIND, new CompletableFuture<>(), new CompletableFuture<>(), Integer::equals);
    private final int guess;
    private final int truth;

    Story(int guess, int truth) {
      this.guess = guess;
      this.truth = truth;
      result = function.thenCompose(ready -> value.apply(ready, hurry, early::add, tasks::add));
    }

    Story play(List<Event> events) {
      for (Event event : events) {
        switch (event) {
          case READY -> function.complete(this::resultOf);
          case HURRY -> hurry.complete(true);
          case GUESS -> end(value.guess(), guess);
          case TRUTH -> end(value.truth(), truth);
          case WORK -> tasks.remove().run();
        }
      }
      return this;
    }

    private String resultOf(int argument) {
      arguments.add(argument);
      return "of " + argument;
    }

    private static void end(CompletableFuture<Integer> future, int value) {
      if (value == LOST) {
        future.completeExceptionally(new Unavailable("lost"));
      } else {
        future.complete(value);
      }
    }
  }
}
