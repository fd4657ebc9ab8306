package skytile.serve.topics;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Collectors;
import skytile.publish.offsets.TopicOrigin;
import skytile.publish.topic.TopicDefinition;
import skytile.save.ledger.EarlierLoss;
import skytile.save.ledger.Outlook;
import skytile.save.ledger.SurveyTimeline;
import skytile.wire.Envelope;
import skytile.wire.Tag;
import skytile.world.BadInput;
import skytile.world.Disk;

/**
 * A mirror serves the survey's {@code alerts}, and the topics of its own options. It cannot declare
 * those, so a file keeps where each began. Any thread may call.
 */
final class MirrorTopics implements TopicSource {
  private static final String FILE = "topics";

  /**
   * What that file holds.
   *
   * @param losses how many of release 4 the survey had had when they were made
   * @param lastLossMjd of those, or 0. A restore may forget one loss, and record another
   * @param former the last of each name that is no longer served
   * @param hasReaders whether anybody has read the survey's first {@code alerts} here. Release 5.0
   *     did not note that
   */
  @Tag("MirrorTopicsFile")
  record Kept(
      int losses,
      double lastLossMjd,
      List<Named> topics,
      List<Named> former,
      Optional<Boolean> hasReaders) {
    /** Stands for the losses in a file that cannot be read. */
    static final int DAMAGED = -1;

    static Kept of(int losses) {
      return new Kept(losses, 0, List.of(), List.of(), Optional.empty());
    }

    boolean predates(List<EarlierLoss> known) {
      return losses < known.size() || (lastLossMjd > 0 && lastLossMjd < lastMjdOf(known));
    }
  }

  /** A topic, with its declaration's JSON. */
  @Tag("MirrorTopic")
  record Named(String name, String document) {}

  private final Disk disk;
  private final TopicSettings settings;
  private Optional<Kept> kept;
  private volatile boolean hasReaders;

  /**
   * Throws {@link BadInput} if the options would change a topic.
   *
   * @param mayHaveReaders for a folder that does not say
   */
  MirrorTopics(Disk disk, TopicSettings settings, boolean mayHaveReaders) {
    this.disk = disk;
    this.settings = settings;
    // With a damaged file all are made again, which repeats alerts and skips none.
    kept =
        disk.read(FILE)
            .map(bytes -> Envelope.decode(Kept.class, bytes, FILE).orElse(Kept.of(Kept.DAMAGED)));
    hasReaders = kept.flatMap(Kept::hasReaders).orElse(mayHaveReaders);
    Map<String, DeclaredTopic.Content> wanted = settings.contents();
    read(kept.orElse(Kept.of(0)).topics)
        .forEach(
            (name, topic) ->
                BadInput.require(
                    wanted.getOrDefault(name, topic.content()).equals(topic.content()),
                    "this mirror has the topic '%s' with another filter or other partitions, and a topic never changes. Choose another name, or start once without it"
                        .formatted(name)));
  }

  /** Blocks until the first reader of the survey's first {@code alerts} is noted on disk. */
  void isRead(TopicDefinition topic) {
    if (!hasReaders && topic.id().equals(TopicDefinition.ALERTS.id())) {
      noteReader();
    }
  }

  private synchronized void noteReader() {
    Kept now = kept.orElseThrow();
    keep(new Kept(now.losses, now.lastLossMjd, now.topics, now.former, Optional.of(true)));
    hasReaders = true;
  }

  /**
   * A loss of release 4 begins no timeline, so only making a topic again keeps its offsets apart.
   */
  @Override
  public synchronized Optional<Map<String, DeclaredTopic>> topicsAt(Outlook outlook) {
    Kept before = kept.orElse(Kept.of(outlook.losses().size()));
    boolean hasLost = before.predates(outlook.losses());
    DeclaredTopic surveys = DeclaredTopic.alertsIn(outlook);
    Map<String, DeclaredTopic> old = read(before.topics);
    if (hasReaders && surveys.origin().fromExposure() > 1) {
      old.putIfAbsent(TopicList.ALERTS, firstAlertsBeside(surveys));
    }
    Map<String, DeclaredTopic.Content> wanted = settings.contents();
    // Its offsets must not fall back to the survey's, whatever the options say now.
    if (hasLost || old.containsKey(TopicList.ALERTS)) {
      wanted.putIfAbsent(
          TopicList.ALERTS, old.getOrDefault(TopicList.ALERTS, DeclaredTopic.ALERTS).content());
    }
    Map<String, DeclaredTopic> former = read(before.former);
    former.putAll(old);
    Map<String, DeclaredTopic> all = new TreeMap<>();
    wanted.forEach(
        (name, content) -> {
          DeclaredTopic topic = old.get(name);
          if (topic != null
              && !hasLost
              && topic.content().equals(content)
              && topic.origin().madeIn().stream().allMatch(outlook.timelines()::has)) {
            all.put(name, keptApart(topic, outlook));
          } else if (settings.canMake(content, outlook)) {
            all.put(name, make(name, content, Optional.ofNullable(former.get(name)), outlook));
          }
        });
    former.keySet().removeAll(all.keySet());
    List<EarlierLoss> losses = outlook.losses();
    keep(
        new Kept(
            losses.size(), lastMjdOf(losses), write(all), write(former), Optional.of(hasReaders)));
    all.putIfAbsent(TopicList.ALERTS, surveys);
    return Optional.of(all);
  }

  /**
   * The survey's {@code alerts} now begins at a later exposure, as at a handover. That would lead
   * this mirror's readers past the alerts before it, so the first topic stays as the mirror's own.
   */
  private static DeclaredTopic firstAlertsBeside(DeclaredTopic surveys) {
    long lastShared = surveys.origin().madeIn().orElseThrow();
    return DeclaredTopic.ALERTS.with(
        TopicOrigin.FOUNDING.kept(apart(DeclaredTopic.ALERTS, lastShared)));
  }

  /** One that release 5.0 made keeps the ranges that it may have served. */
  private static DeclaredTopic keptApart(DeclaredTopic topic, Outlook outlook) {
    long lastServed =
        outlook.timelines().all().reversed().stream()
            .filter(it -> !it.drawsOffsets())
            .findFirst()
            .map(SurveyTimeline::id)
            .orElse(0L);
    return topic.origin().apart().isPresent()
        ? topic
        : topic.with(topic.origin().kept(apart(topic, lastServed)));
  }

  private DeclaredTopic make(
      String name, DeclaredTopic.Content content, Optional<DeclaredTopic> last, Outlook outlook) {
    DeclaredTopic topic = settings.make(name, content, outlook);
    List<TopicOrigin> earlier =
        new ArrayList<>(
            name.equals(TopicList.ALERTS) ? DeclaredTopic.earlier(name, outlook) : List.of());
    last.ifPresent(it -> earlier.add(it.origin()));
    if (kept.filter(it -> it.losses == Kept.DAMAGED).isPresent()) {
      // Release 5.0 would begin a topic here now, and that lies above any that the file had.
      earlier.add(new TopicOrigin(1, System.currentTimeMillis(), OptionalLong.empty()));
    }
    return topic.with(
        TopicOrigin.of(
            DeclaredTopic.making(outlook),
            topic.origin().fromExposure(),
            earlier,
            Optional.of(apart(topic, outlook.timelines().current().id()))));
  }

  /** Mirrors share a topic's later ranges only if their ranks agree. */
  private static TopicOrigin.Apart apart(DeclaredTopic topic, long afterTimeline) {
    var start = new TopicOrigin(topic.origin().fromExposure(), 0, OptionalLong.empty());
    byte[] held = DeclaredTopic.KIND.write(topic.with(start)).getBytes(UTF_8);
    return TopicOrigin.Apart.after(
        afterTimeline, UUID.nameUUIDFromBytes(held).getLeastSignificantBits());
  }

  private static double lastMjdOf(List<EarlierLoss> losses) {
    return losses.stream().mapToDouble(EarlierLoss::mjd).max().orElse(0);
  }

  private static Map<String, DeclaredTopic> read(List<Named> topics) {
    return new TreeMap<>(
        topics.stream()
            .collect(Collectors.toMap(Named::name, it -> DeclaredTopic.KIND.read(it.document()))));
  }

  private static List<Named> write(Map<String, DeclaredTopic> topics) {
    return topics.entrySet().stream()
        .map(it -> new Named(it.getKey(), DeclaredTopic.KIND.write(it.getValue())))
        .toList();
  }

  private void keep(Kept next) {
    if (!kept.equals(Optional.of(next))) {
      disk.write(FILE, Envelope.encode(next));
      kept = Optional.of(next);
    }
  }
}
