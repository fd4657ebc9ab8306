package skytile.telescope;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import skytile.client.Client.SavedExposure;

/**
 * The arrivals that a watcher has seen saved, so that after a restart it need not send them all
 * again. The cluster is the authority: a line counts only while the cluster has the exposure that
 * it names, and a lost line costs one repeat. So the file needs no sync.
 */
final class SentLog {
  /** The last exposure of an arrival. */
  private record Proof(String name, long id, double mjd) {
    boolean isIn(Map<Long, SavedExposure> saved) {
      return saved.containsKey(id) && saved.get(id).mjd() == mjd;
    }
  }

  private static final String LINE =
      "([^%\\s]|%[0-9A-F]{2})++ -?[0-9]+ [0-9]{1,11} [0-9]+\\.[0-9]+ saved";

  private final Path file;
  private final Map<String, Proof> sent = new HashMap<>();

  /** Known once the log has been compared with the cluster. */
  private Optional<Proof> last = Optional.empty();

  SentLog(Path file) throws IOException {
    this.file = file;
    // This ends a torn last line, and shows at once if the file cannot be written.
    append("\n");
    for (String line : Files.readAllLines(file, ISO_8859_1)) {
      if (line.matches(LINE)) {
        List<String> words = List.of(line.split(" ", -1));
        sent.put(
            words.get(0) + " " + words.get(1),
            new Proof(
                URLDecoder.decode(words.get(0), UTF_8),
                Long.parseLong(words.get(2)),
                Double.parseDouble(words.get(3))));
      }
    }
  }

  /** Whether the cluster lacks the last arrival, as it does once a restore has lost any. */
  boolean isAheadOf(SavedExposures register) throws InterruptedException {
    return last.isPresent() && !last.get().isIn(register.from(last.get().id));
  }

  /** Forgets what the cluster does not hold. */
  void forgetUnsaved(SavedExposures register) throws InterruptedException {
    long firstId = sent.values().stream().mapToLong(Proof::id).min().orElse(Long.MAX_VALUE);
    Map<Long, SavedExposure> saved = register.from(firstId);
    sent.values().removeIf(proof -> !proof.isIn(saved));
    last = sent.values().stream().max(Comparator.comparingLong(Proof::id));
  }

  boolean has(Arrival arrival) {
    return sent.containsKey(key(arrival));
  }

  /** The name of the arrival that was saved last, or "". */
  String lastName() {
    return last.map(Proof::name).orElse("");
  }

  void add(Arrival arrival, Numbering.Step step) throws IOException {
    Proof proof = new Proof(arrival.name(), step.id(), step.group().stamp.mjd());
    sent.put(key(arrival), proof);
    last = last.filter(known -> known.id > proof.id).or(() -> Optional.of(proof));
    append(key(arrival) + " " + proof.id + " " + proof.mjd + " saved\n");
  }

  private void append(String text) throws IOException {
    Files.writeString(file, text, StandardOpenOption.CREATE, StandardOpenOption.APPEND);
  }

  private static String key(Arrival arrival) {
    return URLEncoder.encode(arrival.name(), UTF_8) + " " + arrival.fingerprint();
  }
}
