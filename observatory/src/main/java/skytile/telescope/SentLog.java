package skytile.telescope;

import static skytile.telescope.LogFile.ID;
import static skytile.telescope.LogFile.MJD;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.stream.Stream;
import skytile.client.Client.SavedExposure;
import skytile.exposure.Chips;
import skytile.table.ExposureStamp;

/**
 * The arrivals that a watcher has seen saved, so that after a restart it need not send them all
 * again, and after a restore it sends just what was lost. The cluster is the authority: an arrival
 * counts as sent only while the cluster has its last exposure.
 *
 * <p>Beside those of its {@link Receipts}, an arrival has these lines:
 *
 * <ul>
 *   <li>{@code NAME MJD CHIPS without}, written before it is sent without those chips;
 *   <li>{@code NAME CHIPS TIME lacked}, also written before, so that the alarm outlasts a restart;
 *   <li>{@code NAME DIGEST HAS-COVERAGE sealed}, for its own seal;
 *   <li>{@code NAME FINGERPRINT ID MJD FILES OWN-ID CAME saved}, which up to release 3.0 ended
 *       after the MJD.
 * </ul>
 *
 * <p>The lines {@code LAYOUT CHIPS held} and {@code FORM divided} are the {@link WidestTables}.
 */
final class SentLog {
  /**
   * An arrival, by its last exposure.
   *
   * @param files the fingerprint of its tables at any depth, but for chips that it went without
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

  /** The time tells the exposure from a later one of the same name. */
  record Choice(double mjd, List<Integer> chips) {
    static final Choice NONE = new Choice(0, List.of());
  }

  private record NameAndTime(String name, double mjd) {}

  private record Key(String name, long fingerprint) {
    static Key of(Arrival arrival) {
      return new Key(arrival.name(), arrival.fingerprint());
    }
  }

  /** Enough to show which of their numbers counts. */
  private static final int EARLIER_NAMES = 5000;

  final Receipts receipts;
  final WidestTables precedents = new WidestTables();
  private final LogFile log;
  private final Map<Key, Proof> sent = new HashMap<>();
  private final Map<String, Proof> newestByName = new HashMap<>();
  private final NavigableMap<Long, String> namesByLastId = new TreeMap<>();
  private final Map<String, Choice> choices = new HashMap<>();
  private final Map<NameAndTime, List<Integer>> missingChips = new HashMap<>();
  private final Map<String, String> seals = new HashMap<>();
  private final Map<Integer, Instant> lastLacked = new HashMap<>();

  /** Known once the log has been compared with the cluster. */
  private Optional<Proof> last = Optional.empty();

  SentLog(Path file) throws IOException {
    log = new LogFile(file);
    List<String> lines = log.open();
    receipts = new Receipts(Optional.of(log), lines);
    String more = "(?: (?<files>-?[0-9]+) (?<own>-?[0-9]+) (?<came>[-0-9]+T[0-9:.]+Z))?";
    LogFile.matching(lines, "saved", " (?<paths>-?[0-9]+)" + ID + MJD + more)
        .forEach(line -> put(Long.parseLong(line.group("paths")), proofIn(line)));
    LogFile.matching(lines, "without", MJD + " (?<chips>[-,0-9]*)")
        .forEach(
            line ->
                put(LogFile.nameIn(line), Double.parseDouble(line.group("mjd")), choiceIn(line)));
    LogFile.matching(lines, "lacked", " (?<chips>[-,0-9]+) (?<time>[-0-9]+T[0-9:.]+Z)")
        .forEach(
            line -> {
              Instant time = Instant.parse(line.group("time"));
              Chips.parse(line.group("chips")).stream().forEach(chip -> lastLacked.put(chip, time));
            });
    LogFile.matching(lines, "held", " (?<chips>[-,0-9]+)")
        .forEach(line -> precedents.add(LogFile.nameIn(line), Chips.parse(line.group("chips"))));
    LogFile.matching(lines, "divided", "").map(LogFile::nameIn).forEach(precedents::addDividing);
    LogFile.matching(lines, "sealed", " (?<digest>\\S+) (?<coverage>true|false)")
        .forEach(line -> seals.put(LogFile.nameIn(line), line.group("digest")));
  }

  private static Proof proofIn(Matcher line) {
    String name = LogFile.nameIn(line);
    long id = Long.parseLong(line.group("id"));
    double mjd = Double.parseDouble(line.group("mjd"));
    if (line.group("files") == null) {
      return Proof.bare(name, id, mjd);
    }
    OptionalLong files = OptionalLong.of(Long.parseLong(line.group("files")));
    long ownId = Long.parseLong(line.group("own"));
    return new Proof(name, id, mjd, files, ownId, Instant.parse(line.group("came")));
  }

  private static Choice choiceIn(Matcher line) {
    return line.group("chips").isEmpty()
        ? Choice.NONE
        : new Choice(
            Double.parseDouble(line.group("mjd")),
            Chips.parse(line.group("chips")).stream().boxed().toList());
  }

  private void put(long fingerprint, Proof proof) {
    sent.put(new Key(proof.name, fingerprint), proof);
    newestByName.put(proof.name, proof);
    namesByLastId.put(proof.id, proof.name);
  }

  private void put(String name, double mjd, Choice choice) {
    choices.put(name, choice);
    missingChips.put(new NameAndTime(name, mjd), choice.chips);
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
    newestByName.values().removeIf(proof -> !proof.isIn(saved));
    last = sent.values().stream().max(Comparator.comparingLong(Proof::id));
  }

  String fileName() {
    return FileNames.nameOf(log.file());
  }

  boolean has(Arrival arrival) {
    return sent.containsKey(Key.of(arrival));
  }

  /** The id of its last exposure, or 0. */
  long idOf(Arrival arrival) {
    Proof proof = sent.get(Key.of(arrival));
    return proof == null ? 0 : proof.id;
  }

  /**
   * Judges by its tables whether it is what was sent. A subfolder's own time does not show that a
   * table was written, and moves for a seal or a late chip.
   */
  void compare(Arrival arrival) throws IOException {
    Proof proof = sent.getOrDefault(Key.of(arrival), newestByName.get(arrival.name()));
    if (proof != null && proof.files.isPresent()) {
      if (proof.files.getAsLong() == arrival.fingerprintWithout(choiceFor(arrival).chips)) {
        sent.put(Key.of(arrival), proof);
      } else {
        sent.remove(Key.of(arrival));
      }
    }
  }

  /** Of the arrival that brought this exposure. */
  Optional<String> nameOf(long id) {
    return Optional.ofNullable(namesByLastId.ceilingEntry(id)).map(Map.Entry::getValue);
  }

  /** Of the latest arrivals, in the order of their saving. They end with the {@link #last}. */
  List<String> lastNames() {
    Stream<String> earlier = namesByLastId.headMap(last().id, false).reversed().values().stream();
    return Stream.concat(Stream.of(last().name), earlier.limit(EARLIER_NAMES)).toList().reversed();
  }

  /** Whether an arrival of this name is saved. */
  boolean knows(String name) {
    return newestByName.containsKey(name);
  }

  /** Those of its files that were there, as they are, when an arrival of its name was sent. */
  List<Path> unchangedSinceSent(Arrival arrival, List<Path> files) throws IOException {
    Proof proof = newestByName.get(arrival.name());
    List<Path> unchanged = new ArrayList<>();
    for (Path file : files) {
      if (proof != null && proof.files.isPresent() && !FileTimes.isWrittenSince(file, proof.came)) {
        unchanged.add(file);
      }
    }
    return unchanged;
  }

  /** Whether the exposure of just this seal is saved. */
  boolean hasSealed(Arrival arrival, Seal seal) {
    return knows(arrival.name()) && seal.digest().equals(seals.get(arrival.name()));
  }

  boolean hasASealOf(String name) {
    return seals.containsKey(name);
  }

  /** The arrival that was saved last. With none, its name is "". */
  Proof last() {
    return last.orElseGet(() -> Proof.bare("", 0, 0));
  }

  Choice choiceFor(Arrival arrival) {
    return choiceFor(arrival.name());
  }

  Choice choiceFor(String name) {
    return choices.getOrDefault(name, Choice.NONE);
  }

  /** Those that it was sent without, whatever has had its name since. */
  List<Integer> missingChipsOf(Receipts.Content exposure) {
    return missingChips.getOrDefault(new NameAndTime(exposure.name(), exposure.mjd()), List.of());
  }

  /** Returns once it is on the disk. */
  void choose(Arrival arrival, double mjd, List<Integer> chips) throws IOException {
    Choice choice = chips.isEmpty() ? Choice.NONE : new Choice(mjd, chips);
    if (!choice.equals(choiceFor(arrival))) {
      log.append(LogFile.line(arrival.name(), mjd, Chips.format(chips), "without"));
      put(arrival.name(), mjd, choice);
    }
  }

  void note(WidestTables seen) throws IOException {
    for (Map.Entry<String, BitSet> each : seen.widestByLayout().entrySet()) {
      if (precedents.add(each.getKey(), each.getValue())) {
        String chips = Chips.format(each.getValue().stream().boxed().toList());
        log.append(LogFile.line(each.getKey(), chips, "held"));
      }
    }
    for (String form : seen.dividingForms()) {
      if (precedents.addDividing(form)) {
        log.append(LogFile.line(form, "divided"));
      }
    }
  }

  void noteLack(Arrival arrival, List<Integer> chips) throws IOException {
    log.append(LogFile.line(arrival.name(), Chips.format(chips), Instant.now(), "lacked"));
  }

  /** When an earlier run last went without each chip. */
  Map<Integer, Instant> lastLacked() {
    return lastLacked;
  }

  void add(Arrival arrival, Proof proof, Optional<Seal> seal) throws IOException {
    String lines = "";
    if (seal.isPresent()) {
      boolean listsCoverage = seal.get().hashes().keySet().stream().anyMatch(FileNames::isCoverage);
      seals.put(arrival.name(), seal.get().digest());
      lines = LogFile.line(arrival.name(), seal.get().digest(), listsCoverage, "sealed");
    }
    log.append(
        lines
            + LogFile.line(
                arrival.name(),
                arrival.fingerprint(),
                proof.id,
                proof.mjd,
                proof.files.orElseThrow(),
                proof.ownId,
                proof.came,
                "saved"));
    put(arrival.fingerprint(), proof);
    last = last.filter(known -> known.id > proof.id).or(() -> Optional.of(proof));
  }
}
