package skytile.save.ledger;

import java.util.Optional;
import skytile.save.files.FileName;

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

  /** In a file, which a majority of the voters has synced. */
  record InFile(FileName name, int bytes) implements Payload {}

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
