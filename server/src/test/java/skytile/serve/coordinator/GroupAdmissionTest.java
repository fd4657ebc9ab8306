package skytile.serve.coordinator;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.errors.CoordinatorLoadInProgressException;
import org.apache.kafka.common.errors.GroupAuthorizationException;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.apache.kafka.coordinator.group.GroupCoordinatorRecordSerde;
import org.apache.kafka.coordinator.group.generated.CoordinatorRecordType;
import org.junit.jupiter.api.Test;
import skytile.save.consumers.CoordinatorState;

class GroupAdmissionTest {
  private long nowNanos;
  private final GroupAdmission admission = new GroupAdmission(() -> nowNanos);

  @Test
  void aLoginAtItsCapGoesOnInItsGroupsAndTakesNothingFromOthers() {
    IntStream.range(0, GroupAdmission.ANONYMOUS.groups()).forEach(it -> store("/" + it, 200));

    assertThatThrownBy(() -> admission.admitJoin("/new", 0))
        .isInstanceOf(GroupAuthorizationException.class);
    assertThatThrownBy(() -> admission.admitWrite("/new", 0))
        .isInstanceOf(GroupAuthorizationException.class);
    admission.admitWrite("/7", 0);
    admission.admitJoin("fink/new", 0);
    store("/7", -200);
    admission.admitJoin("/new", 0);

    store("fink/wide", GroupAdmission.DECLARED.bytes());
    assertThatThrownBy(() -> admission.admitWrite("fink/wide", 0))
        .isInstanceOf(GroupAuthorizationException.class);
    admission.admitWrite("lasair/wide", 0);
  }

  @Test
  void aFloodOfJoinsIsToldToComeAgainAndOtherLoginsAreNot() {
    assertThatThrownBy(
            () -> IntStream.range(0, 40).forEach(_ -> admission.admitJoin("/g", 250_000)))
        .isInstanceOf(CoordinatorLoadInProgressException.class);

    admission.admitJoin("fink/g", 250_000);
    admission.admitWrite("/g", 100);
  }

  @Test
  void onlyAnonymousGroupsThatNobodyUsesExpire() {
    List.of("/left", "/read", "fink/left").forEach(it -> store(it, 200));
    nowNanos += GroupAdmission.ANONYMOUS_LIFE.toNanos();
    admission.noteUse("/read");
    assertThat(admission.expired()).isEmpty();

    nowNanos++;
    assertThat(admission.expired()).containsExactly("/left");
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
    nowNanos += 2 * GroupAdmission.ANONYMOUS_LIFE.toNanos();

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
