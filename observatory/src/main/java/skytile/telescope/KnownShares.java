package skytile.telescope;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * The folders of an inbox that are links or mounts. They are kept in a file, so that a watcher
 * which starts while one is away does not take it for empty. For one thread.
 */
final class KnownShares {
  private static final Pattern LINE =
      Pattern.compile("(?m)^(file:/\\S*) (file:/\\S*) ([0-9]{1,9}) (link|mount)$");

  /** As in {@link Mounts.Place}. */
  private record Share(Path real, long mounts, boolean isLink) {}

  private final Path file;
  private final Map<Path, Share> seen = new HashMap<>();

  /** Those of earlier runs that this one has yet to find. */
  private final Map<Path, Share> awaited = new HashMap<>();

  private Map<Path, Share> written;

  /** The file lies beside one of the watcher's logs, which other inboxes may share. */
  KnownShares(Path inbox, Path log) throws IOException {
    byte[] name = FileNames.absolute(inbox).toString().getBytes(UTF_8);
    file = log.resolveSibling(".skytile-shares-" + UUID.nameUUIDFromBytes(name));
    Matcher line = LINE.matcher(Files.exists(file) ? Files.readString(file, ISO_8859_1) : "");
    while (line.find()) {
      awaited.put(
          Path.of(URI.create(line.group(1))),
          new Share(
              Path.of(URI.create(line.group(2))),
              Long.parseLong(line.group(3)),
              line.group(4).equals("link")));
    }
    written = Map.copyOf(awaited);
  }

  /**
   * Hears where a folder is, if it still is one.
   *
   * @param mountsAbove on the way to the folder that holds it
   */
  void note(Path folder, Optional<Mounts.Place> place, long mountsAbove) {
    seen.remove(folder);
    place
        .filter(it -> it.link().isPresent() || it.mounts() > mountsAbove)
        .ifPresent(
            it -> seen.put(folder, new Share(it.real(), it.mounts(), it.link().isPresent())));
  }

  /**
   * Follows a look, and gives the earlier runs' shares that it has not found, with how.
   *
   * @param placeOf as that look found it
   * @param unreadable below these it may have missed some
   */
  Map<Path, String> awayAfterLook(
      Function<Path, Optional<Mounts.Place>> placeOf, Set<Path> unreadable) {
    Map<Path, String> away = new HashMap<>();
    awaited.forEach(
        (folder, before) -> {
          Optional<Mounts.Place> now = placeOf.apply(folder);
          if (now.isEmpty() && before.isLink && leadsNowhere(folder)) {
            away.put(folder, explain(Mounts.LINK_GONE));
          } else if (now.filter(it -> it.real().equals(before.real) && it.mounts() < before.mounts)
              .isPresent()) {
            away.put(folder, explain(Mounts.UNMOUNTED));
          }
        });
    awaited
        .keySet()
        .removeIf(
            it ->
                away.keySet().stream().noneMatch(it::startsWith)
                    && unreadable.stream().noneMatch(it::startsWith));
    write();
    return away;
  }

  private static boolean leadsNowhere(Path link) {
    return Files.isSymbolicLink(link) && !Files.isRegularFile(link);
  }

  String explain(String how) {
    return "%s; if that is meant, stop the watcher, delete %s and start it again"
        .formatted(how, file);
  }

  private void write() {
    Map<Path, Share> all = new TreeMap<>(seen);
    all.putAll(awaited);
    if (all.equals(written)) {
      return;
    }
    try {
      SpareLog.replace(
          file,
          all.entrySet().stream()
              .map(it -> lineOf(it.getKey(), it.getValue()))
              .collect(Collectors.joining()));
      written = all;
    } catch (IOException triedAgainAfterTheNextLook) {
      // This run knows them without it.
    }
  }

  private static String lineOf(Path folder, Share share) {
    return "%s %s %s %s\n"
        .formatted(
            folder.toUri(), share.real.toUri(), share.mounts, share.isLink ? "link" : "mount");
  }
}
