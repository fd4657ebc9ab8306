package skytile.telescope;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;

import java.io.IOException;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import skytile.world.FolderDisk;

/**
 * A sender's log, to which lines are only added. Each ends with a word for its kind, so one that is
 * torn, or that another release wrote, matches no pattern and is passed over.
 */
record LogFile(Path file, Optional<SpareLog> spare) {
  static final String NAME = "(?<name>(?:[^%\\s]|%[0-9A-F]{2})++)";
  static final String ID = " (?<id>[0-9]{1,11})";
  static final String MJD = " (?<mjd>[0-9]+\\.[0-9]+)";

  LogFile(Path file) {
    this(file, Optional.empty());
  }

  /** This also shows at once if the file cannot be written. */
  List<String> open() throws IOException {
    append("");
    return Files.readAllLines(file, ISO_8859_1);
  }

  /** Returns once the lines are on the disk. The first line end closes a line that was torn. */
  void append(String lines) throws IOException {
    if (spare.isPresent()) {
      spare.get().even();
    }
    String text = "\n" + lines.stripTrailing();
    boolean isNew = !Files.exists(file);
    Files.writeString(file, text, CREATE, APPEND);
    FolderDisk.sync(file);
    if (isNew) {
      FolderDisk.sync(FileNames.folderOf(file));
    }
    spare.ifPresent(it -> it.append(text));
  }

  /** All its copies, for a message. */
  String names() {
    return file + spare.map(it -> " and its spare " + it.file()).orElse("");
  }

  static String line(String name, Object... words) {
    return Stream.of(words)
        .map(String::valueOf)
        .collect(Collectors.joining(" ", URLEncoder.encode(name, UTF_8) + " ", "\n"));
  }

  /** The lines of one kind, in order. */
  static Stream<Matcher> matching(List<String> lines, String kind, String words) {
    Pattern pattern = Pattern.compile(NAME + words + " " + kind);
    return lines.stream()
        .filter(line -> line.endsWith(kind))
        .map(pattern::matcher)
        .filter(Matcher::matches);
  }

  static String nameIn(Matcher line) {
    return URLDecoder.decode(line.group("name"), UTF_8);
  }
}
