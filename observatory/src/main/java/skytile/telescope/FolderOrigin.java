package skytile.telescope;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;

/**
 * Tells a share from the empty folder on which it is mounted, also where either is bound into a
 * container. It is the kind of the folder's file system, and its path within that. Devices' names
 * and numbers would not outlast a reboot.
 */
final class FolderOrigin {
  private FolderOrigin() {}

  static String of(Path real) throws IOException {
    try {
      return of(real, new String(Files.readAllBytes(Path.of("/proc/self/mountinfo")), UTF_8));
    } catch (NoSuchFileException notLinux) {
      return "";
    }
  }

  /** The table has the form of {@code mountinfo}, in which a later mount hides an earlier one. */
  static String of(Path real, String table) {
    String way = asPrefix(real.toString());
    String origin = "";
    int longest = 0;
    for (String line : table.lines().toList()) {
      String[] words = line.split(" ", -1);
      String point = asPrefix(Mounts.unescape(words[4]));
      if (way.startsWith(point) && point.length() >= longest) {
        longest = point.length();
        String kind = line.substring(line.indexOf(" - ") + 3).split(" ", -1)[0];
        origin = kind + ":" + asPrefix(Mounts.unescape(words[3])) + way.substring(longest);
      }
    }
    return origin;
  }

  private static String asPrefix(String folder) {
    return folder.endsWith("/") ? folder : folder + "/";
  }
}
