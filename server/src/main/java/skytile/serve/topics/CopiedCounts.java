package skytile.serve.topics;

import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skytile.cluster.FeatureLevel;
import skytile.publish.offsets.Ancestry;
import skytile.publish.topic.CountSaves;
import skytile.publish.topic.FutureWaits;
import skytile.publish.topic.LedgerHistory;
import skytile.publish.topic.TopicDefinition;
import skytile.save.access.DatedOutlook;
import skytile.save.access.LedgerClient;
import skytile.save.ledger.Outlook;
import skytile.world.Unavailable;

/**
 * A mirror's copy of the counts of the survey's topics that it does not serve. Without it, their
 * consumers would wait after a promotion until the whole past had been counted.
 */
public final class CopiedCounts {
  private static final Logger LOG = LoggerFactory.getLogger(CopiedCounts.class);
  private static final Duration LOOK_EVERY = Duration.ofSeconds(5);

  private final LedgerClient ledger;
  private final Path counts;
  private final Function<String, byte[]> upstream;
  private final Map<UUID, CountSaves> copied = new HashMap<>();
  private long timeline;
  private String lastFailure = "";

  private CopiedCounts(LedgerClient ledger, Path counts, Function<String, byte[]> upstream) {
    this.ledger = ledger;
    this.counts = counts;
    this.upstream = upstream;
  }

  /** The function gives the answer to a backup's request. */
  public static void keep(LedgerClient ledger, Path counts, Function<String, byte[]> upstream) {
    var copies = new CopiedCounts(ledger, counts, upstream);
    Thread.ofVirtual()
        .name("copy-counts")
        .start(
            () -> {
              while (true) {
                FutureWaits.forAny(List.of(), LOOK_EVERY.toNanos());
                copies.look();
              }
            });
  }

  static Map<String, DeclaredTopic> topicsOf(Outlook outlook) {
    Map<String, DeclaredTopic> topics = DeclaredTopic.allIn(outlook);
    topics.remove(TopicList.ALERTS);
    return topics;
  }

  private void look() {
    Optional<Outlook> outlook =
        ledger
            .heardOutlook()
            .map(DatedOutlook::outlook)
            .filter(_ -> ledger.map().filter(it -> it.has(FeatureLevel.CORRECTIONS)).isPresent());
    try {
      outlook.ifPresent(this::copyIfDue);
    } catch (RuntimeException e) {
      if (!(e instanceof Unavailable) && !e.toString().equals(lastFailure)) {
        LOG.warn("the counts of the survey's topics cannot be copied for now", e);
      }
      lastFailure = e.toString();
    }
  }

  private void copyIfDue(Outlook outlook) {
    Map<String, DeclaredTopic> topics = topicsOf(outlook);
    Ancestry ancestry = LedgerHistory.ancestryOf(outlook.timelines());
    copied
        .keySet()
        .retainAll(ancestry.current() == timeline ? DeclaredTopic.idsOf(topics) : Set.of());
    timeline = ancestry.current();
    topics.forEach(
        (name, topic) -> {
          UUID id = TopicDefinition.idOf(name, topic.origin());
          if (!copied.containsKey(id) || copied.get(id).isDue(outlook.lastSaved())) {
            long through = CountBackups.update(counts, name, topic, ancestry, upstream);
            copied.put(id, new CountSaves(through, System::nanoTime));
          }
        });
  }
}
