package skytile.stream;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class SievesTest {
  private final Sieves sieves = new Sieves(4);

  @Test
  void thoseWhoComeToASpanShareASieveAndALatecomerGetsItsOwn() {
    Sieve first = sieve("a", 1, "a", "b", "b");
    assertThat(first.conditions()).containsExactly("a", "b");
    assertThat(sieve("b", 1, "b", "c")).isSameAs(first);

    Sieve late = sieve("c", 1, "a", "b", "c");
    assertThat(late.conditions()).containsExactly("c");
    assertThat(late.serial()).isNotIn(first.serial(), Sieve.NONE.serial());
  }

  @Test
  void aSieveThatIsForgottenIsMadeAgainUnderAnotherSerial() {
    Sieve first = sieve("a", 1, "b");
    assertThat(sieve("a", 2, "b", "c", "d").conditions()).containsExactly("a", "b", "c", "d");

    Sieve again = sieve("a", 1);
    assertThat(again.conditions()).containsExactly("a");
    assertThat(again.serial()).isNotEqualTo(first.serial());
  }

  private Sieve sieve(String condition, long exposureId, String... others) {
    Span span = new Span(List.of(exposureId), exposureId, exposureId, 1, 0);
    return sieves.holding(condition, span, Share.WHOLE, () -> List.of(others));
  }
}
