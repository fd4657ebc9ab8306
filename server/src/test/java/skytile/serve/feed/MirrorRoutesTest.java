package skytile.serve.feed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.lang.reflect.Proxy;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import skytile.exposure.Band;
import skytile.exposure.Exposure;
import skytile.exposure.ExposureRecord;
import skytile.save.access.LedgerClient;
import skytile.save.ledger.Outlook;
import skytile.serve.http.Query;
import skytile.serve.http.Response;
import skytile.serve.http.Route;
import skytile.world.Futures;

class MirrorRoutesTest {
  private long held = 1;

  @Test
  void anAnswerIsStaleThoughTheMirrorCatchesUpWhileItIsMade() {
    LedgerClient ledger =
        (LedgerClient)
            Proxy.newProxyInstance(
                LedgerClient.class.getClassLoader(),
                new Class<?>[] {LedgerClient.class},
                (_, method, arguments) ->
                    switch (method.getName()) {
                      case "isStale" -> (long) arguments[0] < held;
                      case "mayTrail" -> true;
                      case "heardOutlook" -> Optional.empty();
                      case "outlook" -> CompletableFuture.completedFuture(Outlook.EARLIER);
                      default -> CompletableFuture.completedFuture(held);
                    });
    Route catchingUp =
        Route.get(
            "/v1/objects",
            _ -> {
              held = 2;
              return Response.of("text/plain", new byte[0]);
            });
    Route route = MirrorRoutes.asOfMirror(ledger, List.of(catchingUp)).getFirst();

    assertThat(headersOf(route))
        .containsEntry("Skytile-As-Of", "1")
        .containsEntry("Skytile-Stale", "true");
    assertThat(headersOf(route))
        .containsEntry("Skytile-As-Of", "2")
        .doesNotContainKey("Skytile-Stale");
  }

  @Test
  void onlyAStaleAnswerEndsAtATimeWithoutAskingTheCluster() {
    var later = List.of(ExposureRecord.of(Exposure.blank(1, 61_100, Band.R, 0), 3));
    LedgerClient cutOff =
        (LedgerClient)
            Proxy.newProxyInstance(
                LedgerClient.class.getClassLoader(),
                new Class<?>[] {LedgerClient.class},
                (_, method, arguments) ->
                    switch (method.getName()) {
                      case "isStale" -> (long) arguments[0] < held;
                      case "exposures" -> CompletableFuture.completedFuture(later);
                      default -> Futures.unavailable("the cluster does not answer");
                    });
    Query query = new Query(Map.of("untilMjd", List.of("61050")), List.of("untilMjd"));

    assertThatThrownBy(() -> MirrorRoutes.vouchForTime(cutOff, query, 1))
        .hasMessageContaining("does not answer");
    held = 2;
    assertThatCode(() -> MirrorRoutes.vouchForTime(cutOff, query, 1)).doesNotThrowAnyException();
  }

  private static Map<String, String> headersOf(Route route) {
    return ((Response.Whole) route.handler().handle(null)).headers();
  }
}
