package skytile.telescope;

import static java.nio.charset.StandardCharsets.UTF_8;
import static skytile.telescope.LogFile.ID;
import static skytile.telescope.LogFile.MJD;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.IOException;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import skytile.client.Client;
import skytile.client.Outcome;
import skytile.client.Upload;
import skytile.exposure.Chips;

/**
 * What a sender knows to have been saved under each id. It outlasts a cluster that loses those
 * exposures, and so keeps other alerts from being issued under their ids. For one thread.
 *
 * <p>Its log has these lines. The name is that of a file, and is only for messages.
 *
 * <ul>
 *   <li>{@code SURVEY TIMELINE timeline} says where the lines after it were saved. Release 4 wrote
 *       none.
 *   <li>{@code NAME MJD CHIPS without} gives an exposure's missing chips.
 *   <li>{@code NAME ID MJD HASH content} is an exposure. Up to release 3.0 there was only {@code
 *       NAME FINGERPRINT ID MJD saved}.
 *   <li>{@code NAME ID =UNITS units} gives the survey's units under which its chips were read.
 *   <li>{@code NAME ID RECEIPT receipt} is the cluster's receipt.
 *   <li>{@code NAME ID DIGESTS manifests} names the manifests that need not be read again. Release
 *       4 wrote {@code NAME DIGEST HAS-COVERAGE sealed}.
 * </ul>
 */
public final class Receipts {
  /** The sender of some chips knows the exposure's content only by this. */
  private static final Pattern CONTENT_IN_RECEIPT = Pattern.compile("[0-9a-f]{32}");

  /** The lines between two that name a timeline. */
  private record Run(String survey, Optional<String> timeline, List<String> lines) {}

  private final Optional<LogFile> log;
  private ClusterHistory timelines;

  /** What the cluster must have, unless it has lost exposures and does not know. */
  private final NavigableMap<Long, Sent> standing = new TreeMap<>();

  /**
   * What it lost at a fork. It then takes nothing without a receipt, until it is reopened. An id
   * may have had several exposures, newest first, and nothing here tells a trial's from the
   * survey's.
   */
  private final NavigableMap<Long, List<Sent>> forked = new TreeMap<>();

  private final LongSet manifests = new LongOpenHashSet();

  /** Those of exposures that were lost at a fork. */
  private final LongSet forkedManifests = new LongOpenHashSet();

  /** By id, how many the two sets have. */
  private final Long2IntOpenHashMap manifestCounts = new Long2IntOpenHashMap();

  /** By the name of each entry that release 4 sent, its seal's digest if it had one of its own. */
  private final Map<String, Optional<String>> entriesOfRelease4 = new HashMap<>();

  private final StringBuilder unsynced = new StringBuilder();

  private Receipts(Optional<LogFile> log, ClusterHistory timelines) {
    this.log = log;
    this.timelines = timelines;
  }

  /** Those of this cluster in a log. */
  public static Receipts in(Path file, Client.Status cluster) throws IOException {
    return in(new LogFile(file), cluster);
  }

  static Receipts in(LogFile log, Client.Status cluster) throws IOException {
    Receipts receipts = new Receipts(Optional.of(log), ClusterHistory.in(cluster.json()));
    receipts.load();
    return receipts;
  }

  /** The id that a survey keeps through restores, unless a release before 5 founded it. */
  public static Optional<String> surveyOf(Client.Status cluster) {
    return Optional.of(ClusterHistory.in(cluster.json()).survey())
        .filter(id -> id.matches("[0-9a-f]+") && !id.equals(ClusterHistory.UNNAMED));
  }

  /** Of these logs, the one that a survey which has lost its id wrote before that. */
  public static Optional<Path> formerLogAmong(List<Path> logs, Client.Status cluster)
      throws IOException {
    ClusterHistory history = ClusterHistory.in(cluster.json());
    for (Path log : history.mayHaveLostItsName() ? logs : List.<Path>of()) {
      if (runsIn(new LogFile(log).open()).stream()
          .flatMap(run -> Stream.concat(Stream.of(run.survey), run.timeline.stream()))
          .anyMatch(id -> !id.equals(ClusterHistory.UNNAMED) && history.includes(id))) {
        return Optional.of(log);
      }
    }
    return Optional.empty();
  }

  static Receipts none() {
    return new Receipts(
        Optional.empty(), new ClusterHistory(List.of(new ClusterHistory.Timeline("", 0)), false));
  }

  /** Returns whether the cluster is now another, or on another timeline. */
  boolean follow(Client.Status cluster) throws IOException {
    ClusterHistory now = ClusterHistory.in(cluster.json());
    if (now.equals(timelines)) {
      return false;
    }
    sync();
    ClusterHistory before = timelines;
    timelines = now;
    try {
      load();
    } catch (IOException e) {
      timelines = before;
      throw e;
    }
    return true;
  }

  private void load() throws IOException {
    List<Run> runs = runsIn(log.isPresent() ? log.get().open() : List.of());
    standing.clear();
    forked.clear();
    manifests.clear();
    forkedManifests.clear();
    manifestCounts.clear();
    // What another timeline got while this one was in use, as in a trial restore, was never lost.
    boolean isInUse = timelines.all().size() == 1;
    for (Run run : runs) {
      String timeline = run.timeline.orElse(timelines.current());
      isInUse |= run.timeline.equals(Optional.of(timelines.current()));
      boolean mayBeOurs = run.survey.equals(timelines.survey()) || timelines.mayHaveLostItsName();
      if (mayBeOurs && (timelines.includes(timeline) || !isInUse)) {
        load(run.lines, timelines.sharedThrough(timeline));
      }
    }
    List<String> old = runs.getFirst().lines;
    LogFile.matching(old, "saved", " .*")
        .forEach(line -> entriesOfRelease4.put(LogFile.nameIn(line), Optional.empty()));
    LogFile.matching(old, "sealed", " (?<digest>\\S+) \\w+")
        .forEach(it -> entriesOfRelease4.put(LogFile.nameIn(it), Optional.of(it.group("digest"))));
  }

  private static List<Run> runsIn(List<String> lines) {
    List<Run> runs = new ArrayList<>();
    runs.add(new Run(ClusterHistory.UNNAMED, Optional.empty(), new ArrayList<>()));
    for (String line : lines) {
      String[] words = line.endsWith(" timeline") ? line.split(" ", -1) : new String[0];
      if (words.length != 3) {
        runs.getLast().lines.add(line);
      } else if (!runs.getLast().survey.equals(words[0])
          || !runs.getLast().timeline.equals(Optional.of(words[1]))) {
        runs.add(new Run(words[0], Optional.of(words[1]), new ArrayList<>()));
      }
    }
    return runs;
  }

  private void load(List<String> lines, long standsThrough) {
    Map<String, List<Integer>> missing = new HashMap<>();
    LogFile.matching(lines, "without", MJD + " (?<chips>[-,0-9]*)")
        .forEach(
            line ->
                missing.put(
                    line.group("name") + " " + line.group("mjd"), chipsIn(line.group("chips"))));
    Map<Long, Sent> all = new HashMap<>();
    LogFile.matching(lines, "saved", " -?[0-9]+" + ID + MJD)
        .forEach(line -> all.put(idIn(line), sentIn(line, Optional.empty(), missing)));
    LogFile.matching(lines, "content", ID + MJD + " (?<hash>[0-9a-f]{32})")
        .forEach(it -> all.put(idIn(it), sentIn(it, Optional.of(it.group("hash")), missing)));
    LogFile.matching(lines, "receipt", ID + " (?<receipt>\\S+)")
        .forEach(
            line ->
                all.computeIfPresent(
                    idIn(line), (_, sent) -> sent.with(Optional.of(line.group("receipt")))));
    LogFile.matching(lines, "units", ID + " =(?<units>(?:[^%\\s]|%[0-9A-F]{2})*+)")
        .forEach(
            line ->
                all.computeIfPresent(
                    idIn(line),
                    (_, sent) -> sent.readUnder(URLDecoder.decode(line.group("units"), UTF_8))));
    for (Sent sent : all.values()) {
      if (sent.id() <= standsThrough) {
        standing.put(sent.id(), sent);
      } else {
        forked.computeIfAbsent(sent.id(), _ -> new ArrayList<>()).addFirst(sent);
      }
    }
    LogFile.matching(lines, "manifests", ID + " (?<digests>(?:[0-9a-f]{16})++)")
        .forEach(
            line -> {
              long id = idIn(line);
              String digests = line.group("digests");
              for (int at = 0; at < digests.length(); at += 16) {
                remember(
                    id,
                    HexFormat.fromHexDigitsToLong(digests, at, at + 16),
                    id <= standsThrough ? manifests : forkedManifests);
              }
            });
  }

  private static long idIn(Matcher line) {
    return Long.parseLong(line.group("id"));
  }

  private static List<Integer> chipsIn(String list) {
    return list.isEmpty() ? List.of() : Chips.parse(list).stream().boxed().toList();
  }

  private static Sent sentIn(
      Matcher line, Optional<String> hash, Map<String, List<Integer>> missing) {
    return new Sent(
        LogFile.nameIn(line),
        idIn(line),
        Double.parseDouble(line.group("mjd")),
        hash,
        missing.getOrDefault(line.group("name") + " " + line.group("mjd"), List.of()),
        Optional.empty(),
        Optional.empty());
  }

  /**
   * What was saved under this id. After a fork, one of another time is a new exposure, unless the
   * two differ just as time scales do.
   */
  Optional<Sent> of(long id, double mjd) {
    List<Sent> lost = forked.getOrDefault(id, List.of());
    return Optional.ofNullable(standing.get(id))
        .or(() -> lost.stream().filter(it -> it.isAt(mjd)).findFirst())
        .or(() -> lost.stream().filter(it -> it.isAtInSomeScale(mjd)).findFirst());
  }

  /**
   * A lost exposure that could not come back after a new one of this id and time, since it was
   * saved without that before it. After a fork, one that is older than the new one counts as given
   * up.
   */
  Optional<Sent> shutOutBy(long id, double mjd, long lastSaved) {
    NavigableMap<Long, List<Sent>> lost = lostByIdAfter(lastSaved);
    Map.Entry<Long, List<Sent>> next = lost.ceilingEntry(id);
    if (next == null || next.getKey() == id) {
      return Optional.empty();
    }
    List<Sent> before =
        Optional.ofNullable(lost.lowerEntry(id))
            .map(Map.Entry::getValue)
            .orElse(Stream.ofNullable(standing.get(lastSaved)).toList());
    return next.getValue().stream()
        .filter(it -> standing.containsKey(it.id()) || mjd < it.mjd())
        .filter(it -> before.isEmpty() || before.stream().anyMatch(it::mayFollow))
        .findFirst();
  }

  /** Whether anything was ever saved under this id. */
  boolean has(long id) {
    return standing.containsKey(id) || forked.containsKey(id);
  }

  /** Those that a cluster has lost without knowing, if this is its last id. */
  Collection<Sent> unnoticedAfter(long lastSaved) {
    return standing.tailMap(lastSaved, false).values();
  }

  /** All that it has lost, by rising id. */
  Collection<Sent> lostAfter(long lastSaved) {
    return lostByIdAfter(lastSaved).values().stream().flatMap(List::stream).toList();
  }

  private NavigableMap<Long, List<Sent>> lostByIdAfter(long lastSaved) {
    NavigableMap<Long, List<Sent>> lost = new TreeMap<>(forked.tailMap(lastSaved, false));
    unnoticedAfter(lastSaved).forEach(sent -> lost.put(sent.id(), List.of(sent)));
    return lost;
  }

  /** An upload that follows this id, with the receipts that are known of it and of that. */
  public Upload attach(Upload upload, long previous) {
    return upload
        .with("previous", previous)
        .withReceipts(
            receiptOf(upload.exposureId(), upload.mjd()),
            Optional.ofNullable(standing.get(previous)).flatMap(Sent::receipt));
  }

  public Optional<String> receiptOf(long id, double mjd) {
    return of(id, mjd).flatMap(Sent::receipt);
  }

  /** Notes an exposure that was acknowledged, until the next {@link #sync}. */
  public void add(String name, Upload upload, Outcome.Saved saved) {
    add(name, upload, saved, Optional.empty());
  }

  /** The same with the units that it was read under, which no hash tells of only some chips. */
  void add(String name, Upload upload, Outcome.Saved saved, Optional<String> units) {
    Matcher hash = CONTENT_IN_RECEIPT.matcher(saved.receipt().orElse(""));
    Sent known = standing.get(upload.exposureId());
    if (!hash.find() || (known != null && known.receipt().equals(saved.receipt()))) {
      return;
    }
    // A node of release 4 does not repeat the missing chips in its answer.
    List<Integer> missing =
        saved.missingChips().isEmpty()
            ? chipsIn(upload.parameters().getOrDefault("missingChips", ""))
            : saved.missingChips();
    Sent sent =
        new Sent(
            name,
            upload.exposureId(),
            upload.mjd(),
            Optional.of(hash.group()),
            missing,
            saved.receipt(),
            units);
    standing.put(sent.id(), sent);
    if (!missing.isEmpty()) {
      unsynced.append(LogFile.line(name, sent.mjd(), Chips.format(missing), "without"));
    }
    unsynced.append(LogFile.line(name, sent.id(), sent.mjd(), hash.group(), "content"));
    sent.units()
        .map(it -> LogFile.line(name, sent.id(), "=" + URLEncoder.encode(it, UTF_8), "units"))
        .ifPresent(unsynced::append);
    sent.receipt().ifPresent(it -> unsynced.append(LogFile.line(name, sent.id(), it, "receipt")));
  }

  /** Notes that the exposure of these manifests is saved, until the next {@link #sync}. */
  void add(List<ExposureManifest> ofOne) {
    StringBuilder digests = new StringBuilder();
    for (ExposureManifest manifest : ofOne) {
      if (remember(manifest.id(), manifest.digest(), manifests)) {
        digests.append(HexFormat.of().toHexDigits(manifest.digest()));
      }
    }
    if (!digests.isEmpty()) {
      ExposureManifest first = ofOne.getFirst();
      unsynced.append(
          LogFile.line(FileNames.nameOf(first.file()), first.id(), digests, "manifests"));
    }
  }

  private boolean remember(long id, long digest, LongSet among) {
    if (!wasAcknowledged(digest)) {
      manifestCounts.addTo(id, 1);
    }
    return among.add(digest);
  }

  private boolean wasAcknowledged(long digest) {
    return manifests.contains(digest) || forkedManifests.contains(digest);
  }

  /** Of one id's manifests, those that were acknowledged, if all such are here, and others too. */
  Optional<List<ExposureManifest>> acknowledgedAmong(List<ExposureManifest> ofOne) {
    List<ExposureManifest> some =
        ofOne.stream().filter(it -> wasAcknowledged(it.digest())).toList();
    long count = some.stream().mapToLong(ExposureManifest::digest).distinct().count();
    return Optional.of(some)
        .filter(
            _ ->
                count > 0
                    && some.size() < ofOne.size()
                    && count == manifestCounts.get(ofOne.getFirst().id()));
  }

  boolean hasManifest(long digest) {
    return manifests.contains(digest);
  }

  /** Whether a watcher of release 4 sent the entry of this name, by this seal or by none. */
  boolean hasEntry(String name, Optional<String> sealDigest) {
    Optional<String> logged = entriesOfRelease4.get(name);
    return logged != null
        && (logged.isEmpty() || sealDigest.isEmpty() || logged.equals(sealDigest));
  }

  /** Each batch names its timeline, since several senders may share the log. */
  public void sync() throws IOException {
    if (log.isPresent() && !unsynced.isEmpty()) {
      log.get()
          .append(LogFile.line(timelines.survey(), timelines.current(), "timeline") + unsynced);
    }
    unsynced.setLength(0);
  }

  String describe(Sent lost) {
    return ("the cluster has lost exposure %s, which was sent from %s with mjd %s, and this is not"
            + " what was saved. Send those files again as they were, with the same options, and"
            + " repeat any 'skytile units' that was lost too. If an earlier release read them"
            + " otherwise, send them with that.%s")
        .formatted(lost.id(), lost.name(), lost.mjd(), lastResort());
  }

  /** The refusal, with the way on if these receipts are what stands in the way. */
  public Outcome.Refused withRemedy(Outcome.Refused refused) {
    String message = refused.message();
    if (refused.status() == 400 && message.contains("whole text of a receipt")) {
      message +=
          "\nThe exposure is not at fault: keep it. Either the cluster runs an earlier release than"
              + " the one that gave that receipt, or its line in the sender's log is damaged. See"
              + " \"Going back\" in docs/operators/upgrading.md.";
    } else if (refused.status() == 409
        && !refused.awaitsReopen()
        && message.toLowerCase(Locale.ROOT).contains("receipt")
        && !message.contains("jump")) {
      message += lastResort();
    }
    return new Outcome.Refused(refused.status(), message, refused.awaitsReopen());
  }

  String lastResort() {
    return log.map(
            it ->
                ("%nTo issue other alerts under the same ids, which stops subscribers and mirrors"
                        + " that have the old ones, delete %s and start again.")
                    .formatted(it.names()))
        .orElse("");
  }
}
