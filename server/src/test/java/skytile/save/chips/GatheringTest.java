package skytile.save.chips;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import skytile.exposure.Band;
import skytile.exposure.CheckedExposure;
import skytile.exposure.ChipRows;
import skytile.exposure.Chips;
import skytile.exposure.Column;
import skytile.exposure.ContentHash;
import skytile.exposure.DeclaredCamera;
import skytile.exposure.Exposure;
import skytile.exposure.ExposureFile;
import skytile.exposure.ExposureRecord;
import skytile.exposure.Heading;
import skytile.exposure.HistoryDigest;
import skytile.exposure.UploadReceipt;
import skytile.save.chips.ChipRequests.ChipBody;
import skytile.save.chips.ChipRequests.ChipHeading;
import skytile.save.ledger.Terms;
import skytile.table.input.UploadFormat;
import skytile.table.input.UploadReader;

class GatheringTest {
  private static final long SECOND = 1_000_000_000L;
  private static final long STEP = SECOND / 10;
  private static final Heading HEADING = new Heading(8, 61_409, Band.R);
  private static final List<Column> COLUMNS = Column.parseAll("width:float");

  /** A chip's table, and its line of the coverage. */
  private record Table(String rows, String outline) {}

  static IntStream seeds() {
    return IntStream.range(0, 300);
  }

  /**
   * Chips come in any order, twice, changed, slowly or never. The model knows only the last table
   * of each chip, and when something last happened.
   */
  @ParameterizedTest
  @MethodSource("seeds")
  void itIsDueJustWhenTheRuleSaysAndEqualsOneUploadOfItsChips(int seed) {
    Random random = new Random(seed);
    int count = 1 + random.nextInt(12);
    Optional<Double> deadline = Optional.of(1.0 + random.nextInt(3)).filter(_ -> seed % 4 > 0);
    DeclaredCamera camera =
        DeclaredCamera.of(
            Chips.parse("0-" + (count - 1)),
            false,
            deadline,
            deadline.map(_ -> 1 + random.nextInt(count)),
            false);
    long now = random.nextLong();
    Gathering gathering = new Gathering(sent(Terms.NONE), now);
    Map<Integer, Table> held = new TreeMap<>();
    long[] expectedUntil = new long[count];
    Arrays.fill(expectedUntil, now);
    long lastNews = now;
    int busySteps = random.nextInt(20 * count);

    for (int step = 0; step < busySteps + 80; step++, now += STEP) {
      int chip = random.nextInt(count);
      switch (step < busySteps ? random.nextInt(12) : -1) {
        case 0, 1 -> {
          Table table =
              held.containsKey(chip) && random.nextBoolean() ? held.get(chip) : table(chip, random);
          Table before = held.put(chip, table);
          gathering.add(sent(Terms.NONE), body(chip, table), now);
          lastNews = table.equals(before) ? lastNews : later(lastNews, now);
        }
        case 2 -> {
          gathering.expect(List.of(chip), now);
          expectedUntil[chip] = now + SECOND;
        }
        case 3 -> {
          if (random.nextInt(4) == 0) {
            gathering.expectRetry(now + 2 * SECOND);
            lastNews = later(lastNews, now + 2 * SECOND);
          }
        }
        default -> {}
      }
      long since = lastNews;
      List<Integer> absent =
          IntStream.range(0, count).filter(it -> !held.containsKey(it)).boxed().toList();
      for (int one : absent) {
        since = later(since, expectedUntil[one]);
      }
      boolean isDue =
          absent.isEmpty()
              || (deadline.isPresent()
                  && held.size() >= camera.atLeast()
                  && now - since >= deadline.get() * SECOND);

      Duration quiet = gathering.quietFor(now);
      boolean isPast = camera.deadline().filter(it -> quiet.compareTo(it) >= 0).isPresent();
      Optional<Gathering.Batch> batch = gathering.due(camera, isPast, now);
      assertThat(batch.isPresent()).as("due at step %s", step).isEqualTo(isDue);
      if (isDue) {
        Exposure saved = batch.orElseThrow().assemble(Exposure.MAX_DETECTIONS).orElseThrow();
        assertThat(ContentHash.of(saved)).isEqualTo(ContentHash.of(oneUpload(held, absent)));
        assertOnlyItsOwnChipsPass(saved, held, count, random);
        assertThat(gathering.due(camera, true, now)).isEmpty();
        return;
      }
    }
  }

  private static void assertOnlyItsOwnChipsPass(
      Exposure saved, Map<Integer, Table> held, int count, Random random) {
    ChipDigest all = ChipDigest.of(ExposureFile.decodeRows(ExposureFile.encode(saved)));
    for (int chip = 0; chip < count; chip++) {
      Table own = held.getOrDefault(chip, table(chip, random));
      assertThat(digest(chip, own).differenceFrom(all))
          .isEqualTo(
              held.containsKey(chip) ? Optional.empty() : Optional.of("without chip " + chip));
      Table longer = new Table(own.rows() + (10.5 + chip) + ",0.5,1,1,\n", own.outline());
      assertThat(digest(chip, longer).differenceFrom(all)).isPresent();
    }
  }

  @Test
  void noDeadlineShortensAResendAndItsReceiptTellsWhichChipsWereMissing() {
    Random random = new Random(1);
    DeclaredCamera camera =
        DeclaredCamera.of(Chips.parse("0-9"), false, Optional.of(1.0), Optional.of(1), false);
    Map<Integer, Table> tables = new TreeMap<>();
    IntStream.range(0, 7).forEach(chip -> tables.put(chip, table(chip, random)));
    Exposure original = oneUpload(tables, List.of(7, 8, 9));
    UploadReceipt receipt =
        UploadReceipt.of(ExposureRecord.of(original, 2), HistoryDigest.origin(2));
    Gathering gathering = new Gathering(sent(Terms.NONE), 0);
    List<Integer> order = new ArrayList<>(tables.keySet());
    Collections.shuffle(order, random);

    List<Exposure> saved = new ArrayList<>();
    long now = 0;
    for (int chip : order) {
      assertThat(saved).isEmpty();
      Optional<UploadReceipt> own = Optional.of(receipt).filter(_ -> chip == order.getFirst());
      gathering.add(
          sent(new Terms(COLUMNS, own, Optional.empty())), body(chip, tables.get(chip)), now);
      now += 3600 * SECOND;
      gathering
          .dueAsResend(List.of(camera), now)
          .flatMap(it -> it.assemble(Exposure.MAX_DETECTIONS))
          .ifPresent(saved::add);
    }
    assertThat(saved).map(ContentHash::of).containsExactly(receipt.content());
  }

  @Test
  void byDefaultADeadlineNeedsAllButATenthOrAllButOne() {
    Map.of("0-199", 180, "0-18", 18, "0-3", 3, "7", 1)
        .forEach(
            (chips, least) ->
                assertThat(
                        DeclaredCamera.of(
                                Chips.parse(chips),
                                false,
                                Optional.of(1.0),
                                Optional.empty(),
                                false)
                            .atLeast())
                    .isEqualTo(least));
  }

  /** Some are quiet, some have a bad row, and some have no values in the survey's own column. */
  private static Table table(int chip, Random random) {
    StringBuilder rows = new StringBuilder("ra,dec,flux,fluxErr,width\n");
    boolean hasWidths = random.nextBoolean();
    for (int row = random.nextInt(5); row > 0; row--) {
      rows.append(
          "%s,%s,%s,1,%s\n"
              .formatted(
                  10 + chip + random.nextDouble(),
                  random.nextDouble(),
                  random.nextInt(12) == 0 ? "bad" : "50",
                  hasWidths ? row : ""));
    }
    return new Table(
        rows.toString(),
        "%1$s,%2$s,%3$s,0,%4$s,0,%4$s,1,%3$s,1\n"
            .formatted(chip, 1 + random.nextInt(1_000_000), 10 + chip, 11 + chip));
  }

  private static CheckedExposure read(Map<Integer, Table> tables, List<Integer> missing) {
    StringBuilder coverage =
        new StringBuilder("chip,limitFlux,ra1,dec1,ra2,dec2,ra3,dec3,ra4,dec4\n");
    List<UploadReader.Part> parts = new ArrayList<>();
    tables.forEach(
        (chip, table) -> {
          coverage.append(table.outline());
          parts.add(
              new UploadReader.Part(OptionalInt.of(chip), UploadFormat.CSV, bytes(table.rows())));
        });
    Heading heading = new Heading(HEADING.id(), HEADING.mjd(), HEADING.band(), missing);
    return UploadReader.read(
        heading, parts, Optional.of(bytes(coverage.toString())), COLUMNS, Exposure.MAX_DETECTIONS);
  }

  private static Exposure oneUpload(Map<Integer, Table> tables, List<Integer> missing) {
    return read(tables, missing).exposure();
  }

  private static ChipBody body(int chip, Table table) {
    CheckedExposure checked = read(Map.of(chip, table), List.of());
    BitSet own = Chips.setOf(List.of(chip));
    return new ChipBody(
        ChipRows.of(checked.exposure(), own), checked.givenCoverage(), List.of(chip), false);
  }

  private static ChipDigest digest(int chip, Table table) {
    ChipBody body = body(chip, table);
    return ChipDigest.of(body.rows(), body.coverage().usable());
  }

  private static ChipHeading sent(Terms terms) {
    return new ChipHeading(HEADING, 7, false, terms, List.of(), Optional.empty(), Optional.empty());
  }

  private static ByteBuffer bytes(String text) {
    return ByteBuffer.wrap(text.getBytes(UTF_8));
  }

  private static long later(long one, long other) {
    return other - one > 0 ? other : one;
  }
}
