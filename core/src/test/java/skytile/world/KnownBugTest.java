package skytile.world;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;

class KnownBugTest {
  @Test
  void theNamedFailurePassesAndNothingElseDoes() throws Throwable {
    judge(() -> assertThat(200).isEqualTo(409));

    assertThatThrownBy(() -> judge(() -> assertThat(503).isEqualTo(201)))
        .hasMessageContaining("but failed with: expected: 201 but was: 503");
    assertThatThrownBy(() -> judge(() -> {})).hasMessageContaining("a-bug no longer shows");
    assertThatThrownBy(() -> judge(() -> BadInput.require(false, "expected: 409 but was: 200")))
        .isInstanceOf(BadInput.class);
  }

  private static void judge(Executable test) throws Throwable {
    KnownBug.MustFail.judge("a-bug", "expected: 409 but was: 200", test);
  }
}
