package skytile.publish.topic;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import skytile.publish.pull.Subscriptions;
import skytile.world.Disk;

/** The topics of a node or a mirror. Any thread may use it. */
public final class ServedTopics implements AutoCloseable {
  private final SurveyHistory survey;
  private final Subscriptions subscriptions;
  private final Function<UUID, Disk> folders;
  private volatile Map<String, CountedTopic> byName = Map.of();

  /**
   * Starts with none.
   *
   * @param folders gives the one for the counts of the topic with an id
   */
  public ServedTopics(
      SurveyHistory survey, Subscriptions subscriptions, Function<UUID, Disk> folders) {
    this.survey = survey;
    this.subscriptions = subscriptions;
    this.folders = folders;
  }

  /** Serves just these from now on. It blocks until the others have stopped. */
  public synchronized void serve(List<TopicDefinition> definitions) {
    Map<String, CountedTopic> next = new TreeMap<>();
    for (TopicDefinition wanted : definitions) {
      next.put(
          wanted.name(),
          find(wanted.name())
              .filter(it -> it.id().equals(wanted.id()))
              .orElseGet(
                  () ->
                      new CountedTopic(wanted, survey, subscriptions, folders.apply(wanted.id()))));
    }
    List<CountedTopic> gone = all().stream().filter(it -> !next.containsValue(it)).toList();
    byName = next;
    gone.forEach(CountedTopic::close);
  }

  public Optional<CountedTopic> find(String name) {
    return Optional.ofNullable(byName.get(name));
  }

  public Optional<CountedTopic> find(UUID id) {
    return all().stream().filter(it -> it.id().equals(id)).findAny();
  }

  /** In the order of their names. */
  public Collection<CountedTopic> all() {
    return byName.values();
  }

  /** As in {@link SurveyHistory#lastDecided}. */
  public CompletableFuture<Long> lastDecided() {
    return survey.lastDecided();
  }

  @Override
  public void close() {
    serve(List.of());
  }
}
