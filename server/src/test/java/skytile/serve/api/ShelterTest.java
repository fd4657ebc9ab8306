package skytile.serve.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skytile.limit.Holder;
import skytile.limit.Holder.State;
import skytile.limit.Limiter;
import skytile.limit.Origin;
import skytile.world.Unavailable;

class ShelterTest {
  private static final class Request implements Holder {
    final String address;
    State state = State.ACTIVE;
    boolean isEvicted;

    Request(String address) {
      this.address = address;
    }

    @Override
    public Origin origin() {
      return new Origin(address, "");
    }

    @Override
    public State state() {
      return state;
    }

    @Override
    public void evict() {
      isEvicted = true;
    }
  }

  private final Shelter shelter = new Shelter(1, 12);

  @ParameterizedTest
  @ValueSource(strings = {"same", "other"})
  void smallQueriesEvictALargeOneOnlyOnceItStalls(String address) {
    Limiter memory = new Limiter("bytes", 16);
    Request large = new Request("same");
    var _ = memory.take(shelter.claim(large, 12), 12);
    for (int small = 0; small < 4; small++) {
      var _ = memory.take(shelter.claim(new Request(address), 1), 1);
    }

    Holder late = shelter.claim(new Request(address), 1);
    assertThatThrownBy(() -> memory.take(late, 1)).isInstanceOf(Unavailable.class);
    assertThat(large.isEvicted).isFalse();
    large.state = State.STALLED;
    var _ = memory.take(late, 1);
    assertThat(large.isEvicted).isTrue();
  }

  @Test
  void eachClientHasOnePlaceWhileThereIsRoom() {
    Shelter.Claim first = shelter.claim(new Request("a"), 5);
    try (Shelter.Claim second = shelter.claim(new Request("a"), 5)) {
      assertThat(second.state()).isEqualTo(State.ACTIVE);
    }
    assertThat(shelter.claim(new Request("b"), 5).state()).isEqualTo(State.PINNED);
    assertThat(shelter.claim(new Request("c"), 5).state()).isEqualTo(State.ACTIVE);
    first.close();
    assertThat(shelter.claim(new Request("c"), 5).state()).isEqualTo(State.PINNED);
  }
}
