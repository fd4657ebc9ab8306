package skytile.telescope;

import static skytile.telescope.LogFile.ID;
import static skytile.telescope.LogFile.MJD;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Collection;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.stream.Stream;
import skytile.client.Upload;
import skytile.exposure.Column;
import skytile.exposure.ContentHash;
import skytile.exposure.Exposure;
import skytile.exposure.Rider;

/**
 * What a sender knows to have been saved under each id. It outlasts a cluster that loses those
 * exposures, and so keeps other alerts from being issued under their ids.
 *
 * <p>An exposure has the lines {@code NAME ID MJD HASH content} and {@code NAME ID RECEIPT
 * receipt}. Release 3.1 wrote only the first, and earlier ones only {@code NAME FINGERPRINT ID MJD
 * saved}.
 */
public final class Receipts {
  /** For a line of the oldest kind, the fingerprint of its files stands in as a hash. */
  record Content(String name, long id, double mjd, String hash) {
    static Content of(String name, Exposure exposure) {
      ContentHash hash = ContentHash.of(exposure);
      return new Content(
          name,
          exposure.id(),
          exposure.mjd(),
          HexFormat.of().toHexDigits(hash.high()) + HexFormat.of().toHexDigits(hash.low()));
    }
  }

  private final Optional<LogFile> log;
  private final NavigableMap<Long, Content> contents = new TreeMap<>();
  private final Map<Long, String> receipts = new HashMap<>();

  /** A link to an entry, a copy or a rename gives its exposures a further name. */
  private final Map<Long, String> firstNames = new HashMap<>();

  private final StringBuilder unsynced = new StringBuilder();

  Receipts(Optional<LogFile> log, List<String> lines) {
    this.log = log;
    // A later line for the same exposure may be of its files with a late coverage.
    LogFile.matching(lines, "saved", " (?<hash>-?[0-9]+)" + ID + MJD)
        .map(Receipts::contentIn)
        .forEach(
            next ->
                put(contents.merge(next.id, next, (one, _) -> one.mjd == next.mjd ? one : next)));
    LogFile.matching(lines, "content", ID + MJD + " (?<hash>[0-9a-f]{32})")
        .map(Receipts::contentIn)
        .forEach(this::put);
    LogFile.matching(lines, "receipt", ID + " (?<receipt>\\S+)")
        .forEach(line -> receipts.put(Long.valueOf(line.group("id")), line.group("receipt")));
  }

  /** Those of a log. With none, they last for one run. */
  public static Receipts in(Optional<Path> file) throws IOException {
    Optional<LogFile> log = file.map(LogFile::new);
    return new Receipts(log, log.isPresent() ? log.get().open() : List.of());
  }

  private static Content contentIn(Matcher line) {
    return new Content(
        LogFile.nameIn(line),
        Long.parseLong(line.group("id")),
        Double.parseDouble(line.group("mjd")),
        line.group("hash"));
  }

  /** An upload that follows this id, with the receipts that are known of it and of that. */
  public Upload attach(Upload upload, long previous) {
    return upload
        .with("previous", previous)
        .withReceipts(
            Optional.ofNullable(receipts.get(upload.exposureId())),
            Optional.ofNullable(receipts.get(previous)));
  }

  /** Notes an exposure that was acknowledged, until the next {@link #sync}. */
  public void add(String name, Exposure exposure, Optional<String> receipt) {
    add(Content.of(name, exposure), receipt);
  }

  void add(Content content, Optional<String> receipt) {
    if (!content.equals(contents.get(content.id))) {
      put(content);
      unsynced.append(LogFile.line(content.name, content.id, content.mjd, content.hash, "content"));
    }
    if (receipt.isPresent() && !receipt.get().equals(receipts.put(content.id, receipt.get()))) {
      unsynced.append(LogFile.line(content.name, content.id, receipt.get(), "receipt"));
    }
  }

  private void put(Content content) {
    contents.put(content.id, content);
    firstNames.putIfAbsent(content.id, content.name);
  }

  public void sync() throws IOException {
    if (log.isPresent() && !unsynced.isEmpty()) {
      log.get().append(unsynced.toString());
    }
    unsynced.setLength(0);
  }

  /** Those that a cluster has lost, if this is its last id. */
  Collection<Content> after(long lastSaved) {
    return contents.tailMap(lastSaved, false).values();
  }

  /**
   * The lowest id after this that each of these names had. It stops at an id that none of them had,
   * since an entry whose name the log lacks may hold that.
   */
  Map<String, Long> firstIdsAfter(long lastSaved, Set<String> present) {
    Map<String, Long> ids = new HashMap<>();
    for (long id = lastSaved + 1; ; id++) {
      String name = firstNames.get(id);
      if (name == null || !present.contains(name)) {
        return ids;
      }
      ids.putIfAbsent(name, id);
    }
  }

  /** The name that the log has for an id, which may be a watcher's, or else this file's. */
  public String nameFor(long id, Path file) {
    Content known = contents.get(id);
    return known == null ? FileNames.nameOf(file) : known.name;
  }

  /** The columns that took effect with an exposure, if its receipt is known. */
  Optional<List<Column>> newColumns(long id) {
    return Optional.ofNullable(receipts.get(id))
        .map(
            receipt ->
                Stream.of(receipt.split("\\.", -1))
                    .flatMap(part -> Rider.NewColumn.in(part).stream())
                    .toList());
  }

  public boolean hasReceipt(long id) {
    return receipts.containsKey(id);
  }

  boolean has(long id) {
    return contents.containsKey(id);
  }

  /**
   * The exposure that the cluster has lost, and that these would replace or pass.
   *
   * @param fingerprint of the paths that were read
   */
  Optional<Content> contradicted(Staged staged, Numbering plan, long fingerprint) {
    for (Numbering.Step step : plan.fresh()) {
      double mjd = step.group().stamp.mjd();
      Optional<Content> lost =
          Optional.ofNullable(contents.higherEntry(step.previous()))
              .map(Map.Entry::getValue)
              .filter(next -> next.id <= step.id() || next.mjd == mjd)
              .filter(
                  next ->
                      next.id != step.id()
                          || next.mjd != mjd
                          || !(canBeGiven(next.hash, staged, step)
                              || next.hash.equals(Long.toString(fingerprint))));
      if (lost.isPresent()) {
        return lost;
      }
    }
    return Optional.empty();
  }

  /** Where its files do not have this hash, they are from now on read as release 4.0 read them. */
  private static boolean canBeGiven(String hash, Staged staged, Numbering.Step step) {
    return hash.equals(Content.of("", staged.exposure(step.group(), step.id())).hash)
        || (step.group().revertToVersion4() && canBeGiven(hash, staged, step));
  }

  String describe(Content lost) {
    return ("the cluster has lost exposure %s, which was sent from %s with mjd %s, and this is not"
            + " what was saved. Put those files back as they were, or, if an earlier release read"
            + " them otherwise, send them with that.%s")
        .formatted(lost.id, lost.name, lost.mjd, lastResort());
  }

  String lastResort() {
    return log.map(
            it ->
                ("%nTo issue other alerts under the same ids, which stops subscribers and mirrors"
                        + " that have the old ones, delete %s and start again.")
                    .formatted(it.file()))
        .orElse("");
  }
}
