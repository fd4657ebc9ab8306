package skytile.node;

import java.io.IOException;
import java.nio.file.Path;
import skytile.node.settings.Setting;
import skytile.node.settings.Settings;
import skytile.serve.topics.TopicSettings;
import skytile.world.BadInput;

/**
 * Keeps a survey that published to brokers under release 4 from being upgraded unawares, since
 * those would then get no more alerts. It is asked before a folder is labelled, so that the earlier
 * release can still go on.
 */
public final class KafkaHandover {
  private static final String REFUSAL =
      """
      %1$s has an earlier release publish to Kafka's brokers, and this release does not: it answers \
      consumers itself. Take the lowest 'complete through' among the topics in that release's \
      'skytile status', add 1, and give it as %2$s. If that release no longer runs, give 1. \
      The new topics begin at that exposure. \
      docs/operators/upgrading.md has the steps for consumers. A new survey leaves %1$s out, and \
      fills brokers with MirrorMaker, as docs/subscribers/kafka.md shows.\
      """;

  private KafkaHandover() {}

  public static void require(Settings node) throws IOException {
    require(node, DataFolder.isOfEarlierRelease(node.path(Setting.DATA_DIR)));
  }

  /** For a restore or a promotion, where no folder shows which release the survey ran. */
  public static void require(Settings node, boolean isOfEarlierRelease) {
    if (published(node.get(Setting.KAFKA), isOfEarlierRelease)
        && node.find(Setting.KAFKA_HANDOVER).isEmpty()) {
      throw new BadInput(
          REFUSAL.formatted("the setting kafka", "the setting kafka-handover, on every node"));
    }
  }

  /** The first is the value of {@code --kafka}, or empty. */
  public static void require(String kafka, Path mirror, TopicSettings topics) throws IOException {
    if (published(kafka, DataFolder.isOfEarlierRelease(mirror)) && topics.handover().isEmpty()) {
      throw new BadInput(REFUSAL.formatted("--kafka", "--kafka-handover"));
    }
  }

  private static boolean published(String kafka, boolean isOfEarlierRelease) {
    return kafka.equals(Settings.EMBEDDED_KAFKA) ? isOfEarlierRelease : !kafka.isBlank();
  }
}
