package skytile.serve.coordinator;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.apache.kafka.coordinator.group.GroupCoordinatorRecordHelpers;
import org.apache.kafka.coordinator.group.GroupCoordinatorRecordSerde;
import org.apache.kafka.coordinator.group.OffsetAndMetadata;
import org.apache.kafka.coordinator.group.generated.CoordinatorRecordType;
import org.apache.kafka.coordinator.group.generated.OffsetCommitKey;
import org.apache.kafka.coordinator.group.generated.OffsetCommitValue;
import skytile.save.consumers.CoordinatorState.Entry;

/**
 * Reads and makes the entries of the coordinator's store. Every key begins with its type, and then
 * its group's id. Kafka's types are not negative. Ours are, and Kafka never sees those. Only a
 * founding or a go-on of a later release brings them into a store, so no coordinator of release 5.0
 * meets one.
 */
final class GroupEntries {
  /** Stands for the login in our own keys. No group of subscribers can have this name. */
  static final String NOBODY = "?/";

  private static final short SEALED = -1;

  private static final GroupCoordinatorRecordSerde SERDE = new GroupCoordinatorRecordSerde();

  private GroupEntries() {}

  static String groupOf(Entry entry) {
    int length = ByteBuffer.wrap(entry.key()).getShort(Short.BYTES);
    return new String(entry.key(), 2 * Short.BYTES, length, UTF_8);
  }

  static String loginOf(String group) {
    return group.substring(0, group.indexOf('/'));
  }

  static boolean isKafkas(Entry entry) {
    return typeOf(entry) >= 0;
  }

  /** Of a committed offset, or of its removal. */
  static boolean isOffset(Entry entry) {
    return typeOf(entry) == CoordinatorRecordType.OFFSET_COMMIT.id();
  }

  /** Of the partitions that a member of the new protocol is to have. */
  static boolean isTarget(Entry entry) {
    return typeOf(entry) == CoordinatorRecordType.CONSUMER_GROUP_TARGET_ASSIGNMENT_MEMBER.id();
  }

  static boolean isSealed(Entry entry) {
    return typeOf(entry) == SEALED;
  }

  static byte[] sealedKey(String tag) {
    byte[] id = (NOBODY + tag).getBytes(UTF_8);
    return ByteBuffer.allocate(2 * Short.BYTES + id.length)
        .putShort(SEALED)
        .putShort((short) id.length)
        .put(id)
        .array();
  }

  static Entry entryOf(SealedCommits group) {
    return new Entry(sealedKey(group.tag()), Optional.of(group.box()));
  }

  static SealedCommits sealedOf(Entry entry) {
    return new SealedCommits(
        groupOf(entry).substring(NOBODY.length()), entry.value().orElseThrow());
  }

  /** As Kafka's coordinator stores that commit. */
  static Entry entryOf(String group, CommitCopy.Commit commit, long millis) {
    var value =
        new OffsetAndMetadata(
            commit.offset(),
            OptionalInt.empty(),
            commit.metadata(),
            millis,
            OptionalLong.empty(),
            Uuid.ZERO_UUID);
    CoordinatorRecord record =
        GroupCoordinatorRecordHelpers.newOffsetCommitRecord(
            group, commit.topic(), commit.partition(), value);
    return new Entry(SERDE.serializeKey(record), Optional.of(SERDE.serializeValue(record)));
  }

  static CommitCopy.Commit commitOf(Entry entry) {
    CoordinatorRecord record = recordOf(entry);
    var key = (OffsetCommitKey) record.key();
    var value = (OffsetCommitValue) record.value().message();
    return new CommitCopy.Commit(key.topic(), key.partition(), value.offset(), value.metadata());
  }

  /** For one of Kafka's that has a value. */
  static CoordinatorRecord recordOf(Entry entry) {
    return SERDE.deserialize(
        ByteBuffer.wrap(entry.key()), ByteBuffer.wrap(entry.value().orElseThrow()));
  }

  private static short typeOf(Entry entry) {
    return ByteBuffer.wrap(entry.key()).getShort();
  }
}
