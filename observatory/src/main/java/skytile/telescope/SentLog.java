package skytile.telescope;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Instant;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import skytile.client.Client.SavedExposure;
import skytile.exposure.ContentHash;
import skytile.exposure.Exposure;
import skytile.table.ExposureStamp;

/**
 * The arrivals that a watcher has seen saved, so that after a restart it need not send them all
 * again, and after a restore it sends just what was lost. The cluster is the authority: an arrival
 * counts as sent only while the cluster has its last exposure, and a lost line costs one repeat. So
 * the file needs no sync.
 *
 * <p>An arrival has a line {@code NAME ID MJD HASH content} for each exposure, and then {@code NAME
 * FINGERPRINT ID MJD FILES OWN-ID CAME saved}. Up to release 3.0 it had only {@code NAME
 * FINGERPRINT ID MJD saved}.
 */
final class SentLog {
  /**
   * An arrival, by its last exposure.
   *
   * @param files the fingerprint of its tables at any depth
   * @param ownId the id that its tables give
   */
  record Proof(String name, long id, double mjd, OptionalLong files, long ownId, Instant came) {
    /** With no more than an old line says. */
    static Proof bare(String name, long id, double mjd) {
      return new Proof(name, id, mjd, OptionalLong.empty(), ExposureStamp.NO_ID, Instant.MAX);
    }

    boolean isIn(Map<Long, SavedExposure> saved) {
      return saved.containsKey(id) && saved.get(id).mjd() == mjd;
    }
  }

  /** What was saved under an id. For an old line, its arrival's fingerprint stands in as a hash. */
  record Content(String name, long id, double mjd, String hash) {
    static Content of(Arrival arrival, Exposure exposure) {
      ContentHash hash = ContentHash.of(exposure);
      return new Content(
          arrival.name(),
          exposure.id(),
          exposure.mjd(),
          HexFormat.of().toHexDigits(hash.high()) + HexFormat.of().toHexDigits(hash.low()));
    }
  }

  private static final String NAME = "(?<name>(?:[^%\\s]|%[0-9A-F]{2})++)";
  private static final String EXPOSURE = " (?<id>[0-9]{1,11}) (?<mjd>[0-9]+\\.[0-9]+)";
  private static final Pattern CONTENT =
      Pattern.compile(NAME + EXPOSURE + " (?<hash>[0-9a-f]{32}) content");
  private static final Pattern SAVED =
      Pattern.compile(
          NAME
              + " (?<paths>-?[0-9]+)"
              + EXPOSURE
              + "(?: (?<files>-?[0-9]+) (?<own>-?[0-9]+) (?<came>[-0-9]+T[0-9:.]+Z))? saved");

  private final Path file;
  private final Map<String, Proof> sent = new HashMap<>();

  /** This outlasts a restore. */
  private final NavigableMap<Long, Content> contents = new TreeMap<>();

  /** Known once the log has been compared with the cluster. */
  private Optional<Proof> last = Optional.empty();

  SentLog(Path file) throws IOException {
    this.file = file;
    // This ends a torn last line, and shows at once if the file cannot be written.
    append("\n");
    Files.readAllLines(file, ISO_8859_1).forEach(this::replay);
  }

  private void replay(String text) {
    Matcher line = (text.endsWith("content") ? CONTENT : SAVED).matcher(text);
    if (!line.matches()) {
      return;
    }
    String name = URLDecoder.decode(line.group("name"), UTF_8);
    long id = Long.parseLong(line.group("id"));
    double mjd = Double.parseDouble(line.group("mjd"));
    if (text.endsWith("content")) {
      contents.put(id, new Content(name, id, mjd, line.group("hash")));
      return;
    }
    String key = line.group("name") + " " + line.group("paths");
    if (line.group("files") == null) {
      sent.put(key, Proof.bare(name, id, mjd));
      // A later line for the same exposure may be of the arrival with a late coverage.
      contents.merge(
          id,
          new Content(name, id, mjd, line.group("paths")),
          (first, next) -> first.mjd == mjd ? first : next);
    } else {
      OptionalLong files = OptionalLong.of(Long.parseLong(line.group("files")));
      long ownId = Long.parseLong(line.group("own"));
      sent.put(key, new Proof(name, id, mjd, files, ownId, Instant.parse(line.group("came"))));
    }
  }

  /** Whether the cluster lacks the last arrival, as it does once a restore has lost any. */
  boolean isAheadOf(SavedExposures register) throws InterruptedException {
    return last.isPresent() && !last.get().isIn(register.from(last.get().id));
  }

  /** Takes what the cluster does not hold for unsent. */
  void forgetUnsaved(SavedExposures register) throws InterruptedException {
    long firstId = sent.values().stream().mapToLong(Proof::id).min().orElse(Long.MAX_VALUE);
    Map<Long, SavedExposure> saved = register.from(firstId);
    sent.values().removeIf(proof -> !proof.isIn(saved));
    last = sent.values().stream().max(Comparator.comparingLong(Proof::id));
  }

  boolean has(Arrival arrival) {
    return sent.containsKey(key(arrival));
  }

  /** The id of its last exposure, or 0. */
  long idOf(Arrival arrival) {
    Proof proof = sent.get(key(arrival));
    return proof == null ? 0 : proof.id;
  }

  /**
   * Takes a subfolder for unsent if a table in it was written, which its own time does not show.
   */
  void forgetIfChanged(Arrival arrival) throws IOException {
    long files = Arrival.fingerprint(arrival.tablesAndMissing());
    sent.computeIfPresent(
        key(arrival), (_, proof) -> proof.files.orElse(files) == files ? proof : null);
  }

  /** The arrival that was saved last. With none, its name is "". */
  Proof last() {
    return last.orElseGet(() -> Proof.bare("", 0, 0));
  }

  /** Whether all that is new to the cluster was saved once before. */
  boolean wasLost(Numbering plan) {
    return contents.containsKey(plan.fresh().getLast().id());
  }

  /**
   * The exposure that the cluster has lost, and that these would replace or pass. Its alerts are
   * out, so others must not be issued under their ids.
   *
   * @param fingerprint of the arrival's paths that were read
   */
  Optional<Content> contradicted(Arrival arrival, long fingerprint, Staged staged, Numbering plan) {
    for (Numbering.Step step : plan.fresh()) {
      Optional<Content> lost =
          Optional.ofNullable(contents.higherEntry(step.previous()))
              .map(Map.Entry::getValue)
              .filter(next -> next.id <= step.id() || next.mjd == step.group().stamp.mjd())
              .filter(
                  next ->
                      next.id != step.id()
                          || next.mjd != step.group().stamp.mjd()
                          || !(next.hash.equals(Long.toString(fingerprint))
                              || next.hash.equals(
                                  Content.of(arrival, staged.exposure(step.group(), step.id()))
                                      .hash)));
      if (lost.isPresent()) {
        return lost;
      }
    }
    return Optional.empty();
  }

  void add(Arrival arrival, Proof proof, Collection<Content> exposures) throws IOException {
    sent.put(key(arrival), proof);
    last = last.filter(known -> known.id > proof.id).or(() -> Optional.of(proof));
    StringBuilder lines = new StringBuilder();
    for (Content each : exposures) {
      contents.put(each.id, each);
      lines.append(
          line(URLEncoder.encode(each.name, UTF_8), each.id, each.mjd, each.hash, "content"));
    }
    append(
        lines
            + line(
                key(arrival),
                proof.id,
                proof.mjd,
                proof.files.orElseThrow(),
                proof.ownId,
                proof.came,
                "saved"));
  }

  private static String line(Object... words) {
    return Stream.of(words).map(String::valueOf).collect(Collectors.joining(" ", "", "\n"));
  }

  private void append(String text) throws IOException {
    Files.writeString(file, text, StandardOpenOption.CREATE, StandardOpenOption.APPEND);
  }

  private static String key(Arrival arrival) {
    return URLEncoder.encode(arrival.name(), UTF_8) + " " + arrival.fingerprint();
  }
}
