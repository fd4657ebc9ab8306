package skytile.publish.topic;

import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import skytile.publish.offsets.CountFiles;
import skytile.publish.pull.Subscriptions;

/** The topics of a node or a mirror. Any thread may use it. */
public final class ServedTopics implements AutoCloseable {
  private final SurveyHistory survey;
  private final Subscriptions subscriptions;
  private final CountFolders folders;
  private final List<ServedTopic> uncounted;
  private final CompletableFuture<Void> loaded = new CompletableFuture<>();
  private Map<UUID, CountedTopic> counted = Map.of();
  private volatile Map<String, ServedTopic> byName = Map.of();
  private volatile Consumer<TopicDefinition> onRead = _ -> {};

  /**
   * Starts with none.
   *
   * @param uncounted those that hold no alerts, and are served with any others
   */
  public ServedTopics(
      SurveyHistory survey,
      Subscriptions subscriptions,
      CountFolders folders,
      List<ServedTopic> uncounted) {
    this.survey = survey;
    this.subscriptions = subscriptions;
    this.folders = folders;
    this.uncounted = uncounted;
  }

  /** Serves just these from now on. It blocks until the others have stopped. */
  public synchronized void serve(List<TopicDefinition> definitions) {
    Map<UUID, CountedTopic> gone = new HashMap<>(counted);
    counted = new HashMap<>();
    for (TopicDefinition wanted : definitions) {
      CountedTopic kept = gone.remove(wanted.id());
      if (kept != null && !kept.definition().origin().equals(wanted.origin())) {
        // The next takes over its folder.
        kept.close();
        kept = null;
      }
      counted.put(wanted.id(), kept == null ? start(wanted) : kept);
    }
    Map<String, ServedTopic> next = new TreeMap<>();
    counted.values().forEach(it -> next.put(it.name(), it));
    uncounted.forEach(it -> next.put(it.name(), it));
    byName = next;
    loaded.complete(null);
    gone.values().forEach(CountedTopic::close);
  }

  private CountedTopic start(TopicDefinition topic) {
    var progress = new CountingProgress(topic.name(), isLoaded(), System::nanoTime);
    return new CountedTopic(
        topic,
        survey,
        subscriptions,
        folders,
        CountedTopic.REST,
        progress,
        () -> onRead.accept(topic));
  }

  /** The listener is told before a connection first reads a partition, and may block. */
  public void onRead(Consumer<TopicDefinition> listener) {
    onRead = listener;
  }

  /** Whether it has been told its topics. Until then, none may be called unknown. */
  public boolean isLoaded() {
    return loaded.isDone();
  }

  /** The same, but it blocks for a while if not. */
  public boolean awaitLoaded(Duration patience) {
    if (!isLoaded()) {
      FutureWaits.forAny(List.of(loaded), patience.toNanos());
    }
    return isLoaded();
  }

  public Optional<ServedTopic> find(String name) {
    return Optional.ofNullable(byName.get(name));
  }

  public Optional<ServedTopic> find(UUID id) {
    return all().stream().filter(it -> it.id().equals(id)).findAny();
  }

  /** In the order of their names. */
  public Collection<ServedTopic> all() {
    return byName.values();
  }

  /** Some pages of a topic's counts from this number on, for a peer or a backup. It blocks. */
  public List<byte[]> pagesOf(UUID id, int firstPage) {
    return find(id).orElse(null) instanceof CountedTopic topic
        ? topic.pages(firstPage)
        : new CountFiles(folders.of(id), CountFiles.PAGE_CELLS)
            .copies(firstPage, Integer.MAX_VALUE);
  }

  /** The worst that any topic has. It does not block. */
  public Optional<CountingProgress.Trouble> trouble() {
    return all().stream()
        .flatMap(it -> it instanceof CountedTopic topic ? topic.trouble().stream() : Stream.empty())
        .max(Comparator.comparing(CountingProgress.Trouble::isStuck));
  }

  /** As in {@link SurveyHistory#lastDecided}. */
  public CompletableFuture<Long> lastDecided() {
    return survey.lastDecided();
  }

  /** As in {@link SurveyHistory#lastGivenOut}. */
  public CompletableFuture<Long> lastGivenOut() {
    return survey.lastGivenOut();
  }

  @Override
  public void close() {
    serve(List.of());
  }
}
