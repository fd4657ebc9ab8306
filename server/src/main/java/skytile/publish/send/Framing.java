package skytile.publish.send;

import java.util.function.Supplier;
import skytile.world.BadInput;

/**
 * Which of a stream's blocks one connection carries, in any format. Blocks of alerts are dealt to
 * the stripes in turn, from stripe 0, and every stripe gets progress marks of its own.
 *
 * @param hasCheckpoints whether progress also comes before an exposure's alerts, and at the end
 * @param digestEnding gives what follows the digest, anew for each mark
 */
public record Framing(
    boolean hasCheckpoints, int stripe, int stripes, Supplier<String> digestEnding) {
  public static final int MAX_STRIPES = 32;

  public Framing {
    BadInput.require(
        stripe >= 0 && stripe < stripes && stripes <= MAX_STRIPES,
        "stripe %s/%s is not I/N with 0 <= I < N <= %s".formatted(stripe, stripes, MAX_STRIPES));
  }

  public Framing(boolean hasCheckpoints, int stripe, int stripes) {
    this(hasCheckpoints, stripe, stripes, () -> "");
  }

  public Framing endingDigests(Supplier<String> ending) {
    return new Framing(hasCheckpoints, stripe, stripes, ending);
  }

  /** Whether the block of alerts with this number, from 0, goes on this connection. */
  boolean carries(long block) {
    return block % stripes == stripe;
  }
}
