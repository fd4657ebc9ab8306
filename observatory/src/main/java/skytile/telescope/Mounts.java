package skytile.telescope;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The mount points of one moment. Only they tell a share that is unmounted from a folder that was
 * emptied, since a mount may have the device of what lies below it.
 */
record Mounts(List<String> points) {
  static final String LINK_GONE = "the folder that it led to is gone";
  static final String UNMOUNTED = "it is no longer mounted";

  private static final Pattern ESCAPE = Pattern.compile("\\\\([0-7]{3})");

  interface Source {
    Mounts now() throws IOException;
  }

  /**
   * Where a folder really is, and how many mounts lie on the way there.
   *
   * @param link what its name points to, if that is a link
   */
  record Place(Path real, long mounts, Optional<Path> link) {
    boolean isStillLinkedFrom(Path name) throws IOException {
      return link.isPresent() && link.equals(linkAt(name));
    }

    boolean isUnmountedFrom(Place before) {
      return real.equals(before.real) && mounts < before.mounts;
    }
  }

  static Mounts ofSystem() throws IOException {
    try {
      return parse(new String(Files.readAllBytes(Path.of("/proc/self/mounts")), UTF_8));
    } catch (NoSuchFileException notLinux) {
      return new Mounts(List.of());
    }
  }

  static Mounts parse(String table) {
    return new Mounts(table.lines().map(line -> unescape(line.split(" ", -1)[1])).toList());
  }

  static String unescape(String point) {
    return ESCAPE
        .matcher(point)
        .replaceAll(
            it -> Matcher.quoteReplacement(Character.toString(Integer.parseInt(it.group(1), 8))));
  }

  Place placeOf(Path folder) throws IOException {
    Path real = folder.toRealPath();
    String way = real + "/";
    return new Place(
        real, points.stream().filter(it -> way.startsWith(it + "/")).count(), linkAt(folder));
  }

  private static Optional<Path> linkAt(Path name) throws IOException {
    return Files.isSymbolicLink(name)
        ? Optional.of(Files.readSymbolicLink(name))
        : Optional.empty();
  }
}
