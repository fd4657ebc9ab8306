package skytile.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SubscriptionTest {
  @ParameterizedTest
  @CsvSource({"4/6,4,4", "5/12,2,2", "1/2,3,5", "0/1,0,5", "1/0,0,5", "half,0,5"})
  void aPartStartsOnTheNodesThatHoldIt(String part, int first, int last) {
    Subscription subscription = Subscription.live().with("part", part);

    assertThat(
            IntStream.range(0, 6)
                .map(any -> subscription.startingOn(any).startingAtItsPart(6).firstNode())
                .distinct())
        .isEqualTo(IntStream.rangeClosed(first, last).boxed().toList());
  }
}
