package skytile.exposure;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.OptionalInt;
import org.junit.jupiter.api.Test;
import skytile.world.BadInput;

class HistoryDigestTest {
  /** Stored positions hold digests. The values are from Python's hashlib, by the stated layout. */
  @Test
  void theChainNeverChanges() {
    HistoryDigest origin = HistoryDigest.origin(2);
    ExposureRecord exposure =
        new ExposureRecord(7, 61_000, Band.R, 1, new ContentHash(-1, 5), new Footprint(0, 0, 0), 1);

    assertThat(origin).hasToString("a06f129fc52abf6085679d7cd71dc41e");
    assertThat(origin.then(exposure))
        .isEqualTo(HistoryDigest.parse("fdd166b29552e847a301cf30fe10bdf8"));
  }

  @Test
  void fromRecipeTwoItChainsTheDecision() {
    Exposure rows = Exposure.blank(7, 61_000, Band.R, 2);
    rows.keys()[1] = 9;
    DecisionHash hash =
        DecisionHash.of(
            rows, new Decision(new long[] {11, 12}, new byte[] {-1, 3}, new int[] {1, -2, 3}));
    ExposureRecord exposure =
        new ExposureRecord(7, 61_000, Band.R, 2, new ContentHash(-1, 5), new Footprint(0, 0, 0), 1);

    assertThat(hash.names(rows, Decision.ofRecipe1(new long[] {11, 12}))).isFalse();
    assertThat(HistoryDigest.origin(2).then(exposure.decided(2, hash, OptionalInt.of(2))))
        .hasToString("b6ec6afd4222c5cca66e06e0a7a58157");
  }

  @Test
  void otherTextIsRefused() {
    assertThatThrownBy(() -> HistoryDigest.parse("abc")).isInstanceOf(BadInput.class);
  }
}
