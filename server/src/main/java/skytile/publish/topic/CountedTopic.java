package skytile.publish.topic;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skytile.limit.Holder;
import skytile.publish.offsets.Ancestry;
import skytile.publish.offsets.CountFiles;
import skytile.publish.offsets.ExposureCount;
import skytile.publish.offsets.TopicOffsets;
import skytile.publish.pull.PartCounts;
import skytile.publish.pull.Pull;
import skytile.publish.pull.Subscriptions;
import skytile.world.Disk;
import skytile.world.Futures;
import skytile.world.Unavailable;

/**
 * A topic on this node. Its own virtual thread counts each exposure, whether or not anybody reads,
 * and any thread may ask for the offsets so far.
 */
public final class CountedTopic implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(CountedTopic.class);

  /** How soon it tries again after a failure, and notices a fork that no exposure follows. */
  private static final Duration RECHECK = Duration.ofMillis(500);

  /** After a crash, the exposures of this much time are counted again. */
  private static final Duration SAVE_EVERY = Duration.ofMinutes(5);

  private static final double MJD_OF_1970 = 40_587;

  private final TopicDefinition definition;
  private final UUID id;
  private final SurveyHistory survey;
  private final Subscriptions subscriptions;
  private final Disk disk;
  private final CompletableFuture<Void> closed = new CompletableFuture<>();
  private final Thread counter;
  private volatile Optional<TopicOffsets> offsets = Optional.empty();
  private volatile CompletableFuture<Void> changed = new CompletableFuture<>();

  CountedTopic(
      TopicDefinition definition, SurveyHistory survey, Subscriptions subscriptions, Disk disk) {
    this.definition = definition;
    id = definition.id();
    this.survey = survey;
    this.subscriptions = subscriptions;
    this.disk = disk;
    counter = Thread.ofVirtual().name("count-" + definition.name()).start(this::keepCounting);
  }

  public TopicDefinition definition() {
    return definition;
  }

  public UUID id() {
    return id;
  }

  /** Throws {@link Unavailable} while this node cannot count, so that readers look elsewhere. */
  public TopicOffsets offsets() {
    return offsets
        .filter(this::isCurrent)
        .orElseThrow(() -> new Unavailable("this node cannot count " + definition.name() + " now"));
  }

  /** Ends at the next change of {@link #offsets}. Take it before those, and never cancel it. */
  public CompletableFuture<?> changed() {
    return changed;
  }

  /** Blocks until an exposure is counted, or throws {@link Unavailable} at the deadline. */
  public TopicOffsets offsetsThrough(long exposureId, long deadlineNanos) {
    while (true) {
      CompletableFuture<?> next = changed;
      Optional<TopicOffsets> enough =
          offsets.filter(it -> isCurrent(it) && it.countedThrough() >= exposureId);
      long leftNanos = deadlineNanos - System.nanoTime();
      if (enough.isPresent() || leftNanos <= 0) {
        return enough.orElseThrow(
            () -> new Unavailable("this node is still counting " + definition.name()));
      }
      FutureWaits.forAny(List.of(next), leftNanos);
    }
  }

  /** The client counts in the node's limits on streams. */
  public PartitionReader reader(int partition, Holder client) {
    return new PartitionReader(this, partition, subscriptions, client);
  }

  /** Blocks until the counts are stored. */
  @Override
  public void close() {
    closed.complete(null);
    try {
      counter.join();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  /** Asked after a pull has given something, it shows that this was of the offsets' history. */
  boolean isCurrent(TopicOffsets known) {
    return survey.isOn(known.timeline());
  }

  private void keepCounting() {
    String lastFailure = "";
    while (!closed.isDone()) {
      try {
        countOneTimeline();
      } catch (RuntimeException e) {
        Throwable why = Futures.cause(e);
        if (!(why instanceof Unavailable) && !why.toString().equals(lastFailure)) {
          LOG.warn("topic {} cannot be counted on this node for now", definition.name(), why);
        }
        lastFailure = why.toString();
      }
      show(Optional.empty());
      FutureWaits.forAny(List.of(closed), RECHECK.toNanos());
    }
  }

  private void countOneTimeline() {
    Ancestry ancestry = survey.ancestry().join();
    CountFiles files = new CountFiles(disk, CountFiles.PAGE_CELLS);
    int parts = definition.partitions();
    TopicOffsets known = TopicOffsets.open(files, parts, definition.origin(), ancestry);
    long savedThrough = known.countedThrough();
    long savedNanos = System.nanoTime();
    try (Pull<PartCounts> pull =
        subscriptions.counts(definition.filter(), parts, savedThrough + 1, Holder.NODE).join()) {
      show(Optional.of(known));
      while (!closed.isDone() && !files.hasLostPage() && isCurrent(known)) {
        known = countMore(known, pull);
        if (known.countedThrough() > savedThrough
            && System.nanoTime() - savedNanos > SAVE_EVERY.toNanos()) {
          known.save();
          savedThrough = known.countedThrough();
          savedNanos = System.nanoTime();
        }
      }
    } finally {
      if (known.countedThrough() > savedThrough) {
        known.save();
      }
    }
  }

  private TopicOffsets countMore(TopicOffsets known, Pull<PartCounts> pull) {
    CompletableFuture<?> ready = pull.ready();
    FutureWaits.forAny(List.of(ready, closed), RECHECK.toNanos());
    if (!ready.isDone()) {
      return known;
    }
    ready.join();
    Pull.Batch<PartCounts> batch = pull.take(Long.MAX_VALUE);
    if (!isCurrent(known)) {
      return known;
    }
    List<ExposureCount> counts = batch.items().stream().map(CountedTopic::countOf).toList();
    TopicOffsets more = known.plus(counts, batch.completeThrough());
    show(Optional.of(more));
    return more;
  }

  private static ExposureCount countOf(PartCounts counts) {
    double days = counts.exposure().exposure().mjd() - MJD_OF_1970;
    long millis = Math.round(days * Duration.ofDays(1).toMillis());
    return new ExposureCount(counts.exposure().id(), millis, counts.byPart());
  }

  private void show(Optional<TopicOffsets> now) {
    CompletableFuture<Void> awaited = changed;
    offsets = now;
    changed = new CompletableFuture<>();
    awaited.complete(null);
  }
}
