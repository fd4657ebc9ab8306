package skytile.save.consumers;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import skytile.save.consumers.CoordinatorState.Entry;
import skytile.save.consumers.CoordinatorState.Write;
import skytile.wire.Wire;

class CoordinatorStateTest {
  private CoordinatorState state = new CoordinatorState();

  @Test
  void aClaimHasTheLastValuesInTheOrderOfTheirWritesAndFencesTheOneBefore() {
    state.apply(Write.claim(7));
    state.apply(new Write(7, 1, List.of(set("a", "1"), set("b", "2"), set("c", "3"))));
    state.apply(new Write(7, 2, List.of(set("a", "44"), removal("c"))));

    state.apply(Write.claim(-3));
    assertThat(texts()).containsExactly("b=2", "a=44");
    assertThat(state.bytes()).isEqualTo(set("b", "2").bytes() + set("a", "44").bytes());
    for (long number = 1; number <= 3; number++) {
      assertThat(counts(new Write(7, number, List.of(removal("a"))))).isFalse();
    }
    assertThat(texts()).containsExactly("b=2", "a=44");
  }

  @Test
  void aLateCopyUndoesNothingAndAWriteOutOfTurnDoesNotCountAlsoAfterASnapshot() {
    state.apply(Write.claim(7));
    Write early = new Write(7, 1, List.of(set("a", "1")));
    state.apply(early);
    state.apply(new Write(7, 2, List.of(set("a", "2"))));
    byte[] snapshot = Wire.encode(Write.class, state.whole());
    state = new CoordinatorState();
    state.restore(Wire.decode(Write.class, snapshot));

    assertThat(counts(Write.claim(7))).isTrue();
    assertThat(counts(early)).isTrue();
    assertThat(counts(new Write(7, 4, List.of(set("a", "4"))))).isFalse();
    assertThat(texts()).containsExactly("a=2");
    assertThat(counts(new Write(7, 3, List.of(set("a", "3"))))).isTrue();
    assertThat(texts()).containsExactly("a=3");
  }

  private boolean counts(Write write) {
    state.apply(write);
    return state.hasCounted(write);
  }

  private List<String> texts() {
    return state.whole().entries().stream()
        .map(it -> new String(it.key(), UTF_8) + "=" + new String(it.value().orElseThrow(), UTF_8))
        .toList();
  }

  private static Entry set(String key, String value) {
    return new Entry(key.getBytes(UTF_8), Optional.of(value.getBytes(UTF_8)));
  }

  private static Entry removal(String key) {
    return new Entry(key.getBytes(UTF_8), Optional.empty());
  }
}
