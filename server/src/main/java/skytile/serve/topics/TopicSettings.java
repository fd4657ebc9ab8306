package skytile.serve.topics;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import skytile.catalog.CatalogLabel;
import skytile.catalog.CatalogShelf;
import skytile.filter.Where;
import skytile.publish.topic.ValueFormat;
import skytile.save.ledger.Outlook;
import skytile.serve.api.StoredFilter;
import skytile.serve.api.Vocabulary;

/**
 * The topics that a node's settings or a mirror's options ask for. Each is made if it is missing.
 *
 * @param from where those begin
 * @param handover where they begin instead, in a survey that published to brokers before release 5.
 *     {@code alerts} is then made too, so that its offsets lie above all that the brokers gave out
 */
public record TopicSettings(
    List<ConfiguredTopic> filtered, int partitions, long from, Optional<Long> handover) {
  Map<String, DeclaredTopic.Content> contents() {
    Map<String, DeclaredTopic.Content> all = new TreeMap<>();
    filtered.forEach(
        it -> all.put(it.name(), contentOf(StoredFilter.of(Optional.of(it.condition())))));
    if (handover.isPresent() || from != 1 || partitions != DeclaredTopic.USUAL_PARTITIONS) {
      all.put(TopicList.ALERTS, contentOf(StoredFilter.NONE));
    }
    return all;
  }

  /** False while its filter names a catalogue that has yet to be added. */
  boolean canMake(DeclaredTopic.Content content, Outlook outlook) {
    Vocabulary known = Vocabulary.of(outlook, CatalogShelf.EMPTY);
    return catalogNames(content).allMatch(name -> known.catalogs().find(name).isPresent());
  }

  private static Stream<String> catalogNames(DeclaredTopic.Content content) {
    return content.filter().where().stream().flatMap(it -> Where.catalogNamesIn(it).stream());
  }

  /** No publisher can have got past the last exposure, so a later hand-over is a mistake. */
  DeclaredTopic make(String name, DeclaredTopic.Content content, Outlook outlook) {
    long first = handover.map(it -> Math.min(it, outlook.lastSaved() + 1)).orElse(from);
    List<CatalogLabel> read =
        Vocabulary.catalogsIn(outlook).stream()
            .filter(it -> catalogNames(content).anyMatch(it.name()::equalsIgnoreCase))
            .toList();
    return new DeclaredTopic(
        Optional.empty(),
        content,
        DeclaredTopic.originOf(name, first, outlook),
        0,
        DeclaredTopic.pinsOf(read));
  }

  private DeclaredTopic.Content contentOf(StoredFilter filter) {
    return new DeclaredTopic.Content(partitions, ValueFormat.AVRO, true, filter);
  }
}
