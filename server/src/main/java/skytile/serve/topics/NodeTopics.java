package skytile.serve.topics;

import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skytile.save.access.ClusterLedger;
import skytile.save.ledger.Outlook;
import skytile.save.ledger.SurveyDeclarations;
import skytile.serve.http.Call;

/** A node serves all that the survey has declared, once it has declared those of its settings. */
final class NodeTopics implements TopicSource {
  private static final Logger LOG = LoggerFactory.getLogger(NodeTopics.class);

  private final ClusterLedger ledger;
  private final TopicSettings settings;
  private final Set<String> declared = new HashSet<>();

  NodeTopics(ClusterLedger ledger, TopicSettings settings) {
    this.ledger = ledger;
    this.settings = settings;
  }

  /** While any member runs release 4, the survey has no timelines and takes no declaration. */
  @Override
  public Optional<Map<String, DeclaredTopic>> topicsAt(Outlook outlook) {
    if (outlook.begun().isEmpty()) {
      return Optional.empty();
    }
    Map<String, DeclaredTopic.Content> due = settings.contents();
    due.entrySet()
        .removeIf(
            it -> declared.contains(it.getKey()) || !settings.canMake(it.getValue(), outlook));
    if (due.isEmpty()) {
      return Optional.of(DeclaredTopic.allIn(outlook));
    }
    due.forEach((name, content) -> declare(name, content, outlook));
    declared.addAll(due.keySet());
    return Optional.of(DeclaredTopic.allIn(Call.await(ledger.outlook())));
  }

  private void declare(String name, DeclaredTopic.Content content, Outlook outlook) {
    SurveyDeclarations all =
        DeclaredTopic.KIND.createUnlessTaken(ledger, name, settings.make(name, content, outlook));
    if (!DeclaredTopic.KIND.find(all, name).orElseThrow().content().equals(content)) {
      LOG.warn(
          "the topic {} is not as the settings describe it, since a topic never changes. Choose"
              + " another name",
          name);
    }
  }
}
