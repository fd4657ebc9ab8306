package skytile.publish.range;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skytile.alert.Recipe;
import skytile.exposure.Band;
import skytile.exposure.ContentHash;
import skytile.exposure.ExposureRecord;
import skytile.exposure.Footprint;
import skytile.exposure.HistoryDigest;
import skytile.exposure.Ids;
import skytile.exposure.Premises;
import skytile.save.access.ClusterStatus;
import skytile.save.access.LedgerClient;
import skytile.save.ledger.Outlook;
import skytile.save.ledger.SurveyTimeline;
import skytile.save.ledger.Timelines;
import skytile.save.ledger.Watermarks;

class StreamRangeTest {
  private static final ExposureRecord REPLACEMENT =
      new ExposureRecord(1, 61_000, Band.R, 1, new ContentHash(1, 1), new Footprint(0, 0, 0), 2)
          .under(3, new Premises(HistoryDigest.origin(2), List.of(), 0, 0));

  private static final HistoryDigest DIGEST = HistoryDigest.origin(2).then(REPLACEMENT);
  private static final Selection.Bounds RESUMED =
      new Selection.Bounds(
          Optional.empty(),
          Optional.empty(),
          Optional.of(Ids.alertId(1, 0)),
          Optional.of(new ResumeDigest(1, DIGEST)),
          Long.MAX_VALUE,
          Double.POSITIVE_INFINITY,
          true);

  private int reads;

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6})
  void aReaderOfALostExposureIsRefusedWheneverItsReplacementIsSaved(int readsBefore) {
    LedgerClient ledger = ledger(what -> completedFuture(read(what, reads++ >= readsBefore)));

    var range = StreamRange.resolve(Selection.Bounds.after(Ids.alertId(1, 0)), ledger);

    assertThat(catchThrowable(range::join))
        .cause()
        .isInstanceOfAny(ResumeDigest.OtherHistory.class, StreamRange.NoSuchAlert.class);
  }

  @Test
  void aStreamThatResumesWaitsForOneRoundOfReads() {
    List<Runnable> answers = new ArrayList<>();
    var range =
        StreamRange.resolve(
            RESUMED,
            ledger(what -> CompletableFuture.supplyAsync(() -> read(what, true), answers::add)));

    List.copyOf(answers).forEach(Runnable::run);

    assertThat(range).isCompleted();
  }

  /** As after a restore, when the exposure comes back between the answers. */
  @Test
  void readsThatAreAnsweredInAnyOrderGiveTheSameStartOrSayToWait() {
    StreamRange expected =
        StreamRange.resolve(RESUMED, ledger(what -> completedFuture(read(what, true)))).join();
    Set<Object> outcomes = new HashSet<>();
    for (int early = 0; early < 1 << 5; early++) {
      int mask = early;
      reads = 0;
      outcomes.add(
          StreamRange.resolve(
                  RESUMED,
                  ledger(what -> completedFuture(read(what, ((mask >> reads++) & 1) == 0))))
              .handle((range, why) -> why == null ? range : why.getCause().getClass())
              .join());
    }
    assertThat(outcomes).containsOnly(expected, ResumeDigest.NotReached.class);
  }

  private static LedgerClient ledger(Function<String, CompletableFuture<Object>> answer) {
    return (LedgerClient)
        Proxy.newProxyInstance(
            LedgerClient.class.getClassLoader(),
            new Class<?>[] {LedgerClient.class},
            (_, method, _) -> answer.apply(method.getName()));
  }

  private static Object read(String what, boolean isReplaced) {
    long last = isReplaced ? 1 : 0;
    return switch (what) {
      case "exposures" -> isReplaced ? List.of(REPLACEMENT) : List.of();
      case "freshRecipe" -> Recipe.of(3);
      case "digestAsOf" -> Optional.of(DIGEST).filter(_ -> isReplaced);

      case "outlook" ->
          isReplaced
              ? Outlook.EARLIER.with(Timelines.EARLIER.forked(1, SurveyTimeline.Cause.GO_ON, 0, 1))
              : Outlook.EARLIER;
      case "ownStatus" ->
          new ClusterStatus(
              new Watermarks(last, last, last, 0),
              0,
              List.of(),
              new ClusterStatus.Tiles(1, 0, 0),
              new ClusterStatus.Flow(0, 0, true));
      default -> throw new AssertionError(what);
    };
  }
}
