package skytile.telescope;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.DigestInputStream;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import skytile.exposure.ContentHash;
import skytile.world.BadInput;

/**
 * A writer's word on what it has finished: a file {@code NAME.done} with a line of {@code
 * sha256sum} for each file, and then the line {@code end}, which a seal that is cut lacks.
 *
 * @param hashes by each file's {@link FileNames#absolute} path, which lies below the seal's folder
 */
record Seal(Path file, Map<Path, String> hashes) {
  static final String END = "end";

  /** A hundred thousand lines take less. */
  private static final int MAX_BYTES = 16 << 20;

  private static final Pattern LINE =
      Pattern.compile("(?s)(?<escaped>\\\\)?(?<hash>\\p{XDigit}{64}) [ *](?<name>.+)");
  private static final Pattern TAGGED_LINE =
      Pattern.compile("(?s)(?<escaped>\\\\)?SHA256 \\((?<name>.+)\\) = (?<hash>\\p{XDigit}{64})");

  private static final Pattern ESCAPE = Pattern.compile("\\\\([\\\\nr])");

  /** A file lacks the bytes that were sealed, as it does until its copy is complete. */
  static final class Mismatch extends BadInput {
    Mismatch(Path file) {
      super(file + " does not have the bytes that its seal gives; copy it again, or seal it anew");
    }
  }

  /**
   * Empty if the file is not there, or has no {@code end}.
   *
   * @throws BadInput if it has its end, and is still no seal
   */
  static Optional<Seal> read(Path file) throws IOException {
    Optional<Seal> seal = parse(file);
    seal.ifPresent(it -> checkLists(file, it.hashes.keySet()));
    return seal;
  }

  /** As {@link #read}, whatever kinds of file it lists. */
  static Optional<Seal> parse(Path file) throws IOException {
    List<String> lines = linesOf(file).orElse(List.of());
    if (lines.isEmpty() || !lines.getLast().strip().equals(END)) {
      return Optional.empty();
    }
    Path own = FileNames.absolute(file);
    Map<Path, String> hashes = new LinkedHashMap<>();
    for (int at = 0; at < lines.size() - 1; at++) {
      String where = "%s, line %s: ".formatted(file, at + 1);
      Matcher line = LINE.matcher(lines.get(at));
      BadInput.require(
          line.matches() || line.usePattern(TAGGED_LINE).matches(),
          where + "it is not a line of sha256sum");
      Path listed = resolve(FileNames.folderOf(own), nameIn(line), where);
      String hash = line.group("hash").toLowerCase(Locale.ROOT);
      BadInput.require(
          hashes.computeIfAbsent(listed, _ -> hash).equals(hash),
          where + "an earlier line gives that file another hash");
    }
    // The shell has made the seal's own file by the time that it expands e7*.
    hashes.remove(own);
    BadInput.require(!hashes.isEmpty(), file + " lists no file");
    return Optional.of(new Seal(file, hashes));
  }

  private static void checkLists(Path file, Set<Path> listed) {
    Path sealed = FileNames.absolute(FileNames.sealed(file));
    BadInput.require(
        !FileNames.isTable(sealed) || listed.stream().anyMatch(each -> each.startsWith(sealed)),
        "%s does not list %s; make it anew, in its own folder"
            .formatted(file, FileNames.nameOf(sealed)));
    Optional<String> unread = UnreadTables.among(listed);
    if (unread.isPresent()) {
      throw new BadInput("%s lists %s, and seal it anew".formatted(file, unread.get()));
    }
  }

  /** Whether the file is there and has no text, as a marker. */
  static boolean isBlank(Path file) throws IOException {
    return linesOf(file).filter(List::isEmpty).isPresent();
  }

  /** Whether a file that is no seal begins as one. */
  static boolean isCut(Path file) throws IOException {
    return linesOf(file).orElse(List.of()).stream()
        .anyMatch(line -> LINE.matcher(line).matches() || TAGGED_LINE.matcher(line).matches());
  }

  /** Each character stands for a byte, since names have no known encoding. */
  private static Optional<List<String>> linesOf(Path file) throws IOException {
    if (!Files.isRegularFile(file)) {
      return Optional.empty();
    }
    try (InputStream in = Files.newInputStream(file)) {
      byte[] bytes = in.readNBytes(MAX_BYTES + 1);
      BadInput.require(bytes.length <= MAX_BYTES, file + " is over 16 MiB, so it is no seal");
      String text = new String(bytes, ISO_8859_1).replaceFirst("^\u00EF\u00BB\u00BF", "");
      if (text.startsWith("\u00FF\u00FE") || text.startsWith("\u00FE\u00FF")) {
        // As Windows PowerShell's > writes it.
        text = new String(new String(bytes, UTF_16).getBytes(UTF_8), ISO_8859_1);
      }
      return Optional.of(Arrays.stream(text.split("\r?\n")).filter(it -> !it.isBlank()).toList());
    } catch (NoSuchFileException _) {
      return Optional.empty();
    }
  }

  private static String nameIn(Matcher line) {
    return line.group("escaped") == null
        ? line.group("name")
        : ESCAPE
            .matcher(line.group("name"))
            .replaceAll(
                escape ->
                    switch (escape.group(1)) {
                      case "n" -> "\n";
                      case "r" -> "\r";
                      default -> "\\\\";
                    });
  }

  private static Path resolve(Path folder, String name, String where) {
    BadInput.require(
        !name.startsWith("/") && !name.contains("\0") && !("/" + name + "/").contains("/../"),
        where + "its path must lead down from the seal's own folder, so run sha256sum there");
    return FileNames.resolveBytes(folder, name);
  }

  /** The line that {@code sha256sum} writes for a file below this folder, a byte a character. */
  static String lineFor(Path folder, Path file) throws IOException {
    String name = FileNames.bytesOf(file).substring(FileNames.bytesOf(folder).length());
    String escaped = name.replace("\\", "\\\\").replace("\n", "\\n").replace("\r", "\\r");
    return (escaped.equals(name) ? "" : "\\") + hashOf(file) + "  " + escaped + "\n";
  }

  /** Makes it the seal of each of its files that no wider one lists. */
  void addTo(Map<Path, Seal> byFile) {
    for (Path listed : hashes.keySet()) {
      byFile.merge(listed, this, (other, _) -> isWiderThan(other) ? this : other);
    }
  }

  /** The seal of a folder says more than that of its only file. */
  private boolean isWiderThan(Seal other) {
    return hashes.size() == other.hashes.size()
        ? FileNames.absolute(file).getNameCount() < FileNames.absolute(other.file).getNameCount()
        : hashes.size() > other.hashes.size();
  }

  /** Tells this seal from any other. */
  String digest() {
    String all = String.join("", hashes.values().stream().sorted().toList());
    return HexFormat.of().formatHex(ContentHash.sha256().digest(all.getBytes(ISO_8859_1)), 0, 16);
  }

  static String hashOf(Path file) throws IOException {
    return copyAndHash(file, OutputStream.nullOutputStream());
  }

  /** Copies a file, and throws unless the bytes that were copied have this hash. */
  static void copy(Path file, String hash, OutputStream to) throws IOException {
    if (!copyAndHash(file, to).equals(hash)) {
      throw new Mismatch(file);
    }
  }

  private static String copyAndHash(Path file, OutputStream to) throws IOException {
    try (var in = new DigestInputStream(Files.newInputStream(file), ContentHash.sha256())) {
      in.transferTo(to);
      return HexFormat.of().formatHex(in.getMessageDigest().digest());
    }
  }
}
