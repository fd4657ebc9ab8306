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
import skytile.client.Client.SavedExposure;

/**
 * The arrivals that a watcher has seen saved, so that after a restart it need not send them all
 * again. The cluster is the authority: a line counts only while the cluster has the exposure that
 * it names, and a lost line costs one repeat. So the file needs no sync.
 */
final class SentLog {
  /** The last exposure of an arrival. */
  private record Proof(String name, long id, double mjd) {}

  private static final String LINE =
      "([^%\\s]|%[0-9A-F]{2})++ -?[0-9]+ [0-9]{1,11} [0-9]+\\.[0-9]+ saved";

  private final Path file;
  private final Map<String, Proof> sent = new HashMap<>();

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

  /** Forgets what the cluster does not hold, as after a restore, and says if there was any. */
  boolean forgetUnsaved(SavedExposures register) throws InterruptedException {
    long firstId = sent.values().stream().mapToLong(Proof::id).min().orElse(Long.MAX_VALUE);
    Map<Long, SavedExposure> saved = register.from(firstId);
    return sent.values()
        .removeIf(proof -> !saved.containsKey(proof.id) || saved.get(proof.id).mjd() != proof.mjd);
  }

  boolean has(Arrival arrival) {
    return sent.containsKey(key(arrival));
  }

  /** The name of the arrival that was saved last, or "". */
  String lastName() {
    return sent.values().stream()
        .max(Comparator.comparingLong(Proof::id))
        .map(Proof::name)
        .orElse("");
  }

  void add(Arrival arrival, Numbering.Step last) throws IOException {
    Proof proof = new Proof(arrival.name(), last.id(), last.group().stamp.mjd());
    sent.put(key(arrival), proof);
    append(key(arrival) + " " + proof.id + " " + proof.mjd + " saved\n");
  }

  private void append(String text) throws IOException {
    Files.writeString(file, text, StandardOpenOption.CREATE, StandardOpenOption.APPEND);
  }

  private static String key(Arrival arrival) {
    return URLEncoder.encode(arrival.name(), UTF_8) + " " + arrival.fingerprint();
  }
}
