package skytile.exposure;

import java.time.Duration;
import java.util.BitSet;
import java.util.Optional;
import skytile.world.BadInput;

/**
 * What a survey has declared of its camera, so that nobody need guess when an exposure is whole.
 *
 * @param chips as {@link Chips#format} writes them
 * @param coverage whether each exposure has one
 * @param deadlineSeconds an exposure whose chips stop coming for this long is saved without the
 *     rest
 * @param atLeast the chips that it must have for that
 * @param oneTable whether a chip without rows in an exposure's single table was only quiet
 */
public record DeclaredCamera(
    String chips,
    boolean coverage,
    Optional<Double> deadlineSeconds,
    int atLeast,
    boolean oneTable) {
  /** By default a deadline needs all but a tenth of the chips, or all but one of a few. */
  public static DeclaredCamera of(
      BitSet chips,
      boolean coverage,
      Optional<Double> deadlineSeconds,
      Optional<Integer> atLeast,
      boolean oneTable) {
    int count = chips.cardinality();
    BadInput.require(
        atLeast.isEmpty() || deadlineSeconds.isPresent(),
        "atLeast (--at-least) needs a deadline; without one, an exposure waits for every chip");
    int least = atLeast.orElse(Math.max(1, count - Math.max(1, count / 10)));
    BadInput.require(
        least >= 1 && least <= count,
        "atLeast (--at-least) must be from 1 to the camera's %s chips, not %s"
            .formatted(count, least));
    return new DeclaredCamera(
        Chips.format(chips),
        coverage,
        deadlineSeconds,
        deadlineSeconds.isPresent() ? least : count,
        oneTable);
  }

  public Optional<Duration> deadline() {
    return deadlineSeconds.map(seconds -> Duration.ofNanos((long) (seconds * 1e9)));
  }

  public BitSet chipSet() {
    return Chips.parse(chips);
  }

  /** Its chips that are not among these. */
  public BitSet without(BitSet others) {
    BitSet rest = chipSet();
    rest.andNot(others);
    return rest;
  }
}
