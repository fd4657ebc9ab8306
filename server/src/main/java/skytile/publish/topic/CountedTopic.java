package skytile.publish.topic;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skytile.limit.Holder;
import skytile.publish.offsets.Ancestry;
import skytile.publish.offsets.CountFiles;
import skytile.publish.offsets.ExposureCount;
import skytile.publish.offsets.PageFolder;
import skytile.publish.offsets.PartitionOffsets;
import skytile.publish.offsets.TopicOffsets;
import skytile.publish.pull.PartCounts;
import skytile.publish.pull.Pull;
import skytile.publish.pull.Subscriptions;
import skytile.world.Futures;
import skytile.world.Unavailable;

/**
 * A topic of alerts. Its own virtual thread counts each exposure, whether or not anybody reads.
 *
 * <p>A filter is counted as its exposures come, since it then shares the streams' sift. A topic
 * without one costs a listing of every row, which not all nodes should pay. So while nobody reads
 * it here, its counter rests. Now and then one node counts what has come, and the others copy that.
 */
final class CountedTopic implements ServedTopic, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(CountedTopic.class);

  /** How soon it tries again after a failure. */
  private static final Duration RECHECK = Duration.ofMillis(500);

  /** A counter rests for about this long, once nobody has read for as long. */
  static final Duration REST = Duration.ofMinutes(5);

  private static final int PEERS_ASKED = 2;

  private final TopicDefinition definition;
  private final UUID id;
  private final SurveyHistory survey;
  private final Subscriptions subscriptions;
  private final CountFolders folders;
  private final Duration meanRest;
  private final CountingProgress progress;
  private final PageFolder pages;
  private final Runnable onRead;
  private final CompletableFuture<Void> closed = new CompletableFuture<>();
  private final Thread counter;
  private volatile Optional<TopicOffsets> offsets = Optional.empty();
  private volatile CompletableFuture<Void> changed = new CompletableFuture<>();
  private volatile CompletableFuture<Void> asked = new CompletableFuture<>();

  /** A reader has found that the offsets must be opened again. */
  private volatile CompletableFuture<Void> outdated = new CompletableFuture<>();

  private volatile long askedNanos = System.nanoTime() - REST.toNanos();

  CountedTopic(
      TopicDefinition definition,
      SurveyHistory survey,
      Subscriptions subscriptions,
      CountFolders folders,
      Duration meanRest,
      CountingProgress progress,
      Runnable onRead) {
    this.progress = progress;
    this.onRead = onRead;
    this.meanRest = meanRest;
    this.definition = definition;
    id = definition.id();
    this.survey = survey;
    this.subscriptions = subscriptions;
    this.folders = folders;
    pages = folders.of(id);
    counter = Thread.ofVirtual().name("count-" + definition.name()).start(this::keepCounting);
  }

  TopicDefinition definition() {
    return definition;
  }

  @Override
  public String name() {
    return definition.name();
  }

  @Override
  public UUID id() {
    return id;
  }

  @Override
  public int partitions() {
    return definition.partitions();
  }

  @Override
  public CompletableFuture<?> changed() {
    return changed;
  }

  @Override
  public PartitionOffsets offsetsThrough(long exposureId, long deadlineNanos) {
    if (!isWanted()) {
      progress.woke();
    }
    askedNanos = System.nanoTime();
    asked.complete(null);
    while (true) {
      CompletableFuture<?> next = changed;
      Optional<TopicOffsets> known = offsets;
      if (known.filter(it -> !isCurrent(it) || it.hasLostPage()).isPresent()) {
        outdated.complete(null);
      }
      Optional<TopicOffsets> enough =
          known.filter(it -> isCurrent(it) && it.countedThrough() >= exposureId);
      long leftNanos = deadlineNanos - System.nanoTime();
      if (enough.isPresent() || leftNanos <= 0) {
        return enough.orElseThrow(() -> new Unavailable("this node is still counting " + name()));
      }
      FutureWaits.forAny(List.of(next), leftNanos);
    }
  }

  @Override
  public boolean isBehind(PartitionOffsets known) {
    return known.countedThrough() < survey.lastHeard();
  }

  @Override
  public RecordReader reader(int partition, Holder client) {
    onRead.run();
    return new PartitionReader(this, partition, subscriptions, client);
  }

  /** Blocks until the counter has stopped. */
  @Override
  public void close() {
    closed.complete(null);
    try {
      counter.join();
      pages.close();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  Optional<CountingProgress.Trouble> trouble() {
    return progress.trouble(survey.lastHeard()).filter(_ -> isWanted());
  }

  /** It leaves a counter at rest. */
  List<byte[]> pages(int firstPage) {
    return offsets
        .map(it -> it.copies(firstPage))
        .orElseGet(
            () ->
                new CountFiles(pages, CountFiles.PAGE_CELLS).copies(firstPage, Integer.MAX_VALUE));
  }

  /** Asked after a pull has given something, it shows that this was of the offsets' history. */
  boolean isCurrent(PartitionOffsets known) {
    return survey.isOn(known.timeline());
  }

  private boolean isWanted() {
    return definition.filter().isPresent() || System.nanoTime() - askedNanos < REST.toNanos();
  }

  private void keepCounting() {
    String lastFailure = "";
    for (rest(); !closed.isDone(); rest()) {
      try {
        countOneTimeline();
      } catch (RuntimeException e) {
        Throwable why = Futures.cause(e);
        if (!(why instanceof Unavailable)) {
          progress.failed();
          if (!why.toString().equals(lastFailure)) {
            LOG.warn("topic {} cannot be counted on this node for now", name(), why);
          }
        }
        lastFailure = why.toString();
        show(Optional.empty());
        FutureWaits.forAny(List.of(closed), RECHECK.toNanos());
      }
      show(Optional.empty());
    }
  }

  /** Its length is random, so that nodes wake one at a time. */
  private void rest() {
    asked = new CompletableFuture<>();
    if (!isWanted()) {
      long nanos = (long) (meanRest.toNanos() * ThreadLocalRandom.current().nextDouble(0.5, 1.5));
      FutureWaits.forAny(List.of(closed, asked), nanos);
    }
  }

  private void countOneTimeline() {
    outdated = new CompletableFuture<>();
    CompletableFuture<Ancestry> read = survey.ancestry();
    FutureWaits.forAny(List.of(read, closed), Long.MAX_VALUE);
    if (closed.isDone()) {
      return;
    }
    Ancestry ancestry = read.join();
    if (!survey.isOn(ancestry.current())) {
      throw new Unavailable("this node has yet to hear of the last fork");
    }
    long dueThrough = survey.lastHeard();
    CountFiles files = new CountFiles(pages, CountFiles.PAGE_CELLS);
    TopicOffsets known = TopicOffsets.open(files, partitions(), definition.origin(), ancestry);
    CountSaves saves = new CountSaves(known.countedThrough(), System::nanoTime);
    known = withPeersPages(known, ancestry, dueThrough);
    if (!isWanted() && !folders.countsForAll(id)) {
      saveIfPast(saves, known);
      return;
    }
    long from = known.countedThrough() + 1;
    try (Pull<PartCounts> pull =
        subscriptions.counts(definition.filter(), partitions(), from, Holder.NODE).join()) {
      progress.reached(known.countedThrough(), survey.lastHeard());
      show(Optional.of(known));
      while (!closed.isDone()
          && !outdated.isDone()
          && isCurrent(known)
          && (isWanted() || known.countedThrough() < dueThrough)) {
        known = countMore(known, pull);
        progress.reached(known.countedThrough(), survey.lastHeard());
        if (saves.isDue(known.countedThrough())) {
          known.save();
          saves = new CountSaves(known.countedThrough(), System::nanoTime);
        }
      }
    } finally {
      saveIfPast(saves, known);
    }
  }

  private static void saveIfPast(CountSaves saves, TopicOffsets known) {
    if (saves.lacks(known.countedThrough())) {
      known.save();
    }
  }

  private TopicOffsets withPeersPages(TopicOffsets own, Ancestry ancestry, long dueThrough) {
    TopicOffsets known = own;
    for (int tried = 0; tried < PEERS_ASKED && known.countedThrough() < dueThrough; tried++) {
      int attempt = tried;
      known = known.withCopies(page -> folders.ofPeer(attempt, id, page), ancestry);
    }
    return known;
  }

  private TopicOffsets countMore(TopicOffsets known, Pull<PartCounts> pull) {
    CompletableFuture<?> ready = pull.ready();
    FutureWaits.forAny(List.of(ready, closed, outdated), CountingProgress.LOOK_EVERY.toNanos());
    if (!ready.isDone()) {
      return known;
    }
    ready.join();
    Pull.Batch<PartCounts> batch = pull.take();
    if (!isCurrent(known)) {
      return known;
    }
    List<ExposureCount> counts = batch.items().stream().map(CountedTopic::countOf).toList();
    TopicOffsets more = known.plus(counts, batch.completeThrough());
    show(Optional.of(more));
    return more;
  }

  private static ExposureCount countOf(PartCounts counts) {
    long millis = ExposureCount.millisOf(counts.exposure().exposure().mjd());
    return new ExposureCount(counts.exposure().id(), millis, counts.byPart());
  }

  private void show(Optional<TopicOffsets> now) {
    CompletableFuture<Void> awaited = changed;
    offsets = now;
    changed = new CompletableFuture<>();
    awaited.complete(null);
  }
}
