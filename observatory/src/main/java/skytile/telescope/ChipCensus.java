package skytile.telescope;

import static java.util.stream.Collectors.toSet;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import skytile.exposure.Ids;
import skytile.telescope.FileReading.Source;

/**
 * Which chips of an exposure are accounted for. Rows say so themselves. A table with no rows, or a
 * {@code .missing} file, has only its path: a number there is its chip if it is called one, or if
 * the tables with rows have their own chips in that place.
 */
final class ChipCensus {
  private static final Pattern SMALL_NUMBER = Pattern.compile("(?<![0-9])0*([0-9]{1,3})(?![0-9])");

  /**
   * The chips of one exposure.
   *
   * @param held those with a row or a table
   * @param marked those with a {@code .missing} file
   * @param isNumbered whether the paths of its tables give their chips
   */
  record Count(BitSet held, BitSet marked, boolean isNumbered) {
    BitSet absent(BitSet camera) {
      BitSet absent = notHeld(camera);
      absent.andNot(marked);
      return absent;
    }

    BitSet notHeld(BitSet camera) {
      BitSet others = (BitSet) camera.clone();
      others.andNot(held);
      return others;
    }
  }

  /** A path with one of its small numbers, counted from its end, taken out. */
  private record Slot(int place, String rest, int number, boolean isCalledAChip) {}

  /** Files without rows, by each slot of theirs, and by the name that they give a chip of. */
  private static final class Blanks {
    final Map<String, BitSet> bySlot = new HashMap<>();
    final Map<String, BitSet> byOwner = new HashMap<>();

    void add(Path file, BitSet stated) {
      if (stated.isEmpty() || !FileNames.namesAChip(file)) {
        slotsOf(file).stream()
            .filter(slot -> stated.isEmpty() || stated.get(slot.number))
            .forEach(slot -> chipsAt(bySlot, slot.rest).set(slot.number));
      }
      chipsAt(byOwner, FileNames.stem(file)).or(stated);
    }

    BitSet of(Set<String> slots, Set<String> owners) {
      BitSet chips = new BitSet();
      slots.forEach(slot -> chips.or(bySlot.getOrDefault(slot, new BitSet())));
      owners.forEach(owner -> chips.or(byOwner.getOrDefault(owner, new BitSet())));
      return chips;
    }
  }

  private final Staged staged;
  private final boolean isOneEntry;
  private final Map<Optional<SpooledExposure>, List<Source>> emptyTables;
  private final List<Path> markFiles;
  private final Blanks empties = new Blanks();
  private final Blanks marks = new Blanks();
  private final Map<String, BitSet> bareMarksByFolder = new HashMap<>();

  /** In one entry of a watched folder, every file without rows is of the entry's exposures. */
  ChipCensus(Staged staged, List<Path> files, boolean isOneEntry) {
    this.staged = staged;
    this.isOneEntry = isOneEntry;
    emptyTables = staged.emptyTables();
    emptyTables
        .getOrDefault(Optional.empty(), List.of())
        .forEach(table -> empties.add(table.file(), table.chips()));
    markFiles =
        files.stream()
            .filter(it -> FileNames.isMissingChip(it) && !FileNames.isCoverage(it))
            .toList();
    for (Path file : markFiles) {
      BitSet named = setOf(FileNames.chip(file));
      marks.add(file, FileNames.namesAChip(file) ? named : new BitSet());
      if (isOnlyANumber(file)) {
        chipsAt(bareMarksByFolder, FileNames.folderOf(file).toString()).or(named);
      }
    }
  }

  /** Those that came although their chips are marked as missing. */
  List<Path> filesOfMarkedChips(SpooledExposure spooled) {
    BitSet marked = markFiles.isEmpty() || !spooled.spansFiles ? new BitSet() : of(spooled).marked;
    return staged.tablesOf(spooled).stream()
        .filter(
            table ->
                table.namesItsChip()
                    ? table.chips().cardinality() == 1 && table.chips().intersects(marked)
                    : setOf(FileNames.chip(table.file())).intersects(marked))
        .map(Source::file)
        .toList();
  }

  /** The numbers of these {@link Rafts}, and those of files without rows that are named alike. */
  BitSet numbersBeside(Map<Path, BitSet> numbers) {
    Set<String> slots = slotsOfChips(numbers);
    BitSet all = empties.of(slots, Set.of());
    all.or(marks.of(slots, Set.of()));
    numbers.values().forEach(all::or);
    return all;
  }

  /** Whether a file that is numbered like these is marked as missing. */
  boolean hasAMarkBeside(Map<Path, BitSet> numbers) {
    return !marks.of(slotsOfChips(numbers), Set.of()).isEmpty();
  }

  Count of(SpooledExposure spooled) {
    List<Source> ownEmpty = emptyTables.getOrDefault(Optional.of(spooled), List.of());
    List<Source> tables = new ArrayList<>(staged.tablesOf(spooled));
    tables.addAll(ownEmpty);
    boolean statesNoChip = tables.stream().allMatch(table -> table.chips().isEmpty());
    BitSet held = new BitSet();
    Map<Path, BitSet> known = new HashMap<>();
    Blanks ownEmpties = new Blanks();
    for (Source table : tables) {
      boolean goesByName = statesNoChip || !table.namesItsChip();
      BitSet chips = goesByName ? setOf(FileNames.chip(table.file())) : table.chips();
      held.or(chips);
      if (chips.isEmpty()) {
        ownEmpties.add(table.file(), chips);
      } else {
        chipsAt(known, table.file()).or(chips);
      }
    }
    if (held.isEmpty() || spooled.spansFiles) {
      held.or(spooled.chips);
    }
    Set<String> slots = slotsOfChips(known);
    Set<String> owners = owners(tables);
    held.or(empties.of(slots, owners));
    held.or(ownEmpties.of(slots, owners));
    BitSet marked = marks.of(slots, owners);
    if (isOneEntry
        && !known.isEmpty()
        && known.entrySet().stream().allMatch(ChipCensus::isSoNamed)) {
      // The names may differ in more than the chip, such as a raft or a time.
      Set<String> shapes = known.keySet().stream().map(ChipCensus::shapeOf).collect(toSet());
      staged.emptyFiles().forEach(file -> held.or(setOf(FileNames.chip(file))));
      markFiles.stream()
          .filter(file -> shapes.contains(shapeOf(file)) || isOnlyANumber(file))
          .forEach(file -> marked.or(setOf(FileNames.chip(file))));
    }
    if (tables.stream().noneMatch(it -> isOnlyANumber(it.file()) && it.chips().cardinality() < 2)) {
      tables.stream()
          .map(table -> FileNames.folderOf(table.file()).toString())
          .forEach(folder -> marked.or(bareMarksByFolder.getOrDefault(folder, new BitSet())));
    }
    return new Count(held, marked, !slots.isEmpty());
  }

  private static boolean isSoNamed(Map.Entry<Path, BitSet> file) {
    return setOf(FileNames.chip(file.getKey())).equals(file.getValue());
  }

  /** Of files that are named alike, only a place that gives the chip of each one counts. */
  private Set<String> slotsOfChips(Map<Path, BitSet> known) {
    Map<String, List<Slot>> byShape = new HashMap<>();
    Map<String, BitSet> placesByShape = new HashMap<>();
    known.forEach(
        (file, chips) -> {
          List<Slot> own =
              slotsOf(file).stream()
                  .filter(slot -> chips.cardinality() == 1 && chips.get(slot.number))
                  .toList();
          BitSet places = new BitSet();
          own.forEach(slot -> places.set(slot.place));
          String shape = shapeOf(file);
          placesByShape.computeIfAbsent(shape, _ -> places).and(places);
          byShape.computeIfAbsent(shape, _ -> new ArrayList<>()).addAll(own);
        });
    Set<String> slots = new HashSet<>();
    placesByShape.forEach(
        (shape, places) -> {
          for (Slot slot : byShape.getOrDefault(shape, List.of())) {
            // Among other exposures' files, the first 2 of e2/2.csv would lead to e3/2.csv.
            if ((isOneEntry || slot.isCalledAChip)
                ? places.get(slot.place)
                : places.nextSetBit(0) == slot.place) {
              slots.add(slot.rest);
            }
          }
        });
    return slots;
  }

  /** What a file such as {@code e7-chip3.csv} or {@code e7/chip3.missing} may be a chip of. */
  private Set<String> owners(List<Source> tables) {
    Set<String> owners = new HashSet<>();
    if (isOneEntry) {
      owners.addAll(empties.byOwner.keySet());
      owners.addAll(marks.byOwner.keySet());
    }
    for (Source table : tables) {
      owners.add(FileNames.stem(table.file()));
      for (Path up = FileNames.folderOf(table.file()); up != null; up = up.getParent()) {
        owners.add(up.toString());
      }
    }
    return owners;
  }

  private static List<Slot> slotsOf(Path file) {
    String path = pathOf(file);
    List<MatchResult> numbers = SMALL_NUMBER.matcher(path).results().toList().reversed();
    List<Slot> slots = new ArrayList<>();
    for (int place = 0; place < numbers.size(); place++) {
      MatchResult found = numbers.get(place);
      int number = Integer.parseInt(found.group(1));
      if (number <= Ids.MAX_CHIP) {
        String rest = path.substring(0, found.start()) + "\0" + path.substring(found.end());
        boolean isCalledAChip = FileNames.withoutChip(path.substring(0, found.end())).endsWith("*");
        slots.add(new Slot(place, rest, number, isCalledAChip));
      }
    }
    return slots;
  }

  private static String shapeOf(Path file) {
    return pathOf(file).replaceAll("[0-9]+", "0");
  }

  private static String pathOf(Path file) {
    return FileNames.folderOf(file) + "/" + FileNames.bare(file);
  }

  private static boolean isOnlyANumber(Path file) {
    return FileNames.bare(file).matches("[0-9]+");
  }

  private static <K> BitSet chipsAt(Map<K, BitSet> all, K key) {
    return all.computeIfAbsent(key, _ -> new BitSet());
  }

  static BitSet setOf(OptionalInt chip) {
    BitSet chips = new BitSet();
    chip.ifPresent(chips::set);
    return chips;
  }
}
