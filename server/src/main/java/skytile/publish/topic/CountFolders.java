package skytile.publish.topic;

import java.util.List;
import java.util.Set;
import java.util.UUID;
import skytile.publish.offsets.PageFolder;

/** Where topics' counts are kept: a folder for each topic's id. Calls block. */
public interface CountFolders {
  /** It is made with its first page. */
  PageFolder of(UUID topic);

  boolean has(UUID topic);

  /** Deletes the folders of all other topics, as far as the disk lets it. */
  void keepOnly(Set<UUID> topics);

  /** Whether this is the one node that counts the topic while nobody reads it. */
  boolean countsForAll(UUID topic);

  /**
   * Some pages that another node has stored, from this number on.
   *
   * @param attempt from 0, chooses the node
   * @return none if there is no such node, or it does not answer
   */
  List<byte[]> ofPeer(int attempt, UUID topic, int firstPage);
}
