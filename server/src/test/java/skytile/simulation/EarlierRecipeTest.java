package skytile.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skytile.exposure.Band;
import skytile.exposure.Exposure;
import skytile.exposure.ExposureRecord;
import skytile.exposure.Ids;
import skytile.exposure.UploadReceipt;
import skytile.match.MatchSizes;
import skytile.save.ledger.Terms;

/** A resend is decided by its receipt's rule, though rows are matched before they are saved. */
class EarlierRecipeTest {
  private static final int EXPOSURES = 5;
  private static final int ROWS = 80;

  @ParameterizedTest
  @ValueSource(ints = {0, Integer.MAX_VALUE})
  void receiptsOfRecipe3BringBackItsDecisions(int sharedFromRows) {
    for (int seed = 1; seed <= 4; seed++) {
      Site old = new Site(new Timeline(seed), EditionSimulation::withOldNode);
      List<ExposureRecord> first = play(old, sharedFromRows, List.of());
      List<ExposureRecord> resent = play(new Site(new Timeline(seed)), sharedFromRows, first);
      List<ExposureRecord> afresh = play(new Site(new Timeline(seed)), sharedFromRows, List.of());

      assertThat(resent).map(ExposureRecord::recipe).containsOnly(3);
      assertThat(resent)
          .map(ExposureRecord::decision)
          .isEqualTo(first.stream().map(ExposureRecord::decision).toList());
      assertThat(afresh).map(ExposureRecord::recipe).containsOnly(4);
      assertThat(afresh.getLast().decision()).isNotEqualTo(first.getLast().decision());
    }
  }

  /** Sends one exposure at a time, with the receipts of an earlier run if there was one. */
  private static List<ExposureRecord> play(
      Site site, int sharedFromRows, List<ExposureRecord> earlier) {
    site.matching = new MatchSizes(sharedFromRows, 10);
    LossOperator operator = new LossOperator(site);
    operator.restartAll(() -> {});
    for (long id : LongStream.rangeClosed(1, EXPOSURES).toArray()) {
      Optional<UploadReceipt> receipt =
          earlier.stream().filter(row -> row.id() == id).findAny().flatMap(UploadReceipt::of);
      Terms terms = new Terms(List.of(), receipt, Optional.empty());
      List<Object> answers = new ArrayList<>();
      site.insist(node -> node.ledger().save(junk(id), id - 1, false, terms), answers::add);
      await(site, () -> !answers.isEmpty());
      site.timeline.rest(Duration.ofSeconds(5));
    }
    List<ExposureRecord> rows = operator.rows();
    site.close();
    assertThat(rows).hasSize(EXPOSURES).allMatch(row -> row.decision().isPresent());
    return rows;
  }

  private static void await(Site site, BooleanSupplier condition) {
    assertThat(site.timeline.runUntil(condition, Duration.ofMinutes(1)))
        .as(site.timeline::story)
        .isTrue();
  }

  /** So dense that the two rules differ. */
  private static Exposure junk(long id) {
    SplittableRandom random = new SplittableRandom(id);
    Exposure exposure = Exposure.blank(id, 61_000 + id / 100.0, Band.R, ROWS);
    for (int row = 0; row < ROWS; row++) {
      exposure.keys()[row] = Ids.key(0, row);
      exposure.ra()[row] = 45 + random.nextDouble(80) / 3600;
      exposure.dec()[row] = random.nextDouble(80) / 3600;
      exposure.fluxErr()[row] = 10;
    }
    return exposure;
  }
}
