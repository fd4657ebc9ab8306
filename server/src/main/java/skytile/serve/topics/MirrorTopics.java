package skytile.serve.topics;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;
import skytile.save.ledger.Outlook;
import skytile.wire.Envelope;
import skytile.wire.Tag;
import skytile.world.BadInput;
import skytile.world.Disk;

/**
 * A mirror serves the survey's {@code alerts}, and the topics of its own options. It cannot declare
 * those, so a file keeps where each began.
 */
final class MirrorTopics implements TopicSource {
  private static final String FILE = "topics";

  /**
   * What that file holds.
   *
   * @param losses how many of release 4 the survey had had when they were made
   */
  @Tag("MirrorTopicsFile")
  record Kept(int losses, List<Named> topics) {}

  /** A topic, with its declaration's JSON. */
  @Tag("MirrorTopic")
  record Named(String name, String document) {}

  private final Disk disk;
  private final TopicSettings settings;
  private Optional<Kept> kept;

  /** Throws {@link BadInput} if the options would change a topic. */
  MirrorTopics(Disk disk, TopicSettings settings) {
    this.disk = disk;
    this.settings = settings;
    // With a damaged file all are made again, which repeats alerts and skips none.
    kept =
        disk.read(FILE)
            .map(bytes -> Envelope.decode(Kept.class, bytes, FILE).orElse(new Kept(-1, List.of())));
    Map<String, DeclaredTopic.Content> wanted = settings.contents();
    own()
        .forEach(
            (name, topic) ->
                BadInput.require(
                    wanted.getOrDefault(name, topic.content()).equals(topic.content()),
                    "this mirror has the topic '%s' with another filter or other partitions, and a topic never changes. Choose another name, or start once without it"
                        .formatted(name)));
  }

  /**
   * A loss of release 4 begins no timeline, so only making a topic again keeps its offsets apart.
   */
  @Override
  public Optional<Map<String, DeclaredTopic>> topicsAt(Outlook outlook) {
    Map<String, DeclaredTopic> old = own();
    Map<String, DeclaredTopic.Content> wanted = settings.contents();
    boolean hasLost = kept.filter(it -> it.losses() < outlook.losses().size()).isPresent();
    // Its offsets must not fall back to the survey's, whatever the options say now.
    if (hasLost || old.containsKey(TopicList.ALERTS)) {
      wanted.putIfAbsent(
          TopicList.ALERTS, old.getOrDefault(TopicList.ALERTS, DeclaredTopic.ALERTS).content());
    }
    Map<String, DeclaredTopic> all = new TreeMap<>();
    wanted.forEach(
        (name, content) -> {
          DeclaredTopic topic = old.get(name);
          boolean stays =
              topic != null
                  && !hasLost
                  && topic.origin().madeIn().stream().allMatch(outlook.timelines()::has);
          if (stays || settings.canMake(content, outlook)) {
            all.put(name, stays ? topic : settings.make(name, content, outlook));
          }
        });
    keep(outlook.losses().size(), all);
    all.computeIfAbsent(TopicList.ALERTS, DeclaredTopic.allIn(outlook)::get);
    return Optional.of(all);
  }

  private Map<String, DeclaredTopic> own() {
    return kept.stream()
        .flatMap(it -> it.topics().stream())
        .collect(Collectors.toMap(Named::name, it -> DeclaredTopic.KIND.read(it.document())));
  }

  private void keep(int losses, Map<String, DeclaredTopic> topics) {
    Kept next =
        new Kept(
            losses,
            topics.entrySet().stream()
                .map(it -> new Named(it.getKey(), DeclaredTopic.KIND.write(it.getValue())))
                .toList());
    if (!kept.equals(Optional.of(next))) {
      disk.write(FILE, Envelope.encode(next));
      kept = Optional.of(next);
    }
  }
}
