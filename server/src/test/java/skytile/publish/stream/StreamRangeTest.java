package skytile.publish.stream;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.lang.reflect.Proxy;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skytile.exposure.Band;
import skytile.exposure.ContentHash;
import skytile.exposure.ExposureRecord;
import skytile.exposure.Footprint;
import skytile.exposure.HistoryDigest;
import skytile.exposure.Ids;
import skytile.exposure.Premises;
import skytile.save.access.ClusterStatus;
import skytile.save.access.LedgerClient;
import skytile.save.ledger.Loss;
import skytile.save.ledger.Watermarks;

class StreamRangeTest {
  private static final ExposureRecord REPLACEMENT =
      new ExposureRecord(1, 61_000, Band.R, 1, new ContentHash(1, 1), new Footprint(0, 0, 0), 2)
          .under(3, new Premises(HistoryDigest.origin(2), List.of(), 1, 0));

  private int reads;

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void aReaderOfALostExposureIsRefusedWheneverItsReplacementIsSaved(int readsBefore) {
    LedgerClient ledger =
        (LedgerClient)
            Proxy.newProxyInstance(
                LedgerClient.class.getClassLoader(),
                new Class<?>[] {LedgerClient.class},
                (_, method, _) -> completedFuture(read(method.getName(), reads++ >= readsBefore)));

    var range = StreamRange.resolve(Selection.Bounds.after(Ids.alertId(1, 0)), ledger);

    assertThat(catchThrowable(range::join))
        .cause()
        .isInstanceOfAny(ResumeDigest.OtherHistory.class, StreamRange.NoSuchAlert.class);
  }

  private static Object read(String what, boolean isReplaced) {
    long last = isReplaced ? 1 : 0;
    return switch (what) {
      case "exposures" -> isReplaced ? List.of(REPLACEMENT) : List.of();
      case "losses" -> List.of(new Loss(61_001, 0));
      case "ownStatus" ->
          new ClusterStatus(
              new Watermarks(last, last, last, 0), 0, List.of(), new ClusterStatus.Tiles(1, 0, 0));
      default -> throw new AssertionError(what);
    };
  }
}
