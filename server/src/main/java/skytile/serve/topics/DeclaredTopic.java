package skytile.serve.topics;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import skytile.catalog.CatalogLabel;
import skytile.publish.offsets.TopicOrigin;
import skytile.publish.topic.LedgerHistory;
import skytile.publish.topic.TopicDefinition;
import skytile.publish.topic.ValueFormat;
import skytile.save.ledger.Notices;
import skytile.save.ledger.Outlook;
import skytile.save.ledger.SurveyDeclarations;
import skytile.serve.api.DeclarationKind;
import skytile.serve.api.StoredFilter;
import skytile.serve.api.Vocabulary;
import skytile.world.BadInput;

/**
 * A topic, as the ledger keeps it under its name. It never changes, and all of it is public.
 *
 * @param group its owner, unless the operator made it
 * @param chars what it counts as in the {@link TopicRoom}
 * @param catalogs the hashes of those that its filter reads, by their names
 */
record DeclaredTopic(
    Optional<String> group,
    Content content,
    TopicOrigin origin,
    long chars,
    Map<String, String> catalogs) {
  static final DeclarationKind<DeclaredTopic> KIND =
      new DeclarationKind<>(Notices.TOPIC, DeclaredTopic.class);

  /** Kafka's own rule, less a leading underscore or dot, which marks its internal topics. */
  static final Pattern NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]{0,199}");

  static final int USUAL_PARTITIONS = 8;
  static final int MAX_PARTITIONS = 256;

  /** What a survey's topic {@code alerts} is, unless it has declared another. */
  static final DeclaredTopic ALERTS =
      new DeclaredTopic(
          Optional.empty(),
          new Content(USUAL_PARTITIONS, ValueFormat.AVRO, true, StoredFilter.NONE),
          TopicOrigin.FOUNDING,
          0,
          Map.of());

  DeclaredTopic {
    catalogs = new TreeMap<>(Objects.requireNonNullElse(catalogs, Map.of()));
  }

  static Map<String, String> pinsOf(List<CatalogLabel> read) {
    return read.stream().collect(Collectors.toMap(CatalogLabel::name, CatalogLabel::hash));
  }

  boolean pins(CatalogLabel catalog) {
    return catalog.hash().equals(catalogs.get(catalog.name()));
  }

  /** What its maker chose, apart from its start. */
  record Content(int partitions, ValueFormat format, boolean history, StoredFilter filter) {}

  /** For a topic that the survey makes now. */
  static TopicOrigin originOf(String name, long fromExposure, Outlook outlook) {
    return TopicOrigin.of(making(outlook), fromExposure, earlier(name, outlook), Optional.empty());
  }

  static TopicOrigin.Making making(Outlook outlook) {
    return new TopicOrigin.Making(
        LedgerHistory.ancestryOf(outlook.timelines()),
        outlook.lastSaved(),
        System.currentTimeMillis(),
        ThreadLocalRandom.current().nextLong());
  }

  /** Those of the topics that the survey has had under a name. */
  static List<TopicOrigin> earlier(String name, Outlook outlook) {
    return Stream.concat(
            Stream.of(ALERTS).filter(_ -> name.equals(TopicList.ALERTS)),
            KIND.allKept(new SurveyDeclarations(outlook.declarations()), name).stream())
        .map(DeclaredTopic::origin)
        .toList();
  }

  DeclaredTopic with(TopicOrigin other) {
    return new DeclaredTopic(group, content, other, chars, catalogs);
  }

  static Set<UUID> idsOf(Map<String, DeclaredTopic> topics) {
    return topics.entrySet().stream()
        .map(it -> TopicDefinition.idOf(it.getKey(), it.getValue().origin))
        .collect(Collectors.toSet());
  }

  static DeclaredTopic alertsIn(Outlook outlook) {
    return KIND.find(new SurveyDeclarations(outlook.declarations()), TopicList.ALERTS)
        .orElse(ALERTS);
  }

  /** By name, with {@code alerts}. */
  static Map<String, DeclaredTopic> allIn(Outlook outlook) {
    Map<String, DeclaredTopic> all =
        new TreeMap<>(KIND.all(new SurveyDeclarations(outlook.declarations())));
    all.putIfAbsent(TopicList.ALERTS, ALERTS);
    return all;
  }

  /**
   * Throws {@link BadInput} if its filter names a column that is not known, or its catalogue is
   * not.
   */
  TopicDefinition definition(String name, Vocabulary known) {
    BadInput.require(
        known.catalogs().labels().stream().filter(this::pins).count() == catalogs.size(),
        "a catalog that it pins is no longer declared");
    return new TopicDefinition(
        name,
        content.partitions,
        origin,
        content.filter.build(known.keeping(this::pins)),
        content.history,
        content.format);
  }
}
