package skytile.simulation;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skytile.cluster.Charter;
import skytile.exposure.Band;
import skytile.exposure.DecidedExposure;
import skytile.exposure.Exposure;
import skytile.exposure.ExposureRecord;
import skytile.exposure.HistoryDigest;
import skytile.mirror.feed.FeedListener;
import skytile.mirror.feed.FeedReader;
import skytile.mirror.feed.FeedSources;
import skytile.publish.feed.FeedNews;
import skytile.publish.feed.SliceRange;
import skytile.save.access.DecidedExposures;
import skytile.save.access.QuorumContact;
import skytile.save.ledger.Lineage;
import skytile.sky.Pointing;

/** A new mirror's reader against an upstream that has a long register, and none of its files. */
class FirstListingPaceTest implements FeedSources, FeedSources.Connection, FeedListener {
  private static final int PAGES = 60;
  private static final long LAST = (long) PAGES * DecidedExposures.PAGE;

  private final Timeline timeline = new Timeline(1);
  private final Life life = new Life(timeline);
  private long held;
  private long told;
  private int pageMillis;

  @ParameterizedTest
  @ValueSource(ints = {20, 100, 400})
  void onlyStoringThePagesSetsItsPaceAndItHoldsFewOfThem(int millis) {
    pageMillis = millis;
    new FeedReader(life.world(), this, 2, this).start();

    assertThat(
            timeline.runUntil(() -> held == LAST, Duration.ofMillis(1000L + PAGES * (long) millis)))
        .isTrue();
  }

  private <T> CompletableFuture<T> after(long millis, T value) {
    CompletableFuture<T> later = new CompletableFuture<>();
    life.schedule(Duration.ofMillis(millis), () -> later.complete(value));
    return later;
  }

  @Override
  public CompletableFuture<FeedNews> news(FeedNews.Poll poll) {
    List<DecidedExposure> next =
        LongStream.rangeClosed(poll.after() + 1, poll.atOnce() ? 0 : LAST)
            .limit(DecidedExposures.PAGE)
            .mapToObj(id -> ExposureRecord.of(Exposure.blank(id, 61_000, Band.R, 0), 1))
            .map(it -> new DecidedExposure(it, HistoryDigest.origin(2)))
            .toList();
    told = next.isEmpty() ? told : next.getLast().id();
    long heldMillis = next.isEmpty() && !poll.atOnce() ? 1000 : 0;
    return after(
        heldMillis + 5,
        new FeedNews(
            new Charter(10, 2, 1, 1),
            List.of(),
            Optional.of(new QuorumContact(Lineage.unstamped(LAST), 1)),
            heldMillis,
            LAST,
            next,
            new FeedNews.Waits(List.of(), 0),
            List.of(),
            2,
            1,
            Optional.empty(),
            Optional.empty()));
  }

  @Override
  public CompletableFuture<Ending> slices(SliceRange range, Receiver receiver) {
    return after(5, new Ending.Gone(LAST));
  }

  @Override
  public CompletableFuture<Void> listed(List<DecidedExposure> exposures) {
    assertThat(exposures.getFirst().id()).isEqualTo(held + 1);
    assertThat(told - held).isLessThanOrEqualTo(5L * DecidedExposures.PAGE);
    return after((long) pageMillis * exposures.size() / DecidedExposures.PAGE, exposures.getLast())
        .thenAccept(last -> held = last.id());
  }

  @Override
  public long last() {
    return held;
  }

  @Override
  public long waitsThrough() {
    return held;
  }

  @Override
  public CompletableFuture<Void> meet(Charter charter) {
    return completedFuture(null);
  }

  @Override
  public CompletableFuture<Void> rows(ExposureRecord exposure, byte[] file) {
    throw new AssertionError("no file is sent");
  }

  @Override
  public CompletableFuture<Void> decided(DecidedExposure exposure, byte[] file) {
    throw new AssertionError("no file is sent");
  }

  @Override
  public List<String> urls() {
    return List.of("upstream");
  }

  @Override
  public Connection connect(String url) {
    return this;
  }

  @Override
  public void close() {}

  @Override
  public void learn(String url, List<String> addresses) {}

  @Override
  public void prefer(List<String> best, List<String> others) {}

  @Override
  public void hear(QuorumContact word) {}

  @Override
  public void expect(FeedNews news, long sentNanos) {}

  @Override
  public void trouble(String why) {}

  @Override
  public void pointed(Pointing pointing) {}

  @Override
  public void waits(List<FeedNews.Wait> waits) {}
}
