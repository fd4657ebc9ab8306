package skytile.save.chips;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.HexFormat;
import skytile.exposure.ContentHash;

/** Stands for a watcher's folder in what mirrors get, since anybody may read that. */
final class FolderAlias {
  private static final String PREFIX = "folder-";
  private static final int HASH_BYTES = 8;

  private FolderAlias() {}

  /** An alias, or no name, stays as it is. */
  static String of(String name) {
    if (name.isEmpty() || isOne(name)) {
      return name;
    }
    byte[] hash = ContentHash.sha256().digest(name.getBytes(UTF_8));
    return PREFIX + HexFormat.of().formatHex(hash, 0, HASH_BYTES);
  }

  /** Gives the name if what is known is its alias, and otherwise what is known. */
  static String resolve(String known, String name) {
    return isOne(known) && known.equals(of(name)) ? name : known;
  }

  private static boolean isOne(String text) {
    return text.startsWith(PREFIX) && text.matches(PREFIX + "\\p{XDigit}+");
  }
}
