package skytile.serve.kafka;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import skytile.alert.AlertSchema;
import skytile.exposure.Band;
import skytile.exposure.DecidedExposure;
import skytile.exposure.Exposure;
import skytile.exposure.ExposureRecord;
import skytile.exposure.HistoryDigest;
import skytile.exposure.Ids;
import skytile.filter.Filter;
import skytile.limit.Holder;
import skytile.owner.StreamPart;
import skytile.publish.offsets.Ancestry;
import skytile.publish.pull.PartCounts;
import skytile.publish.pull.Pull;
import skytile.publish.pull.PulledAlert;
import skytile.publish.pull.Subscriptions;
import skytile.publish.pull.WantedAlerts;
import skytile.publish.topic.SurveyHistory;
import skytile.world.Unavailable;

/** A survey in memory that a test can fork. Its alerts are random bytes, and no filter applies. */
public final class MadeUpSurvey implements SurveyHistory, Subscriptions {
  static final AlertSchema SCHEMA = AlertSchema.all(List.of()).getLast();
  private static final long FIRST_MILLIS = 1_800_000_000_000L;

  private final SplittableRandom random = new SplittableRandom(1);
  private final List<Ancestry.Start> timelines =
      new ArrayList<>(List.of(new Ancestry.Start(0xa, 0, 0, false)));

  /** Exposure N is at index N - 1. */
  private final List<List<PulledAlert.InMemory>> exposures = new ArrayList<>();

  private CompletableFuture<Void> news = new CompletableFuture<>();
  private int openPulls;
  private int alertPulls;
  private long servedByOthers;
  private int failingReads;
  private boolean isDrawn;

  static long millisOf(long exposureId) {
    return (61_000 + exposureId - 40_587) * 86_400_000;
  }

  public void expose(int alerts, int bytesEach) {
    CompletableFuture<Void> awaited;
    synchronized (this) {
      List<PulledAlert.InMemory> made = new ArrayList<>();
      for (int key = 0; key < alerts; key++) {
        byte[] bytes = new byte[bytesEach];
        random.nextBytes(bytes);
        long alertId = Ids.alertId(exposures.size() + 1L, key);
        made.add(new PulledAlert.InMemory(random.nextLong(), alertId, SCHEMA, bytes));
      }
      exposures.add(made);
      awaited = news;
      news = new CompletableFuture<>();
    }
    awaited.complete(null);
  }

  /** Later forks are of release 5.1, so that no commit looks rounded. */
  synchronized void drawOffsets() {
    isDrawn = true;
  }

  /** Returns the new timeline's id. */
  synchronized long forkAfter(int exposureId) {
    long id = timelines.getLast().id() + 1;
    timelines.add(new Ancestry.Start(id, exposureId, FIRST_MILLIS + id * 60_000, isDrawn));
    exposures.subList(exposureId, exposures.size()).clear();
    return id;
  }

  /** The records' values of a part, from an exposure on. */
  synchronized List<ByteBuffer> values(int part, int parts, int fromExposure) {
    return exposures.stream()
        .skip(fromExposure - 1L)
        .flatMap(List::stream)
        .filter(it -> new StreamPart(part, parts).holds(it.objectId()))
        .map(
            it ->
                ByteBuffer.allocate(5 + it.bytes().length)
                    .put((byte) 0)
                    .putInt(SCHEMA.id())
                    .put(it.bytes())
                    .flip())
        .toList();
  }

  /** Says that these nodes are behind. */
  synchronized void othersHaveServed(long exposureId) {
    servedByOthers = exposureId;
  }

  /** So many quorum reads of the last exposure find no leader. */
  synchronized void failNextReads(int reads) {
    failingReads = reads;
  }

  synchronized int openPulls() {
    return openPulls;
  }

  /** How many streams of alerts were ever opened. */
  synchronized int alertPulls() {
    return alertPulls;
  }

  @Override
  public synchronized CompletableFuture<Ancestry> ancestry() {
    return CompletableFuture.completedFuture(new Ancestry(List.copyOf(timelines)));
  }

  @Override
  public synchronized boolean isOn(long timeline) {
    return timelines.getLast().id() == timeline;
  }

  @Override
  public synchronized long lastHeard() {
    return exposures.size();
  }

  @Override
  public synchronized CompletableFuture<Long> lastDecided() {
    if (failingReads > 0) {
      failingReads--;
      return CompletableFuture.failedFuture(new Unavailable("no node leads"));
    }
    return CompletableFuture.completedFuture((long) exposures.size());
  }

  @Override
  public synchronized CompletableFuture<Long> lastGivenOut() {
    return CompletableFuture.completedFuture(Math.max(servedByOthers, exposures.size()));
  }

  @Override
  public synchronized CompletableFuture<Pull<PulledAlert>> alerts(
      WantedAlerts wanted, long exposureId, int skipped, Holder client) {
    alertPulls++;
    return pull(
        exposureId,
        id ->
            exposures.get(id - 1).stream()
                .filter(it -> wanted.part().holds(it.objectId()))
                .skip(id == exposureId ? skipped : 0)
                .map(PulledAlert.class::cast)
                .toList());
  }

  @Override
  public CompletableFuture<Pull<PartCounts>> counts(
      Optional<Filter> filter, int parts, long exposureId, Holder client) {
    return pull(
        exposureId,
        id -> {
          List<PulledAlert.InMemory> alerts = exposures.get(id - 1);
          List<Integer> counts =
              IntStream.range(0, parts)
                  .mapToObj(part -> new StreamPart(part, parts))
                  .map(
                      part -> (int) alerts.stream().filter(it -> part.holds(it.objectId())).count())
                  .toList();
          var record = ExposureRecord.of(Exposure.blank(id, 61_000.0 + id, Band.R, 0), 1);
          var decided = new DecidedExposure(record, HistoryDigest.origin(1));
          return alerts.isEmpty() ? List.of() : List.of(new PartCounts(decided, counts));
        });
  }

  /** Like a real one, it reads on across a fork. */
  private synchronized <T> CompletableFuture<Pull<T>> pull(
      long from, Function<Integer, List<T>> itemsOf) {
    openPulls++;
    return CompletableFuture.completedFuture(
        new Pull<>() {
          int through = (int) from - 1;

          @Override
          public CompletableFuture<?> ready() {
            synchronized (MadeUpSurvey.this) {
              return through < exposures.size() ? CompletableFuture.completedFuture(null) : news;
            }
          }

          @Override
          public Batch<T> take() {
            synchronized (MadeUpSurvey.this) {
              List<T> items = new ArrayList<>();
              while (items.size() < 5 && through < exposures.size()) {
                items.addAll(itemsOf.apply(++through));
              }
              return new Batch<>(items, through);
            }
          }

          @Override
          public void close() {
            synchronized (MadeUpSurvey.this) {
              openPulls--;
            }
          }
        });
  }
}
