package skytile.serve.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.junit.jupiter.api.Test;
import skytile.save.consumers.CoordinatorState.Entry;
import skytile.save.consumers.CoordinatorState.Write;
import skytile.save.log.ReplicatedLog;
import skytile.wire.Envelope;

class WriteQueueTest {
  private static final Entry OFFSET =
      GroupEntries.entryOf("/g", new CommitCopy.Commit("alerts", 0, 0, "x".repeat(2000)), 0);

  @Test
  void everyWriteFitsTheLogKeepsMembersTogetherAndReportsOnlyWholeAppends() {
    for (int seed = 0; seed < 30; seed++) {
      var random = new SplittableRandom(seed);
      WriteQueue queue = new WriteQueue(0);
      List<Entry> added = new ArrayList<>();
      Set<Long> ends = new HashSet<>(Set.of(0L));
      for (int appends = 0; appends < 8; appends++) {
        List<Entry> next = new ArrayList<>();
        random.ints(random.nextInt(1, 1 << random.nextInt(1, 11))).forEach(_ -> next.add(OFFSET));
        random.ints(random.nextInt(4), 0, 340_000).forEach(it -> next.add(members(it)));
        ends.add(queue.add(next));
        added.addAll(next);
      }

      List<Entry> taken = new ArrayList<>();
      long end = 0;
      while (queue.hasAny().isDone()) {
        WriteQueue.Piece piece = queue.take();
        taken.addAll(piece.entries());
        end = piece.endOffset();
        assertThat(Envelope.encode(new Write(1, 1, piece.entries())).length)
            .isLessThan(ReplicatedLog.MAX_ENTRY_BYTES);
        assertThat(end).isIn(ends).isLessThanOrEqualTo(taken.size());
        assertThat(GroupEntries.isOffset(taken.getLast()) || end == taken.size()).isTrue();
      }
      assertThat(taken).isEqualTo(added).hasSize((int) end);
      assertThat(queue.bytes()).isZero();
    }
  }

  @Test
  void membersThatNoWriteHoldsAreRefusedAndLeaveNothing() {
    WriteQueue queue = new WriteQueue(0);

    assertThatThrownBy(() -> queue.add(List.of(OFFSET, members(WriteQueue.MAX_BYTES))))
        .isInstanceOf(RecordTooLargeException.class);

    assertThat(queue.hasAny()).isNotDone();
    assertThat(queue.add(List.of(OFFSET))).isEqualTo(1);
  }

  @Test
  void onlyMembersCutThePauseBetweenWritesShort() {
    WriteQueue queue = new WriteQueue(0);
    var _ = queue.add(List.of(OFFSET));
    assertThat(queue.hasMembers()).isNotDone();

    var _ = queue.add(List.of(members(100)));
    assertThat(queue.hasMembers()).isDone();
  }

  private static Entry members(int bytes) {
    return new Entry(new byte[] {0, 2, 0, 2, '/', 'g'}, Optional.of(new byte[bytes]));
  }
}
