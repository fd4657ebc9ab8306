package skytile.serve.coordinator;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.kafka.common.errors.CoordinatorLoadInProgressException;
import org.apache.kafka.common.errors.GroupAuthorizationException;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.apache.kafka.coordinator.group.GroupCoordinatorRecordHelpers;
import org.apache.kafka.coordinator.group.GroupCoordinatorRecordSerde;
import org.apache.kafka.coordinator.group.generated.CoordinatorRecordType;
import org.junit.jupiter.api.Test;
import skytile.limit.MemoryShare;
import skytile.save.consumers.CoordinatorState;

class GroupAdmissionTest {
  private long nowNanos;
  private final GroupAdmission admission =
      new GroupAdmission(() -> nowNanos, MemoryShare.DEFAULT_MIB);

  @Test
  void aLoginAtItsCapGoesOnInItsGroupsAndTakesNothingFromOthers() {
    IntStream.range(0, GroupAdmission.ANONYMOUS.groups()).forEach(it -> store("/" + it, 200));

    assertThatThrownBy(() -> admission.admitJoin("/new", "", 0))
        .isInstanceOf(GroupAuthorizationException.class);
    assertThatThrownBy(() -> admission.admitMembers("/new", 0))
        .isInstanceOf(GroupAuthorizationException.class);
    assertThatThrownBy(() -> admission.admitCommit("/new", 0, 0))
        .isInstanceOf(GroupAuthorizationException.class);
    admission.admitMembers("/7", 0);
    admission.admitCommit("/7", 200, 200);
    admission.admitJoin("fink/new", "", 0);
    store("/7", -200);
    admission.admitJoin("/new", "", 0);

    store("fink/wide", GroupAdmission.DECLARED.bytes());
    assertThatThrownBy(() -> admission.admitCommit("fink/wide", 200, 1))
        .isInstanceOf(GroupAuthorizationException.class);
    assertThatThrownBy(() -> admission.admitJoin("fink/new", "", 100))
        .isInstanceOf(GroupAuthorizationException.class);
    admission.admitCommit("fink/wide", 200, 0);
    admission.admitJoin("fink/wide", "", 100);
    admission.admitCommit("lasair/wide", 200, 200);
  }

  @Test
  void aStrangerWhoUsesUpAllRoomAndPaceLocksOutNoGroupThatExists() {
    store("/mine", 1000);
    store("/theirs", GroupAdmission.ANONYMOUS.bytes() - 1000);
    assertThatThrownBy(
            () -> IntStream.range(0, 40).forEach(_ -> admission.admitJoin("/theirs", "", 2 << 20)))
        .isInstanceOf(CoordinatorLoadInProgressException.class);
    admission.admitCommit("/theirs", 20 << 20, 0);
    assertThatThrownBy(() -> admission.admitCommit("/new", 100, 0))
        .isInstanceOf(CoordinatorLoadInProgressException.class);

    admission.admitJoin("/mine", "", 200);
    admission.admitJoin("/mine", "member", 200);
    admission.admitMembers("/mine", 200);
    store("/mine", 600);
    admission.admitCommit("/mine", 1500, 1000);
    assertThatThrownBy(() -> admission.admitCommit("/mine", 1500, 1500))
        .isInstanceOf(GroupAuthorizationException.class);
  }

  @Test
  void manySmallJoinsCannotGrowAGroupOfAFullLoginPastItsRoom() {
    store("/small", 1000);
    store("/theirs", GroupAdmission.ANONYMOUS.bytes() - 1000);
    IntStream.range(0, 14).forEach(it -> admission.admitJoin("/small", "m" + it, 500));

    assertThatThrownBy(() -> admission.admitJoin("/small", "another", 500))
        .isInstanceOf(GroupAuthorizationException.class);
    admission.admitJoin("/small", "m0", 500);

    store("/theirs", GroupAdmission.ANONYMOUS.bytes());
    assertThatThrownBy(() -> admission.admitJoin("/theirs", "", 500))
        .isInstanceOf(GroupAuthorizationException.class);
    store("/small", 0);
    admission.admitJoin("/small", "another", 500);
  }

  @Test
  void aFullLoginsGroupIsAssignedNoMoreThanItsRoom() {
    store("/small", 500);
    store("/mine", 60_500);
    admission.admitAssignment("/small", 16 * 256);
    store("/theirs", GroupAdmission.ANONYMOUS.bytes());

    assertThatThrownBy(() -> admission.admitAssignment("/small", 16 * 256))
        .isInstanceOf(GroupAuthorizationException.class);
    admission.admitAssignment("/small", 16 * 8);
    admission.admitAssignment("/mine", 16 * 256);
    admission.admitAssignment("/theirs", 0);
  }

  @Test
  void withLittleMemoryOneLoginLeavesRoomForOthersAndAllTogetherAreBounded() {
    var small = new GroupAdmission(() -> nowNanos, 512);
    long anonymous = assignUntilRefused(small, "");
    small.admitAssignment("/narrow", 8);
    long[] ofLogins =
        IntStream.range(0, 40).mapToLong(it -> assignUntilRefused(small, "l" + it)).toArray();

    assertThat(ofLogins[8]).isEqualTo(ofLogins[0]).isGreaterThan(10_000);
    assertThat(300 * (anonymous + LongStream.of(ofLogins).sum())).isLessThan(96 << 20);
  }

  private static long assignUntilRefused(GroupAdmission admission, String login) {
    var serde = new GroupCoordinatorRecordSerde();
    for (int groups = 0; ; groups++) {
      String group = login + "/" + groups;
      if (catchThrowable(() -> admission.admitAssignment(group, 4096))
          instanceof GroupAuthorizationException) {
        return groups * 4096L;
      }
      CoordinatorRecord target =
          GroupCoordinatorRecordHelpers.newConsumerGroupTargetAssignmentTombstoneRecord(group, "m");
      admission.noteGrowth(
          new CoordinatorState.Entry(serde.serializeKey(target), Optional.of(new byte[0])),
          4 * 4096);
    }
  }

  @Test
  void aMemberThatJoinsAgainAtEachRebalanceUsesUpNoPaceOfJoins() {
    IntStream.range(0, 4).forEach(_ -> admission.admitJoin("/other", "", 1_500_000));
    IntStream.range(0, 15).forEach(_ -> admission.admitJoin("/g", "member", 250_000));

    assertThatCode(() -> admission.admitJoin("/g", "", 250_000)).doesNotThrowAnyException();
  }

  @Test
  void aFloodOfJoinsIsToldToComeAgainAndOtherLoginsAreNot() {
    assertThatThrownBy(
            () -> IntStream.range(0, 40).forEach(_ -> admission.admitJoin("/g", "", 250_000)))
        .isInstanceOf(CoordinatorLoadInProgressException.class);

    admission.admitJoin("fink/g", "", 250_000);
    admission.admitMembers("/g", 100);
  }

  @Test
  void groupsThatNobodyUsesExpireAndAnonymousOnesSooner() {
    List.of("/left", "/read", "fink/left").forEach(it -> store(it, 200));
    nowNanos += GroupAdmission.ANONYMOUS.life().toNanos();
    admission.noteUse("/read");
    assertThat(admission.expired()).isEmpty();

    nowNanos++;
    assertThat(admission.expired()).containsExactly("/left");

    nowNanos = GroupAdmission.DECLARED.life().toNanos() + 1;
    admission.noteUse("/read");
    assertThat(admission.expired()).containsExactlyInAnyOrder("/left", "fink/left");
  }

  /** An upgrade of Kafka's library must not change that. */
  @Test
  void everyKindOfKeyBeginsWithItsGroup() throws ReflectiveOperationException {
    for (CoordinatorRecordType type : CoordinatorRecordType.values()) {
      ApiMessage key = type.newRecordKey();
      String setter =
          type.name().endsWith("OFFSET_COMMIT") || type == CoordinatorRecordType.GROUP_METADATA
              ? "setGroup"
              : "setGroupId";
      key.getClass().getMethod(setter, String.class).invoke(key, "/" + type);
      byte[] bytes =
          new GroupCoordinatorRecordSerde().serializeKey(CoordinatorRecord.tombstone(key));
      admission.noteGrowth(new CoordinatorState.Entry(bytes, Optional.empty()), 1);
    }
    nowNanos += 2 * GroupAdmission.ANONYMOUS.life().toNanos();

    assertThat(admission.expired())
        .containsExactlyInAnyOrderElementsOf(
            Stream.of(CoordinatorRecordType.values()).map(it -> "/" + it).toList());
  }

  private void store(String group, long bytes) {
    ByteBuffer key = ByteBuffer.allocate(4 + group.length()).putShort(2, (short) group.length());
    key.put(4, group.getBytes(UTF_8));
    admission.noteGrowth(new CoordinatorState.Entry(key.array(), Optional.empty()), bytes);
  }
}
