package skytile.cli;

import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * What a power cut could still undo after some system calls, by the least that POSIX promises: a
 * file's bytes last once it is synced, and a name's coming or going once its folder is. A real file
 * system often keeps more, and so hides a missing sync.
 */
final class UnsyncedChanges {
  /** Prints the calls that succeed, with the path of each descriptor. */
  static final List<String> STRACE =
      List.of(
          "strace",
          "--daemonize",
          "--follow-forks",
          "--seccomp-bpf",
          "--successful-only",
          "--decode-fds=path",
          "--string-limit=0",
          "--quiet=all",
          "--signal=none",
          "--trace=/^(open|mkdir|rmdir|unlink|rename|link|p?write|f(data)?sync)");

  private static final Pattern CALL = Pattern.compile("(?:\\d+ +)?(\\w+)\\((.*)\\) += .*");
  private static final Pattern NAME = Pattern.compile("(?:<(/[^>]*)>, )?\"([^\"]+)\"");
  private static final Pattern DESCRIPTOR = Pattern.compile("\\d+<(/[^>]*)>");

  private final Set<Path> names = new TreeSet<>();
  private final Set<Path> bytes = new TreeSet<>();
  private final Set<Path> writtenThrough = new TreeSet<>();

  /** The paths whose names or bytes are not safe at the end of a trace. */
  static List<Path> after(List<String> trace) {
    UnsyncedChanges changes = new UnsyncedChanges();
    trace.stream()
        .map(CALL::matcher)
        .filter(Matcher::matches)
        .forEach(it -> changes.apply(it.group(1), it.group(2)));
    return Stream.concat(changes.names.stream(), changes.bytes.stream()).distinct().toList();
  }

  private void apply(String call, String arguments) {
    List<Path> paths =
        NAME.matcher(arguments)
            .results()
            .map(
                it ->
                    Path.of(it.group(1) == null ? "" : it.group(1))
                        .resolve(it.group(2))
                        .normalize())
            .toList();
    Matcher descriptor = DESCRIPTOR.matcher(arguments);
    if (call.endsWith("sync") && descriptor.lookingAt()) {
      Path synced = Path.of(descriptor.group(1));
      bytes.remove(synced);
      names.removeIf(name -> synced.equals(name.getParent()));
    } else if (call.contains("write")) {
      if (descriptor.lookingAt()
          && !arguments.contains(">(deleted)")
          && !writtenThrough.contains(Path.of(descriptor.group(1)))) {
        bytes.add(Path.of(descriptor.group(1)));
      }
    } else if (call.startsWith("open")) {
      if (arguments.contains("O_CREAT")) {
        names.addAll(paths);
      }
      if (arguments.contains("SYNC")) {
        writtenThrough.addAll(paths);
      }
    } else {
      if (call.startsWith("rename")) {
        Stream.of(names, bytes).forEach(set -> move(set, paths.getFirst(), paths.getLast()));
      } else if (call.startsWith("unlink") || call.equals("rmdir")) {
        Stream.of(names, bytes).forEach(set -> set.removeIf(it -> it.startsWith(paths.getFirst())));
      }
      names.addAll(call.startsWith("link") ? List.of(paths.getLast()) : paths);
    }
  }

  private static void move(Set<Path> set, Path from, Path to) {
    List<Path> moved = set.stream().filter(it -> it.startsWith(from)).toList();
    moved.forEach(set::remove);
    moved.forEach(it -> set.add(to.resolve(from.relativize(it))));
  }
}
