package skytile.serve.topics;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;
import skytile.catalog.CatalogLabel;
import skytile.catalog.CatalogShelf;
import skytile.cluster.security.Tokens;
import skytile.publish.pull.Subscriptions;
import skytile.publish.topic.CountFolders;
import skytile.publish.topic.LedgerHistory;
import skytile.publish.topic.ServedTopics;
import skytile.publish.topic.TopicDefinition;
import skytile.save.access.ClusterLedger;
import skytile.save.access.LedgerClient;
import skytile.save.ledger.Outlook;
import skytile.save.ledger.SurveyDeclarations;
import skytile.serve.api.Vocabulary;
import skytile.serve.http.Route;
import skytile.world.Disk;

/**
 * Joins a node's or a mirror's groups, topics and notices, and keeps them as the ledger has them.
 */
public final class SurveyTopics {
  private final HeardOutlook outlook;
  private final KnownGroups groups;
  private final NoticeTopic notices;
  private final ServedTopics served;
  private final TopicList list;
  private final CountFolders folders;
  private final CatalogShelf shelf;
  private final Runnable onChange;

  /** The listener hears of each change to the declarations, and must not block. */
  public SurveyTopics(
      LedgerClient ledger,
      Subscriptions alerts,
      CountFolders folders,
      CatalogShelf shelf,
      Runnable onChange) {
    this.folders = folders;
    this.shelf = shelf;
    this.onChange = onChange;
    outlook = new HeardOutlook(ledger);
    groups = new KnownGroups(outlook);
    notices = new NoticeTopic(outlook);
    served =
        new ServedTopics(
            new LedgerHistory(ledger, outlook::refresh, outlook::knowsLosses),
            alerts,
            folders,
            List.of(notices));
    list = new TopicList(outlook, served);
  }

  public void startOnNode(ClusterLedger ledger, TopicSettings settings) {
    start(new NodeTopics(ledger, settings));
  }

  /** The disk is the mirror's folder. */
  public void startOnMirror(Disk disk, TopicSettings settings) {
    var source = new MirrorTopics(disk, settings, folders.has(TopicDefinition.ALERTS.id()));
    served.onRead(source::isRead);
    start(source);
  }

  private void start(TopicSource source) {
    outlook.start(
        next -> {
          onChange.run();
          groups.hear(new SurveyDeclarations(next.declarations()));
          notices.hear(next);
          source.topicsAt(next).ifPresent(all -> serve(all, next));
        });
  }

  /** A mirror also keeps the counts of the survey's topics that it does not serve. */
  private void serve(Map<String, DeclaredTopic> all, Outlook known) {
    list.serve(all, Vocabulary.of(known, shelf));
    Set<UUID> kept = new HashSet<>(DeclaredTopic.idsOf(all));
    kept.addAll(DeclaredTopic.idsOf(CopiedCounts.topicsOf(known)));
    folders.keepOnly(kept);
  }

  /** Of a backup, which a mirror also follows. */
  public Route countPages() {
    return CountBackups.route(served);
  }

  /** Hears that the outlook has this {@link Outlook#mark}. It does not block. */
  public void hearOf(long mark) {
    outlook.hearOf(mark);
  }

  /** Blocks until this node has all that was declared before the call. */
  public void refresh() {
    var _ = outlook.fresh();
  }

  /** The names of the topics that read a catalogue. */
  public static List<String> pinning(CatalogLabel catalog, SurveyDeclarations all) {
    return DeclaredTopic.KIND.all(all).entrySet().stream()
        .filter(it -> it.getValue().pins(catalog))
        .map(Map.Entry::getKey)
        .toList();
  }

  public KnownGroups groups() {
    return groups;
  }

  public ServedTopics served() {
    return served;
  }

  /** The names of those that the schema registry knows. */
  public List<String> inAvro() {
    return list.inAvro();
  }

  /** Those that a mirror has too. */
  public List<Route> readingRoutes() {
    return Stream.concat(list.routes().stream(), Stream.of(notices.route(), countPages())).toList();
  }

  public static List<Route> refusingOrders() {
    return TopicRoutes.refusing();
  }

  public List<Route> orders(ClusterLedger ledger, Tokens tokens) {
    return Stream.of(
            new GroupRoutes(ledger, outlook).routes(),
            new TopicRoutes(ledger, outlook, groups, tokens, shelf).routes())
        .flatMap(List::stream)
        .toList();
  }
}
