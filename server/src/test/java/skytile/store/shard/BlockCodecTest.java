package skytile.store.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skytile.exposure.Curve;
import skytile.exposure.DetectionCodec;
import skytile.exposure.Ids;
import skytile.exposure.Matches;
import skytile.exposure.RandomColumns;
import skytile.store.block.BlockView;
import skytile.store.block.CurveBlock;
import skytile.store.block.TimeTable;
import skytile.store.block.Times;
import skytile.store.write.Tuning;
import skytile.world.SimulatedDisk;

/** Holds packed blocks against the plain codec. */
class BlockCodecTest {
  /** Ids take every length as a varint, and each column every width. */
  @Test
  void aBlockGivesTheRecordsAndColumnsThatWentIntoIt() {
    for (int seed = 0; seed < 2000; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      int rows = 1 + random.nextInt(40);
      byte[] plain = records(random, rows);
      byte[] confidences = new byte[rows];
      random.nextBytes(confidences);
      Matches matches =
          new Matches(
              confidences,
              Arrays.stream(column(random, 2 * rows, 32)).mapToInt(it -> (int) it).toArray());
      CurveBlock block = new CurveBlock();
      TimeTable times = new TimeTable();
      for (var record = new DetectionCodec.Reader(plain, 0, plain.length); record.next(); ) {
        int time = times.indexOf(Ids.exposureOf(record.id()), record.mjd(), record.bandCode());
        block.add(record, time, matches, block.size());
      }
      byte[] room = new byte[CurveBlock.maxBytes(rows)];
      BlockView view = new BlockView();
      view.open(
          Arrays.copyOf(room, block.pack(room) + Long.BYTES), 0, rows, new Times(times.bytes()));

      int cut = random.nextInt(rows + 1);
      byte[] written = new byte[plain.length];
      view.writeRecords(cut, rows, written, view.writeRecords(0, cut, written, 0));
      assertThat(written).as("seed %s", seed).isEqualTo(plain);
      assertThat((int) view.get(CurveBlock.NORTH, rows - 1))
          .isEqualTo(matches.northShift(rows - 1));

      Curve expected = new Curve(false, 0);
      expected.startObject(0, Ids.MAX_EXPOSURE);
      expected.addRecords(plain, 0, plain.length);
      Curve actual = new Curve(false, 0);
      actual.reserve(rows, 0);
      view.addColumns(0, cut, actual);
      view.addColumns(cut, rows, actual);
      assertThat(ModelShard.columns(actual, Long.MAX_VALUE))
          .as("seed %s", seed)
          .isDeepEqualTo(ModelShard.columns(expected, Long.MAX_VALUE));
    }
  }

  private static byte[] records(SplittableRandom random, int rows) {
    long[] exposures = column(random, rows, 1 + random.nextInt(35));
    long[] keys = column(random, rows, 28);
    long[] ras = column(random, rows, 64);
    long[] decs = column(random, rows, 64);
    long[] fluxes = column(random, rows, 32);
    long[] errors = column(random, rows, 32);
    long[] flags = column(random, rows, 1 + random.nextInt(32));
    byte[] out = new byte[rows * DetectionCodec.MAX_BYTES];
    int end = 0;
    for (int row = 0; row < rows; row++) {
      long exposure = Math.max(1, exposures[row]);
      end =
          DetectionCodec.write(
              Ids.alertId(exposure, (int) keys[row]),
              exposure / 7.0,
              (int) (exposure % 6),
              Double.longBitsToDouble(ras[row]),
              Double.longBitsToDouble(decs[row]),
              (int) fluxes[row],
              (int) errors[row],
              (int) flags[row],
              out,
              end);
    }
    return Arrays.copyOf(out, end);
  }

  /** Values of so many bits, of which any number of the lowest vary. */
  private static long[] column(SplittableRandom random, int rows, int bits) {
    long base = random.nextLong() >>> (Long.SIZE - bits);
    int varying = random.nextInt(bits + 1);
    return random
        .longs(rows)
        .map(it -> varying == 0 ? base : base ^ (it >>> (Long.SIZE - varying)))
        .toArray();
  }

  /** Slices of every size leave pieces on both sides of the length at which they stop sharing. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void shortAndLongPiecesKeepTheirRowsAndExtrasThroughMergesThatPause(int seed) {
    SplittableRandom random = new SplittableRandom(seed);
    ModelShard model = new ModelShard(random, 30);
    ShardStore shard =
        new SegmentStore(new SimulatedDisk(seed), new Tuning(8 * seed, 3, 9000, 45, 1 << 20, 3))
            .open(0);
    for (int step = 0; step < 8; step++) {
      if (step == 2 * seed) {
        model.with(new RandomColumns(seed).declare(3));
      }
      model.appendTo(shard, 4 << random.nextInt(8));
      shard.flush();
      do {
        model.checkSome(shard);
      } while (shard.merge());
      model.checkAll(shard);
    }
  }
}
