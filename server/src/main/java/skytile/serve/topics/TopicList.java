package skytile.serve.topics;

import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skytile.exposure.Column;
import skytile.publish.topic.LedgerHistory;
import skytile.publish.topic.ServedTopics;
import skytile.publish.topic.TopicDefinition;
import skytile.publish.topic.ValueFormat;
import skytile.save.ledger.Outlook;
import skytile.serve.api.Vocabulary;
import skytile.serve.http.HttpError;
import skytile.serve.http.Response;
import skytile.serve.http.Route;
import skytile.world.BadInput;

/** Keeps the topics that this node serves as they are declared, and lists them. */
final class TopicList {
  static final String PATH = "/v1/topics";
  static final String ALERTS = "alerts";
  static final List<String> BUILT_IN = List.of(ALERTS, NoticeTopic.NAME);

  private static final Logger LOG = LoggerFactory.getLogger(TopicList.class);

  /**
   * A topic as users see it.
   *
   * @param parts the names of those of the body that made it
   * @param catalogs the hashes of those that it pins, by their names
   */
  record View(
      String name,
      Optional<String> group,
      int partitions,
      String format,
      boolean history,
      long from,
      Optional<String> where,
      Set<String> parts,
      Map<String, String> catalogs) {
    static View of(String name, DeclaredTopic topic, Outlook outlook) {
      DeclaredTopic.Content content = topic.content();
      return new View(
          name,
          topic.group(),
          content.partitions(),
          content.format().name().toLowerCase(Locale.ROOT),
          content.history(),
          topic.origin().firstExposureIn(LedgerHistory.ancestryOf(outlook.timelines())),
          content.filter().where(),
          content.filter().parts().keySet(),
          topic.catalogs());
    }
  }

  /** A topic, with the columns whose types its filter was built on. */
  private record Built(TopicDefinition definition, List<Column> columns) {
    boolean fits(Vocabulary known) {
      return definition.filter().stream()
          .allMatch(
              filter ->
                  columns.stream().filter(filter::reads).allMatch(known.columns()::contains)
                      && known.catalogs().labels().containsAll(filter.catalogs()));
    }
  }

  private final HeardOutlook outlook;
  private final ServedTopics served;
  private Map<UUID, Built> built = new HashMap<>();
  private volatile Map<String, DeclaredTopic> declared = Map.of(ALERTS, DeclaredTopic.ALERTS);

  TopicList(HeardOutlook outlook, ServedTopics served) {
    this.outlook = outlook;
    this.served = served;
  }

  static HttpError noSuchTopic(String name) {
    return new HttpError(404, "there is no topic '%s'; %s lists them".formatted(name, PATH));
  }

  List<Route> routes() {
    return List.of(
        Route.get(PATH, _ -> Response.json(200, Map.of("topics", freshViews().toList()))),
        Route.get(
            PATH + "/{name}",
            call ->
                freshViews()
                    .filter(it -> it.name().equals(call.pathText()))
                    .findAny()
                    .map(it -> Response.json(200, it))
                    .orElseThrow(() -> noSuchTopic(call.pathText()))));
  }

  /** As last heard. */
  List<String> inAvro() {
    return declared.entrySet().stream()
        .filter(it -> it.getValue().content().format() == ValueFormat.AVRO)
        .map(Map.Entry::getKey)
        .toList();
  }

  /** Serves just these. One whose column or catalogue is not declared waits until it is. */
  void serve(Map<String, DeclaredTopic> all, Vocabulary known) {
    // A mirror's own topic outlives a fork or a removal. Its counter must stop before another
    // starts.
    if (built.values().removeIf(it -> !it.fits(known))) {
      serveBuilt();
    }
    Map<UUID, Built> next = new HashMap<>();
    all.forEach(
        (name, topic) -> {
          UUID id = TopicDefinition.idOf(name, topic.origin());
          try {
            next.put(
                id,
                Optional.ofNullable(built.get(id))
                    .filter(it -> it.definition.origin().equals(topic.origin()))
                    .orElseGet(() -> new Built(topic.definition(name, known), known.columns())));
          } catch (BadInput unreadable) {
            LOG.warn("topic {} is not served for now: {}", name, unreadable.getMessage());
          }
        });
    built = next;
    declared = all;
    serveBuilt();
  }

  private void serveBuilt() {
    served.serve(built.values().stream().map(Built::definition).toList());
  }

  private Stream<View> freshViews() {
    Outlook now = outlook.fresh();
    return declared.entrySet().stream().map(it -> View.of(it.getKey(), it.getValue(), now));
  }
}
