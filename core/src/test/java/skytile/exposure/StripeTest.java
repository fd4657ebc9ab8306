package skytile.exposure;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class StripeTest {
  @Test
  void manyRowsAreWorkedOnInParallelUnlessTheWorkIsSerial() {
    assertThat(Stripe.serially(() -> Stripe.of(100_000).isParallel())).isFalse();
    assertThat(Stripe.of(100_000).isParallel()).isTrue();
  }
}
