package skytile.telescope;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import skytile.exposure.Band;
import skytile.exposure.Chips;
import skytile.exposure.Heading;
import skytile.world.BadInput;

/**
 * What a file that ends in {@code .done} says, which need not yet be a {@link ExposureManifest}: it
 * may be half written, faulty, or a seal of release 4. Each character stands for a byte, since
 * names have no known encoding.
 */
final class ManifestText {
  private static final String END = "end";

  /** A hundred thousand lines take less. */
  private static final int MAX_BYTES = 16 << 20;

  private static final Pattern STATEMENT =
      Pattern.compile("(?i)\\s*(exposure|previous|mjd|band|chip|missing)\\s+(\\S.*)");
  private static final Pattern HASH =
      Pattern.compile("(?s)(?<escaped>\\\\)?(?<hash>\\p{XDigit}{64}) [ *](?<name>.+)");
  private static final Pattern TAGGED_HASH =
      Pattern.compile("(?s)(?<escaped>\\\\)?SHA256 \\((?<name>.+)\\) = (?<hash>\\p{XDigit}{64})");
  private static final Pattern ESCAPE = Pattern.compile("\\\\([\\\\nr])");

  final Path file;

  /** Those of the lines that could be read, by {@link FileNames#absolute} path. */
  final Map<Path, String> hashes = new LinkedHashMap<>();

  private final Map<String, String> statements = new HashMap<>();
  private Optional<String> fault = Optional.empty();
  private boolean hasEnd;

  private ManifestText(Path file) {
    this.file = file;
  }

  /** A file that is not there has no lines. */
  static ManifestText of(Path file) throws IOException {
    ManifestText text = new ManifestText(file);
    byte[] bytes = bytesOf(file);
    if (bytes.length > MAX_BYTES) {
      text.fault = Optional.of(file + " is over 16 MiB, so it is no manifest");
      text.hasEnd = true;
      return text;
    }
    String[] lines = decode(bytes).split("\r?\n", -1);
    for (int at = 0; at < lines.length; at++) {
      try {
        text.take(lines[at]);
      } catch (BadInput e) {
        String message = "%s, line %s: %s".formatted(file, at + 1, e.getMessage());
        text.fault = text.fault.or(() -> Optional.of(message));
      }
    }
    // The shell has made the manifest's own file by the time that it expands e7*.
    text.hashes.remove(FileNames.absolute(file));
    return text;
  }

  private static byte[] bytesOf(Path file) throws IOException {
    try {
      if (!Files.readAttributes(file, BasicFileAttributes.class).isRegularFile()) {
        return new byte[0];
      }
      try (InputStream in = Files.newInputStream(file)) {
        return in.readNBytes(MAX_BYTES + 1);
      }
    } catch (NoSuchFileException _) {
      return new byte[0];
    }
  }

  /** Windows PowerShell's {@code >} writes UTF-16. */
  private static String decode(byte[] bytes) {
    String text = new String(bytes, ISO_8859_1);
    return text.startsWith("\u00FF\u00FE") || text.startsWith("\u00FE\u00FF")
        ? new String(new String(bytes, UTF_16).getBytes(UTF_8), ISO_8859_1)
        : text.replaceFirst("^\u00EF\u00BB\u00BF", "");
  }

  private void take(String line) {
    if (line.isBlank()) {
      return;
    }
    BadInput.require(!hasEnd, "it comes after 'end'");
    Matcher words = STATEMENT.matcher(line);
    if (line.strip().equalsIgnoreCase(END)) {
      hasEnd = true;
    } else if (words.matches()) {
      String name = words.group(1).toLowerCase(Locale.ROOT);
      String value = words.group(2).strip();
      BadInput.require(
          statements.computeIfAbsent(name, _ -> value).equals(value),
          "an earlier line gives another " + name);
    } else {
      BadInput.require(
          words.usePattern(HASH).matches() || words.usePattern(TAGGED_HASH).matches(),
          "it is not a line of sha256sum, nor one of exposure, previous, mjd, band, chip or"
              + " missing with its value");
      String hash = words.group("hash").toLowerCase(Locale.ROOT);
      BadInput.require(
          hashes.computeIfAbsent(pathIn(words), _ -> hash).equals(hash),
          "an earlier line gives that file another hash");
    }
  }

  private Path pathIn(Matcher line) {
    String name =
        line.group("escaped") == null
            ? line.group("name")
            : ESCAPE
                .matcher(line.group("name"))
                .replaceAll(escape -> Matcher.quoteReplacement(escape.group().translateEscapes()));
    BadInput.require(
        !name.startsWith("/") && !name.contains("\0") && !("/" + name + "/").contains("/../"),
        "its path must lead down from the manifest's own folder, so run sha256sum there");
    return FileNames.resolveBytes(FileNames.folderOf(file), name);
  }

  boolean namesAnExposure() {
    return statements.containsKey("exposure");
  }

  /** Throws {@link BadInput} with the reason, if it is none. */
  ExposureManifest manifest() {
    BadInput.require(
        hasEnd, file + " lacks its last line, 'end'; write or copy it again, or delete it");
    BadInput.require(fault.isEmpty(), fault.orElse(""));
    BadInput.require(
        namesAnExposure(),
        file
            + " is a seal of release 4, which does not say which exposure its files are. If they"
            + " are one whole exposure, add the line 'exposure N' with its id at the top, and if"
            + " they are one chip's, 'chip N' too");
    long id = stated("exposure", Long::valueOf).orElseThrow();
    return new ExposureManifest(
        file,
        id,
        stated("previous", Long::valueOf).orElse(id - 1),
        stated("mjd", text -> Heading.checkMjd(Double.parseDouble(text))),
        stated("band", Band::parse),
        statedChips("chip"),
        statedChips("missing"),
        hashes);
  }

  /** Empty if it is none, for whatever reason. */
  Optional<ExposureManifest> manifestIfSound() {
    try {
      return Optional.of(manifest());
    } catch (BadInput _) {
      return Optional.empty();
    }
  }

  private List<Integer> statedChips(String name) {
    return stated(name, text -> Chips.parse(name, text.replaceAll("\\s*,\\s*|\\s+", ",")))
        .map(chips -> chips.stream().boxed().toList())
        .orElse(List.of());
  }

  private <T> Optional<T> stated(String name, Function<String, T> parser) {
    try {
      return Optional.ofNullable(statements.get(name)).map(parser);
    } catch (NumberFormatException _) {
      throw new BadInput("%s: %s '%s' is not a number".formatted(file, name, statements.get(name)));
    } catch (BadInput e) {
      throw new BadInput(file + ": " + e.getMessage());
    }
  }

  static byte[] write(ExposureManifest manifest) {
    StringBuilder text = new StringBuilder("exposure " + manifest.id() + "\n");
    text.append("previous " + manifest.previous() + "\n");
    manifest.mjd().ifPresent(mjd -> text.append("mjd " + mjd + "\n"));
    manifest.band().ifPresent(band -> text.append("band " + band.letter() + "\n"));
    if (!manifest.chips().isEmpty()) {
      text.append("chip " + Chips.format(manifest.chips()) + "\n");
    }
    if (!manifest.missing().isEmpty()) {
      text.append("missing " + Chips.format(manifest.missing()) + "\n");
    }
    String folder = FileNames.bytesOf(FileNames.folderOf(manifest.file()));
    for (Map.Entry<Path, String> listed : manifest.hashes().entrySet()) {
      String name = FileNames.bytesOf(listed.getKey()).substring(folder.length());
      String escaped = name.replace("\\", "\\\\").replace("\n", "\\n").replace("\r", "\\r");
      text.append((escaped.equals(name) ? "" : "\\") + listed.getValue() + "  " + escaped + "\n");
    }
    return (text + END + "\n").getBytes(ISO_8859_1);
  }
}
