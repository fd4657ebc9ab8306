package skytile.serve.topics;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.Function;
import org.apache.commons.io.file.PathUtils;
import skytile.publish.offsets.Ancestry;
import skytile.publish.offsets.CountFiles;
import skytile.publish.offsets.TopicOffsets;
import skytile.publish.topic.LedgerHistory;
import skytile.publish.topic.NodeCountFolders;
import skytile.publish.topic.ServedTopics;
import skytile.publish.topic.TopicDefinition;
import skytile.save.ledger.Outlook;
import skytile.save.ledger.SurveyTimeline;
import skytile.serve.backup.BackupRoutes;
import skytile.serve.http.Response;
import skytile.serve.http.Route;
import skytile.store.CorruptData;
import skytile.wire.Envelope;
import skytile.world.BadInput;
import skytile.world.FolderDisk;

/**
 * Both ends of bringing topics' counts into a backup. They can be counted again, but for old
 * exposures only by a replay, during which the topic has no new alerts.
 */
public final class CountBackups {
  /** Of a backup, and of a node's data. It has a folder for each topic. */
  public static final String FOLDER = "counts";

  private static final String PATH = BackupRoutes.PATH + FOLDER;

  /** Some pages of one topic. */
  public record CountPages(List<byte[]> pages) {}

  private CountBackups() {}

  static Route route(ServedTopics topics) {
    Route.Handler pages =
        call -> {
          UUID topic;
          try {
            topic = UUID.fromString(call.pathText());
          } catch (IllegalArgumentException _) {
            throw new BadInput("'%s' is not a topic's id".formatted(call.pathText()));
          }
          long first = call.query().whole("from", 0, Integer.MAX_VALUE).orElse(0L);
          var found = new CountPages(topics.pagesOf(topic, (int) first));
          return Response.of("application/octet-stream", Envelope.encode(found));
        };
    return Route.of("POST", PATH + "/{topicId}", pages).taking("from").needing(Route.Access.ADMIN);
  }

  /**
   * Brings a backup's counts up to a node's. They may run past the backup's end, since the fork of
   * a restore cuts them there.
   *
   * @param post as for {@link BackupRoutes#snapshot}
   */
  public static void update(Path backup, Outlook outlook, Function<String, byte[]> post) {
    if (outlook.begun().isEmpty()
        || outlook.timelines().current().cause() == SurveyTimeline.Cause.UNHEARD) {
      return;
    }
    Ancestry ancestry = LedgerHistory.ancestryOf(outlook.timelines());
    Map<String, DeclaredTopic> topics = DeclaredTopic.allIn(outlook);
    topics.forEach((name, topic) -> update(backup.resolve(FOLDER), name, topic, ancestry, post));
    NodeCountFolders.keepOnly(backup.resolve(FOLDER), DeclaredTopic.idsOf(topics));
  }

  /** The same for one topic, in any folder of counts. It gives the last exposure that they have. */
  static long update(
      Path counts,
      String name,
      DeclaredTopic topic,
      Ancestry ancestry,
      Function<String, byte[]> post) {
    UUID id = TopicDefinition.idOf(name, topic.origin());
    var files =
        new CountFiles(new FolderDisk(counts.resolve(id.toString())), CountFiles.PAGE_CELLS);
    TopicOffsets held =
        TopicOffsets.open(files, topic.content().partitions(), topic.origin(), ancestry);
    TopicOffsets more = held.withCopies(page -> fetch(post, id, page), ancestry);
    if (more.countedThrough() > held.countedThrough()) {
      more.save();
    }
    return more.countedThrough();
  }

  /** Gives a node that has yet to start the counts of a backup, in place of any that it has. */
  public static void restore(Path backup, Path data) throws IOException {
    NodeCountFolders.keepOnly(data.resolve(FOLDER), Set.of());
    for (Path page : FolderDisk.filesUnder(backup.resolve(FOLDER))) {
      Path copy = data.resolve(FOLDER).resolve(page);
      PathUtils.createParentDirectories(copy);
      Files.copy(backup.resolve(FOLDER).resolve(page), copy);
    }
  }

  private static List<byte[]> fetch(Function<String, byte[]> post, UUID topic, int firstPage) {
    String target = PATH + "/" + topic + "?from=" + firstPage;
    return Envelope.decode(CountPages.class, post.apply(target), target)
        .orElseThrow(() -> new CorruptData("the answer to " + target + " fails its checksum"))
        .pages();
  }
}
