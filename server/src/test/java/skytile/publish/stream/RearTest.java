package skytile.publish.stream;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import skytile.alert.Recipe;
import skytile.exposure.Ids;
import skytile.limit.Origin;
import skytile.owner.AlertKeys;
import skytile.owner.ListScope;
import skytile.publish.range.StreamPoint;
import skytile.publish.sheet.Sheet;
import skytile.publish.sheet.Span;
import skytile.world.ManualClock;

/** Streams go through one exposure. Ten rows fill a block, and a hundred the window. */
class RearTest {
  private static final Span.Key SPAN =
      new Span.Key(1, 1, Recipe.of(Recipe.NEWEST), ListScope.ALL, "");
  private static final int ROWS = 4000;
  private static final int ROW_BYTES = 100_000;
  private static final Duration STEP = Duration.ofMillis(5);

  private final ManualClock clock = new ManualClock();
  private final List<Stream> streams = new ArrayList<>();
  private long lastPublished;
  private boolean isSpoolLosing;
  private final Rear rear =
      new Rear(clock, Runnable::run, () -> lastPublished, () -> isSpoolLosing, 100L * ROW_BYTES);

  private final class Stream implements Rear.Member {
    final int sheetRows;
    final Promptness promptness = new Promptness(clock.nanoTime());
    Origin client = new Origin("client " + streams.size(), "");
    int row;
    int rowsAStep;
    int stallsAt = ROWS;
    long until = Long.MAX_VALUE;
    long stalledNanos;
    boolean isHeld;
    boolean isNear = true;

    Stream(int row, int rowsAStep, int sheetRows) {
      this.row = row;
      this.rowsAStep = rowsAStep;
      this.sheetRows = sheetRows;
      streams.add(this);
      rear.enter(this);
    }

    void step() {
      if (row < ROWS && !isHeld) {
        int first = row - row % sheetRows;
        int limit =
            first + rear.limit(sheet(first, Math.min(ROWS, first + sheetRows)), row - first, this);
        isHeld = limit == row;
        if (row < stallsAt) {
          row = Math.min(limit, row + rowsAStep);
        } else if (!isHeld) {
          stalledNanos += STEP.toNanos();
        }
      }
    }

    @Override
    public Origin client() {
      return client;
    }

    @Override
    public StreamPoint needsFrom() {
      return row == ROWS ? StreamPoint.startOf(2) : StreamPoint.at(row, Ids.alertId(1, row));
    }

    @Override
    public long owedNanos(long nowNanos) {
      return promptness.owedNanos(nowNanos, stalledNanos);
    }

    @Override
    public boolean goesOnTo(long exposureId) {
      return exposureId <= until;
    }

    @Override
    public double share() {
      return 0.5;
    }

    @Override
    public boolean isRecent() {
      return true;
    }

    @Override
    public boolean wasNear() {
      return isNear;
    }

    @Override
    public void setAwaited(boolean mayBe) {}

    @Override
    public void wake() {
      isHeld = false;
    }
  }

  /** Streams by time cut the same rows into other sheets. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6})
  void howeverTheirSheetsAreCutAllStayNearTheSlowestAndAllArrive(int seed) {
    SplittableRandom random = new SplittableRandom(seed);
    Stream slowest = new Stream(0, 4, 200);
    IntStream.range(0, 12)
        .forEach(_ -> new Stream(0, random.nextInt(5, 50), random.nextInt(60, 300)));
    publish();

    for (int step = 0; step < 2 * ROWS / slowest.rowsAStep; step++) {
      step();
      assertThat(streams).allMatch(it -> it.row - slowest.row <= 150);
    }

    assertThat(streams).allMatch(it -> it.row == ROWS);
  }

  /** Each would hold the others for its own grace, which is 20 s in all. */
  @Test
  void readersThatStallOneAfterAnotherShareOneGrace() {
    Stream reader = new Stream(0, 50, 200);
    for (int row = 0; row < ROWS; row += 100) {
      new Stream(row, 50, 200).stallsAt = row;
    }
    publish();

    assertThat(timeOf(reader)).isLessThan(Duration.ofSeconds(4));
  }

  @Test
  void streamsWhoseReadsHangAreLeftBehindTogether() {
    Stream reader = new Stream(0, 50, 200);
    IntStream.range(0, 5).forEach(_ -> new Stream(500, 0, 200));
    publish();

    assertThat(timeOf(reader)).isBetween(Duration.ofSeconds(10), Duration.ofSeconds(12));
  }

  @ParameterizedTest
  @CsvSource({"true, true", "false, true", "true, false"})
  void whenTheSpoolLosesBlocksOnlyANearStreamThatWillWantThemIsWaitedFor(
      boolean goesOn, boolean isNear) {
    Stream reader = new Stream(0, 10, 200);
    publish();
    while (reader.row < ROWS / 2) {
      step();
    }
    Stream late = new Stream(0, 1, 200);
    late.until = goesOn ? 1 : 0;
    late.isNear = isNear;
    isSpoolLosing = true;

    timeOf(reader);

    assertThat(late.row > ROWS / 2).isEqualTo(goesOn && isNear);
  }

  /** One that resumes where its last stream broke off has had nothing of what it wants. */
  @ParameterizedTest
  @CsvSource({"0, true", "1000, true", "2000, false"})
  void nobodyWaitsWhileAClientReadsWhatItHasHad(int hadRows, boolean isWaitedFor) {
    Stream reader = new Stream(0, 10, 200);
    publish();
    while (reader.row < ROWS / 2) {
      step();
    }
    Stream closed = new Stream(hadRows, 0, 200);
    rear.leave(closed);
    Stream again = new Stream(1000, 1, 200);
    again.client = closed.client;
    isSpoolLosing = true;

    timeOf(reader);

    assertThat(again.row > ROWS / 2).isEqualTo(isWaitedFor);
  }

  private void publish() {
    clock.advance(Duration.ofSeconds(2));
    assertThat(rear.exposureId(0)).isZero();
    lastPublished = 1;
  }

  private Duration timeOf(Stream stream) {
    int steps = 0;
    for (; stream.row < ROWS && steps < 20_000; steps++) {
      step();
    }
    assertThat(stream.row).isEqualTo(ROWS);
    return STEP.multipliedBy(steps);
  }

  private void step() {
    streams.forEach(Stream::step);
    clock.advance(STEP);
  }

  private static SheetHits sheet(int from, int to) {
    int[] curveBytes = new int[to - from];
    Arrays.fill(curveBytes, ROW_BYTES);
    long[] objectIds = LongStream.range(from, to).toArray();
    long[] alertIds = IntStream.range(from, to).mapToLong(row -> Ids.alertId(1, row)).toArray();
    var keys = new AlertKeys(objectIds, alertIds, curveBytes);
    return new SheetHits(
        new Sheet.Key(SPAN, from, to), new Sheet(keys, null, false), 10 * ROW_BYTES);
  }
}
