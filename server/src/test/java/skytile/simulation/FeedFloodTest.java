package skytile.simulation;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import skytile.alert.Recipe;
import skytile.exposure.Band;
import skytile.exposure.DecidedExposure;
import skytile.exposure.Exposure;
import skytile.exposure.ExposureRecord;
import skytile.exposure.HistoryDigest;
import skytile.publish.feed.ExposureFiles;
import skytile.publish.feed.Feed;
import skytile.publish.feed.FeedNews;
import skytile.publish.feed.SliceRange;
import skytile.save.access.DecidedExposures;
import skytile.save.access.LedgerClient;
import skytile.save.ledger.Lineage;
import skytile.world.World;

/** What requests for the feed of a long survey leave behind, where no read ever ends. */
class FeedFloodTest {
  private static final long LAST = 100_000;
  private static final int FLOOD = 3000;

  private final Site site = Site.where(each -> each.machines.size() == 1);
  private final World world = site.machines.getFirst().life.world();
  private final List<Object> waitsReadFrom = new ArrayList<>();
  private final DecidedExposures decided =
      new DecidedExposures(
          world.loop(),
          after ->
              after < LAST
                  ? completedFuture(List.of(entry(after + 1)))
                  : new CompletableFuture<>());
  private final Feed feed =
      new Feed(
          world,
          stub(
              LedgerClient.class,
              (_, method, arguments) ->
                  switch (method.getName()) {
                    case "decided" -> decided;
                    case "map" -> Optional.of(site.first);
                    case "lastWord" -> Optional.empty();
                    case "surveyHas" -> true;
                    case "nextRecipe" -> Recipe.NEWEST;
                    case "heardOutlook" -> Optional.empty();
                    case "outlook" -> new CompletableFuture<>();
                    case "exposures" -> {
                      waitsReadFrom.add(arguments[0]);
                      yield new CompletableFuture<>();
                    }
                    default -> throw new AssertionError(method);
                  }),
          stub(ExposureFiles.class, (_, _, _) -> new CompletableFuture<>()),
          CompletableFuture::new);

  FeedFloodTest() {
    decided.begin(Lineage.of(entry(LAST)));
  }

  @AfterEach
  void close() {
    site.close();
  }

  @Test
  void fewOlderWaitsAreReadAndTheNewestStillAre() {
    List<CompletableFuture<FeedNews>> answers =
        LongStream.concat(LongStream.range(0, FLOOD), LongStream.of(LAST - 1))
            .mapToObj(after -> feed.news(new FeedNews.Poll(0, 0, after, true), 1))
            .toList();
    site.timeline.rest(Duration.ofSeconds(1));

    assertThat(answers).allMatch(answer -> answer.resultNow().last() == LAST);
    assertThat(waitsReadFrom).hasSizeLessThan(100).contains(LAST);
  }

  @Test
  void olderFilesPastABoundAreRefusedAndTheNewestIsNot() {
    List<CompletableFuture<Feed.Answer>> answers =
        LongStream.concat(LongStream.range(0, FLOOD), LongStream.of(LAST - 1))
            .mapToObj(after -> new SliceRange(after, SliceRange.Kind.ROWS, 0, 1, ""))
            .map(range -> feed.file(range, 1, false, () -> true))
            .toList();
    site.timeline.rest(Duration.ofSeconds(1));

    assertThat(answers.stream().filter(answer -> !answer.isDone()).count()).isEqualTo(1024 + 1);
    assertThat(answers.getLast()).isNotDone();
  }

  private static DecidedExposure entry(long id) {
    return new DecidedExposure(
        ExposureRecord.of(Exposure.blank(id, 61_000, Band.R, 0), Recipe.NEWEST),
        new HistoryDigest(0, id));
  }

  private static <T> T stub(Class<T> type, InvocationHandler answers) {
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, answers));
  }
}
