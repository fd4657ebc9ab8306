package skytile.owner;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.generic.GenericRecord;
import org.apache.avro.io.DecoderFactory;
import org.junit.jupiter.api.Test;
import skytile.alert.Alerts;
import skytile.alert.Recipe;
import skytile.coverage.LastLimits;
import skytile.exposure.Band;
import skytile.exposure.Chips;
import skytile.exposure.Exposure;
import skytile.exposure.Ids;
import skytile.exposure.Slice;
import skytile.exposure.Withdrawals;
import skytile.exposure.Withdrawals.Withdrawal;
import skytile.save.ledger.Lineage;
import skytile.sky.Healpix;
import skytile.store.shard.SegmentStore;
import skytile.store.shard.ShardStore;
import skytile.world.SimulatedDisk;

class WholeListsTest {
  @Test
  void aNodeOfRelease4GetsTheWithdrawnIdsOfALongAlertInItsHead() throws IOException {
    long object = Healpix.index(29, 10, 20);
    int twins = 9000;
    ShardStore store = new SegmentStore(new SimulatedDisk(1)).open(0);
    for (int id = 1; id <= 3; id++) {
      Exposure rows = Exposure.blank(id, 61_000 + id, Band.R, twins);
      Arrays.setAll(rows.keys(), row -> row);
      long[] objects = LongStream.generate(() -> object).limit(twins).toArray();
      store.append(
          List.of(Slice.of(rows, objects, rows.rows(), new byte[twins], new int[0])),
          Lineage.unstamped(id));
    }
    Recipe recipe = Recipe.of(3);
    Reading reading =
        new Reading(
            store,
            recipe,
            LastLimits.NONE,
            new Withdrawals(List.of(new Withdrawal(2, Chips.parse("0"), 3))));
    AlertKeys keys =
        new AlertKeys(
            new long[] {object, object},
            new long[] {Ids.alertId(2, 0), Ids.alertId(3, 0)},
            new int[2]);
    Alerts paged = reading.walk(keys, true, false).orElseThrow();
    assertThat(paged.length(1)).isLessThanOrEqualTo(recipe.schema().maxHeadBytes());

    Alerts whole = WholeLists.into(paged, keys, reading);

    assertThat(whole.bytes(0)).isEqualTo(paged.bytes(0));
    GenericRecord alert =
        new GenericDatumReader<GenericRecord>(recipe.schema().avro())
            .read(null, DecoderFactory.get().binaryDecoder(whole.bytes(1), null));
    assertThat(List.<Object>copyOf((List<?>) alert.get("withdrawnIds")))
        .isEqualTo(IntStream.range(0, twins).mapToObj(row -> Ids.alertId(2, row)).toList());
    assertThat(whole.longHistories())
        .extracting(it -> it.history().detections())
        .containsExactly(2 * twins);
  }
}
