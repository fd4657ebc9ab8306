package skytile.owner;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import skytile.buffer.AlertBytes;
import skytile.exposure.Withdrawals;
import skytile.world.SimulatedDisk;

class WalkedAlertsTest {
  private final StaredShard shard = new StaredShard(new SimulatedDisk(1), 100, 1);
  private final StoreTag tag = new StoreTag(shard.store);
  private long nowNanos;

  /** It has room for two visits. */
  private final WalkedAlerts kept = new WalkedAlerts(140_000, () -> nowNanos);

  @BeforeEach
  void age() {
    IntStream.range(0, 8).forEach(_ -> walkNext());
  }

  @Test
  void nothingIsKeptWhileNobodyTakesHistoriesNorForAnotherStore() {
    assertThat(isKept(walkNext())).isFalse();
    AlertKeys next = walkNext();
    assertThat(isKept(next)).isTrue();
    assertThat(isKept(new StoreTag(shard.store), next)).isFalse();

    nowNanos += Duration.ofMinutes(2).toNanos();

    assertThat(isKept(walkNext())).isFalse();
  }

  @Test
  void whatNoReaderHasReachedGivesWayOnlyOnceItIsStale() {
    isKept(shard.alerts(8, 8));
    List<AlertKeys> visits = Stream.generate(this::walkNext).limit(3).toList();
    assertThat(visits).map(this::isKept).containsExactly(true, true, false);

    List<AlertKeys> later = Stream.generate(this::walkNext).limit(2).toList();
    nowNanos += Duration.ofSeconds(10).toNanos();

    assertThat(isKept(walkNext())).isTrue();
    assertThat(isKept(later.getFirst())).isFalse();
  }

  private AlertKeys walkNext() {
    long id = shard.visit(60_000.0 + shard.store.applied(), Integer.MAX_VALUE);
    AlertKeys rows = shard.alerts(id, id);
    shard.reading().walk(rows, null, kept, tag);
    return rows;
  }

  private boolean isKept(AlertKeys rows) {
    return isKept(tag, rows);
  }

  private boolean isKept(StoreTag of, AlertKeys rows) {
    AlertBytes.Builder out = new AlertBytes.Builder(0, 0);
    boolean hasAll = kept.write(of, rows, shard.reading().recipe(), Withdrawals.NONE, out);
    assertThat(out.size()).isEqualTo(hasAll ? rows.size() : 0);
    out.discard();
    return hasAll;
  }
}
