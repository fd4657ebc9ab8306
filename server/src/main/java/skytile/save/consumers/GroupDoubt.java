package skytile.save.consumers;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import skytile.exposure.ContentHash;
import skytile.save.consumers.CoordinatorState.Entry;
import skytile.wire.Tag;
import skytile.wire.Wire;

/**
 * Follows a restore, a promotion or a go-on. While it lasts, a consumer group with no commit may be
 * one that the survey has forgotten. It is one entry among the coordinator's.
 *
 * @param afterExposure such a group began after this one was decided
 * @param olderGroups hashes of the ids of those that began earlier, nobody knows how long
 * @param hoursLeft counted down by the coordinators that run, so that no clock ends it
 */
@Tag("CommitsInDoubt")
public record GroupDoubt(long afterExposure, List<Long> olderGroups, long hoursLeft) {
  /** As long as any unused group is kept, so a forgotten one would have gone by its end. */
  public static final Duration LIFE = Duration.ofDays(90);

  /** So that it fits one write. With more, every group counts as older. */
  private static final int MAX_OLDER_GROUPS = 50_000;

  /** In a key, after its type and the id's length. */
  private static final int ID_AT = 2 * Short.BYTES;

  /** In the form of Kafka's keys, with a type and a group that it never has. */
  public static byte[] key() {
    return new byte[] {-1, -2, 0, 2, '?', '/'};
  }

  public static Optional<GroupDoubt> in(CoordinatorState state) {
    return state.find(key()).map(it -> Wire.decode(GroupDoubt.class, it));
  }

  /** That of a survey which goes on from this state, and so also has any doubt of it. */
  public static GroupDoubt of(CoordinatorState state, long lastDecided) {
    GroupDoubt earlier = in(state).orElse(begun(lastDecided, List.of()));
    return begun(
        Math.min(lastDecided, earlier.afterExposure),
        withGroupsOf(state.whole().entries(), earlier.olderGroups));
  }

  public static GroupDoubt begun(long afterExposure, List<Long> olderGroups) {
    return olderGroups.size() > MAX_OLDER_GROUPS
        ? begun(0, List.of())
        : new GroupDoubt(afterExposure, olderGroups, LIFE.toHours());
  }

  /** Those hashes, and that of every group with one of Kafka's keys among the entries. */
  public static List<Long> withGroupsOf(List<Entry> entries, List<Long> hashes) {
    Stream<Long> more =
        entries.stream()
            .map(it -> ByteBuffer.wrap(it.key()))
            .filter(key -> key.limit() >= ID_AT && key.getShort() >= 0)
            .map(key -> key.slice(ID_AT, Math.clamp(key.getShort(), 0, key.remaining())))
            .distinct()
            .map(GroupDoubt::hashOf);
    return Stream.concat(hashes.stream(), more).distinct().sorted().toList();
  }

  /** A stranger may see it, and must not learn a login's names from it. */
  private static long hashOf(ByteBuffer id) {
    MessageDigest digest = ContentHash.sha256();
    digest.update(id.duplicate());
    return ByteBuffer.wrap(digest.digest()).getLong();
  }

  /** The last exposure that this group cannot be owed, in a partition where it has no commit. */
  public long beganAfter(String group) {
    return olderGroups.contains(hashOf(ByteBuffer.wrap(group.getBytes(UTF_8)))) ? 0 : afterExposure;
  }

  public boolean isYoungerThan(Duration age) {
    return LIFE.toHours() - hoursLeft < age.toHours();
  }

  public GroupDoubt anHourLater() {
    return new GroupDoubt(afterExposure, olderGroups, hoursLeft - 1);
  }

  /** It removes a doubt that has no time left. */
  public Entry entry() {
    return new Entry(
        key(), Optional.of(Wire.encode(GroupDoubt.class, this)).filter(_ -> hoursLeft > 0));
  }
}
