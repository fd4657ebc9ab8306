package skytile.save.ledger;

import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import skytile.cluster.ClusterMap;
import skytile.save.files.FileName;
import skytile.save.files.FileReads;

/** Where the bytes of rows or of decisions lie. */
public sealed interface Payload {
  int bytes();

  /** The logged file that holds them, unless the log itself does. */
  default Optional<InFile> file() {
    return switch (this) {
      case InFile file -> Optional.of(file);
      case InGroup part -> Optional.of(part.group());
      case Inline _, InLog _ -> Optional.empty();
    };
  }

  /**
   * In a file, which its keepers have synced.
   *
   * @param home the shard whose replicas all keep it. With none, a majority of the voters does
   */
  record InFile(FileName name, int bytes, OptionalInt home) implements Payload {
    public InFile(FileName name, int bytes) {
      this(name, bytes, OptionalInt.empty());
    }

    public List<Integer> keepers(ClusterMap map) {
      return FileReads.keepers(map, home);
    }
  }

  /** In a file that several small exposures share. */
  record InGroup(InFile group, int offset, int bytes) implements Payload {}

  /** In the command itself, and so in the ledger and its snapshots. */
  record Inline(byte[] content) implements Payload {
    @Override
    public int bytes() {
      return content.length;
    }
  }

  /** In the chunks of these entries of the log, in the layout of format 1. */
  record InLog(long[] indexes, int bytes) implements Payload {}
}
