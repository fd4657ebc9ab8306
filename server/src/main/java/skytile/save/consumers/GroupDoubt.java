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
 * @param hoursLeft counted down by the coordinators that run, so that no clock ends it
 */
@Tag("CommitsInDoubt")
public record GroupDoubt(long hoursLeft) {
  /** As long as any unused group is kept, so a forgotten one would have gone by its end. */
  public static final Duration LIFE = Duration.ofDays(90);

  public static final GroupDoubt BEGUN = new GroupDoubt(LIFE.toHours());

  /** In the form of Kafka's keys, with a type and a group that it never has. */
  public static byte[] key() {
    return new byte[] {-1, -2, 0, 2, '?', '/'};
  }

  public static Optional<GroupDoubt> in(CoordinatorState state) {
    return state.find(key()).map(it -> Wire.decode(GroupDoubt.class, it));
  }

  public boolean isYoungerThan(Duration age) {
    return LIFE.toHours() - hoursLeft < age.toHours();
  }

  public GroupDoubt anHourLater() {
    return new GroupDoubt(hoursLeft - 1);
  }

  /** It removes a doubt that has no time left. */
  public Entry entry() {
    return new Entry(
        key(), Optional.of(Wire.encode(GroupDoubt.class, this)).filter(_ -> hoursLeft > 0));
  }
}
