package skytile.save.consumers;

import java.time.Duration;
import java.util.Optional;
import skytile.save.consumers.CoordinatorState.Entry;
import skytile.wire.Tag;
import skytile.wire.Wire;

/**
 * Follows a restore, a promotion or a go-on. While it lasts, a consumer group with no commit may be
 * one that the survey has forgotten. It is one entry among the coordinator's.
 *
 * @param afterExposure such a group began after this one was decided
 * @param hoursLeft counted down by the coordinators that run, so that no clock ends it
 */
@Tag("CommitsInDoubt")
public record GroupDoubt(long afterExposure, long hoursLeft) {
  /** A stopped consumer has a weekend to come back. New groups repeat at most that much. */
  public static final Duration LIFE = Duration.ofDays(3);

  /** In the form of Kafka's keys, with a type and a group that it never has. */
  public static byte[] key() {
    return new byte[] {-1, -2, 0, 2, '?', '/'};
  }

  public static Optional<GroupDoubt> in(CoordinatorState state) {
    return state.find(key()).map(it -> Wire.decode(GroupDoubt.class, it));
  }

  /** That of a survey which goes on from this state, and so also has any doubt of it. */
  public static GroupDoubt of(CoordinatorState state, long lastDecided) {
    return begun(
        Math.min(lastDecided, in(state).map(GroupDoubt::afterExposure).orElse(lastDecided)));
  }

  public static GroupDoubt begun(long afterExposure) {
    return new GroupDoubt(afterExposure, LIFE.toHours());
  }

  public GroupDoubt anHourLater() {
    return new GroupDoubt(afterExposure, hoursLeft - 1);
  }

  /** It removes a doubt that has no time left. */
  public Entry entry() {
    return new Entry(
        key(), Optional.of(Wire.encode(GroupDoubt.class, this)).filter(_ -> hoursLeft > 0));
  }
}
