package skytile.telescope;

import static skytile.telescope.Hold.waitIf;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import skytile.world.BadInput;

/**
 * The arrivals of a watched folder that are not known to be saved, and their order. For one thread.
 */
final class EntryQueue {
  /** So many arrivals settle side by side, so that a backlog does not wait for each in turn. */
  private static final int LOOK_AHEAD = 1024;

  /** The last arrivals sent are examined in depth, since a folder's time misses some changes. */
  private static final int STILL_WATCHED = 3;

  static final String NO_DETECTIONS =
      "its detections have not come, and could not be saved after the later ones. If they never"
          + " will, delete what is there of it.";

  /** Not in the log, but before one that is saved. They are compared when there is time. */
  final Set<String> unconfirmed = new HashSet<>();

  /** They hold nothing new, and may be what is left of a saved exposure. Others may pass them. */
  final Set<String> remnants = new HashSet<>();

  /** Those that are saved and have only lost files since, with the fingerprint of the rest. */
  final Map<String, Long> thinned = new HashMap<>();

  private final Path folder;
  private final boolean allowsGaps;
  private final Optional<Duration> settle;
  private final SentLog sent;
  private final Stillness stillness;
  private final LateChips lateChips;
  private final IngestOutput output;
  private final FolderIndex index;
  private final Set<Path> ignored = new HashSet<>();

  /** Retired arrivals that may have subfolders. The one longest without a look is first. */
  private final SequencedMap<String, Arrival> nested = new LinkedHashMap<>();

  /** They are next by their counters, though others' names sort before theirs. */
  private final Set<String> first = new HashSet<>();

  private long lastSaved;

  EntryQueue(
      Path folder,
      boolean allowsGaps,
      Optional<Duration> settle,
      SentLog sent,
      Stillness stillness,
      LateChips lateChips,
      IngestOutput output) {
    this.folder = folder;
    this.allowsGaps = allowsGaps;
    this.settle = settle;
    this.sent = sent;
    this.stillness = stillness;
    this.lateChips = lateChips;
    this.output = output;
    index = new FolderIndex(folder);
  }

  /** Forgets what was passed over, as after a restore, and returns every arrival in the folder. */
  List<Arrival> reopenAll(long lastOfTheCluster) throws IOException {
    lastSaved = lastOfTheCluster;
    thinned.clear();
    unconfirmed.clear();
    remnants.clear();
    first.clear();
    nested.clear();
    index.reopenAll();
    return Arrival.among(index.listing().named());
  }

  /** It is not examined again until it changes. */
  void retire(Arrival arrival) throws IOException {
    index.retire(arrival.pathsAndSeals());
  }

  Inbox look() throws IOException {
    examineOneInDepth();
    Listing listing = index.listing();
    for (Path path : listing.named()) {
      if (!FileNames.isSkipped(path) && !FileNames.isSeal(path) && !Arrival.isSendable(path)) {
        if (ignored.add(path)) {
          output.note("ignoring " + FileNames.nameOf(path) + ", which is not named as a table");
        }
        index.retire(List.of(path));
      }
    }
    List<Path> skips = listing.named().stream().filter(FileNames::isSkipped).toList();
    List<Path> temporary = new ArrayList<>(listing.temporary());
    temporary.removeIf(
        path ->
            FileNames.nameOf(path).startsWith(sent.fileName())
                || isOfALateChip(Listing.finalPath(path)));
    List<Arrival> all = new ArrayList<>();
    for (Arrival each : Arrival.among(listing.named())) {
      if (each.paths().isEmpty() && isSpent(each, skips)) {
        retire(each);
        continue;
      }
      all.add(each.with(temporary));
      temporary.removeAll(all.getLast().unfinished());
      if (!sent.has(each) || (sent.hasASealOf(each.name()) && !hasTheSealThatWasSent(each))) {
        sent.compare(each);
      }
    }
    retireTheSent(all);
    List<Arrival> unsent = all.stream().filter(each -> !sent.has(each)).toList();
    Set<String> names = unsent.stream().map(Arrival::name).collect(Collectors.toSet());
    remnants.retainAll(names);
    first.retainAll(names);
    thinned.keySet().retainAll(names);
    return new Inbox(
        unsent,
        temporary.stream().map(this::byItself).toList(),
        skips,
        sent.last(),
        sent.lastNames());
  }

  /** An entry's own time does not move when a late file comes into a chip's folder. */
  private void examineOneInDepth() throws IOException {
    if (nested.isEmpty()) {
      return;
    }
    Arrival saved = nested.pollFirstEntry().getValue();
    Path entry = saved.paths().getFirst();
    if (saved.tablesAndMissing().stream()
        .anyMatch(file -> file.getNameCount() > entry.getNameCount() + 1)) {
      sent.compare(saved);
      if (sent.has(saved)) {
        nested.putLast(saved.name(), saved);
      } else {
        index.reopen(entry);
      }
    }
  }

  private Arrival byItself(Path temporary) {
    String name = folder.relativize(temporary).toString();
    return new Arrival(name, List.of(temporary), List.of(), List.of(), 0);
  }

  private void retireTheSent(List<Arrival> all) throws IOException {
    List<Arrival> done =
        all.stream().filter(sent::has).sorted(Comparator.comparingLong(sent::idOf)).toList();
    for (int at = 0; at < done.size(); at++) {
      Arrival each = done.get(at);
      lateChips.report(each, sent.choiceFor(each).chips());
      if (at < done.size() - STILL_WATCHED) {
        retire(each);
        if (each.paths().stream().anyMatch(Listing::isFolder)) {
          nested.putFirst(each.name(), each);
        }
      } else {
        sent.compare(each);
      }
    }
  }

  /** But for those of chips that it went without. */
  boolean hasDetections(Arrival arrival) throws IOException {
    return arrival.hasDetections(sent.choiceFor(arrival).chips());
  }

  /**
   * Whether seals that are alone announce nothing: they are markers, or of a log, or of what is
   * gone.
   */
  private boolean isSpent(Arrival arrival, List<Path> skips) throws IOException {
    String stem = FileNames.stem(FileNames.sealed(arrival.seals().getFirst()));
    boolean namesNoTable = true;
    for (Path seal : arrival.seals()) {
      namesNoTable &= seal.toFile().length() == 0 || isOfNoTable(seal);
    }
    return namesNoTable
        || hasTheSealThatWasSent(arrival)
        || skips.stream().anyMatch(skip -> FileNames.stem(FileNames.unskipped(skip)).equals(stem));
  }

  private static boolean isOfNoTable(Path file) throws IOException {
    try {
      return Files.isRegularFile(FileNames.sealed(file))
          && Seal.read(file)
              .filter(seal -> seal.hashes().keySet().stream().noneMatch(FileNames::standsForAChip))
              .isPresent();
    } catch (BadInput _) {
      return false;
    }
  }

  /** Whether it is a saved arrival, though it has changed. */
  boolean isWhatWasSent(Arrival arrival) throws IOException {
    Long rest = thinned.get(arrival.name());
    return hasTheSealThatWasSent(arrival)
        || (rest != null && rest == arrival.fingerprintWithout(List.of()));
  }

  boolean hasTheSealThatWasSent(Arrival arrival) throws IOException {
    try {
      return sent.knows(arrival.name())
          && arrival.ownSeal().filter(seal -> sent.hasSealed(arrival, seal)).isPresent();
    } catch (BadInput reportedAtItsTurn) {
      return false;
    }
  }

  private boolean isOfALateChip(Path path) {
    Path file = FileNames.sealed(path);
    String name = FileNames.withoutChip(FileNames.nameOf(file));
    return FileNames.isOfChips(file, sent.choiceFor(name).chips());
  }

  /** What the cluster has lost comes first, in its old order, which may not be that of names. */
  List<Arrival> waiting(Inbox inbox) {
    Map<String, Long> lostIds =
        sent.receipts.firstIdsAfter(
            Math.max(lastSaved, inbox.last().id()),
            inbox.unsent().stream().map(Arrival::name).collect(Collectors.toSet()));
    return inbox.unsent().stream()
        .filter(arrival -> !unconfirmed.contains(arrival.name()))
        .sorted(Comparator.comparing(each -> !first.contains(each.name())))
        .sorted(Comparator.comparingLong(each -> lostIds.getOrDefault(each.name(), Long.MAX_VALUE)))
        .limit(LOOK_AHEAD + remnants.size())
        .toList();
  }

  boolean mayBePutFirst(Arrival arrival) {
    return Stream.of(first, remnants, unconfirmed).noneMatch(it -> it.contains(arrival.name()));
  }

  void putFirst(Arrival arrival) {
    first.add(arrival.name());
  }

  boolean isNext(Arrival arrival, Numbering plan, Inbox inbox) throws Hold, IOException {
    Optional<String> gap = inbox.gap(arrival, plan);
    waitIf(arrival, gap.filter(_ -> !allowsGaps));
    if (gap.isEmpty() && inbox.isNumbered(arrival, plan)) {
      return true;
    }
    waitIf(arrival, inbox.lackOfNumber(arrival, plan).filter(_ -> !allowsGaps));
    // One look may fall between two of a writer's files, and may be old by now.
    index.examineRetired(Integer.MAX_VALUE);
    Inbox now = look();
    awaitWriters(inbox.maybeBefore(arrival));
    awaitWriters(now.maybeBefore(arrival));
    for (Arrival each : waiting(now)) {
      if (each.equals(arrival)) {
        waitIf(arrival, now.mayHaveOvertaken(arrival, allowsGaps));
        return true;
      } else if (!remnants.contains(each.name()) || (hasDetections(each) && !isWhatWasSent(each))) {
        break;
      } else if (!now.isPast(each.name(), arrival)) {
        throw Hold.waiting(each, NO_DETECTIONS);
      }
    }
    return false;
  }

  void awaitWriters(List<Arrival> temporary) throws Hold, IOException {
    for (Arrival each : temporary) {
      if (settle.filter(time -> stillness.of(each).compareTo(time) >= 0).isEmpty()
          || each.listing().named().stream().anyMatch(Writers::hasWriter)) {
        throw Hold.waiting(
            each,
            "its writer may yet finish it, and it could not be saved after the later ones. If it"
                + " was abandoned, delete it.");
      }
    }
  }
}
