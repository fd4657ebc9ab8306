package skytile.serve.coordinator;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import skytile.serve.coordinator.CoordinatorState.Entry;
import skytile.serve.coordinator.CoordinatorState.Write;

class CoordinatorStateTest {
  private final CoordinatorState state = new CoordinatorState();

  @Test
  void aClaimHasTheLastValuesInTheOrderOfTheirWritesAndFencesTheOneBefore() {
    long first = state.claim().epoch();
    state.apply(new Write(first, 1, List.of(set("a", "1"), set("b", "2"), set("c", "3"))));
    state.apply(new Write(first, 2, List.of(set("a", "44"), removal("c"))));

    CoordinatorStore.Claim second = state.claim();

    assertThat(second.entries()).containsExactly(set("b", "2"), set("a", "44"));
    assertThat(state.bytes()).isEqualTo(set("b", "2").bytes() + set("a", "44").bytes());
    for (long number = 1; number <= 3; number++) {
      assertThat(state.apply(new Write(first, number, List.of(removal("a"))))).isFalse();
    }
    assertThat(state.claim().entries()).isEqualTo(second.entries());
  }

  @Test
  void aLateCopyOfAWriteUndoesNothingAndOneOutOfTurnDoesNotCount() {
    long epoch = state.claim().epoch();
    Write early = new Write(epoch, 1, List.of(set("a", "1")));
    state.apply(early);
    state.apply(new Write(epoch, 2, List.of(set("a", "2"))));

    assertThat(state.apply(early)).isTrue();
    assertThat(state.apply(new Write(epoch, 4, List.of(set("a", "4"))))).isFalse();
    assertThat(state.claim().entries()).containsExactly(set("a", "2"));
  }

  private static Entry set(String key, String value) {
    return new Entry(UTF_8.encode(key), Optional.of(UTF_8.encode(value)));
  }

  private static Entry removal(String key) {
    return new Entry(UTF_8.encode(key), Optional.<ByteBuffer>empty());
  }
}
