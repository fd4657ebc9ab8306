package skytile.telescope;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toSet;

import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import skytile.export.ParquetExport;
import skytile.telescope.FileReading.Source;

/** Which chips of an exposure have a table, where its rows are divided into tables by chip. */
final class ChipTables {
  private final FileReading reading;
  private final Map<String, List<Integer>> emptyByName;
  private final Map<String, List<Integer>> emptyByFolderName;
  private final Map<Path, Long> tablesInFolder;
  private final Map<Integer, Long> exposuresInTable;
  private final Map<Path, Long> tablesInFile;
  private final Map<Path, Long> exposuresInFile;
  private final Set<String> coverageStems;

  ChipTables(FileReading reading) {
    this.reading = reading;
    emptyByName = reading.emptyTables.keySet().stream().collect(groupingBy(this::sharedName));
    emptyByFolderName =
        reading.emptyTables.keySet().stream()
            .filter(this::mayBeInItsChipsFolder)
            .collect(groupingBy(this::sharedFolderName));
    tablesInFolder =
        reading.sources.stream()
            .collect(groupingBy(each -> FileNames.folderOf(each.file()), counting()));
    exposuresInTable =
        reading.groups.values().stream()
            .flatMap(each -> each.tables.stream())
            .collect(groupingBy(table -> table, counting()));
    tablesInFile = reading.sources.stream().collect(groupingBy(Source::file, counting()));
    exposuresInFile =
        reading.groups.values().stream().collect(groupingBy(this::firstFile, counting()));
    coverageStems =
        reading.coverage.tables().stream()
            .map(each -> FileNames.stem(each.file()))
            .collect(toSet());
  }

  /** Empty unless the exposure comes in that way. */
  Optional<BitSet> of(SpooledExposure spooled) {
    if (spooled.tables.size() == 1 && !isOneChip(spooled)) {
      return Optional.empty();
    }
    BitSet chips = new BitSet();
    for (int table : spooled.tables) {
      BitSet own = chipsOf(table);
      boolean isOneExposure = exposuresInTable.getOrDefault(table, 0L) <= 1;
      boolean isByChip =
          own.cardinality() > 1
              ? !own.intersects(chips) && isOneExposure
              : (!own.isEmpty() || reading.emptyTables.containsKey(table))
                  && (isOneExposure || reading.ofOneChip.get(table) || !own.intersects(chips));
      if (!isByChip || ParquetExport.isShardFile(reading.sources.get(table).file())) {
        return Optional.empty(); // It is divided by something else, as an export is by place.
      }
      chips.or(own);
    }
    spooled.tables.stream()
        .map(this::sharedName)
        .distinct()
        .flatMap(name -> emptyByName.getOrDefault(name, List.of()).stream())
        .filter(table -> mayBeOf(spooled, table))
        .forEach(table -> chips.or(chipsOf(table)));
    return Optional.of(chips);
  }

  /** The same, where each chip may have a folder. */
  Optional<BitSet> withThoseInOwnFolders(SpooledExposure spooled) {
    int first = spooled.tables.first();
    boolean isOneChip =
        spooled.tables.size() == 1
            && FileNames.namesAChip(folderOf(first))
            && reading.sources.get(first).namesItsChip()
            && mayBeInItsChipsFolder(first);
    Optional<BitSet> chips =
        of(spooled).or(() -> Optional.of(chipsOf(first)).filter(_ -> isOneChip));
    chips.ifPresent(all -> all.or(quietInOwnFolders(spooled)));
    return chips;
  }

  private BitSet quietInOwnFolders(SpooledExposure spooled) {
    BitSet chips = new BitSet();
    spooled.tables.stream()
        .filter(this::mayBeInItsChipsFolder)
        .collect(groupingBy(this::sharedFolderName, mapping(this::folderOf, toSet())))
        .entrySet()
        .stream()
        // The number of one folder alone may be the exposure's.
        .filter(
            it ->
                it.getValue().size() > 1 || it.getValue().stream().allMatch(FileNames::namesAChip))
        .flatMap(it -> emptyByFolderName.getOrDefault(it.getKey(), List.of()).stream())
        .filter(table -> mayBeOf(spooled, table))
        .forEach(table -> FileNames.chip(folderOf(table)).ifPresent(chips::set));
    return chips;
  }

  private boolean mayBeOf(SpooledExposure spooled, int emptyTable) {
    return reading
        .emptyTables
        .getOrDefault(emptyTable, Optional.empty())
        .orElse(spooled)
        .equals(spooled);
  }

  private boolean mayBeInItsChipsFolder(int table) {
    if (folderOf(table).getParent() == null) {
      return false;
    }
    BitSet stated = reading.sources.get(table).chips();
    BitSet named = ChipCensus.setOf(FileNames.chip(folderOf(table)));
    return !named.isEmpty() && (stated.isEmpty() || stated.equals(named));
  }

  private String sharedFolderName(int table) {
    return FileNames.apartFromChip(folderOf(table))
        + "/"
        + FileNames.withoutChip(FileNames.nameOf(reading.sources.get(table).file()));
  }

  private Path folderOf(int table) {
    return FileNames.folderOf(reading.sources.get(table).file());
  }

  /** Whether no table of the exposure holds another one too. */
  boolean areItsOwn(SpooledExposure spooled) {
    return spooled.tables.stream().allMatch(table -> exposuresInTable.getOrDefault(table, 0L) == 1);
  }

  /** How many tables its first file has, with rows or not; 0 if they are of several exposures. */
  long countInItsOwnFile(SpooledExposure spooled) {
    Path file = firstFile(spooled);
    return exposuresInFile.getOrDefault(file, 0L) == 1 ? tablesInFile.getOrDefault(file, 0L) : 0;
  }

  private Path firstFile(SpooledExposure spooled) {
    return reading.sources.get(spooled.tables.first()).file();
  }

  /** Whether its tables hold several chips and differ by a word, as pos.csv and neg.csv do. */
  boolean mayBeByKind(SpooledExposure spooled) {
    List<Source> tables = spooled.tables.stream().map(reading.sources::get).toList();
    return tables.stream().anyMatch(table -> table.chips().cardinality() > 1)
        && tables.stream()
                .map(table -> table.file().toString().replaceAll("[0-9]+", ""))
                .distinct()
                .count()
            > 1;
  }

  /**
   * Whether its only table is a chip's, as {@code e7-chip3.csv} is, or {@code e7/3.csv} beside
   * {@code e7/coverage.csv}.
   */
  private boolean isOneChip(SpooledExposure spooled) {
    int table = spooled.tables.first();
    Path file = reading.sources.get(table).file();
    Path folder = FileNames.folderOf(file);
    boolean isNamedSo =
        FileNames.namesAChip(file)
            ? FileNames.chip(file).stream().anyMatch(chipsOf(table)::get)
            : FileNames.nameOf(file).matches("[0-9]+\\.[^0-9]*")
                && tablesInFolder.getOrDefault(folder, 0L) == 1
                && coverageStems.contains(folder.toString());
    boolean hasEmptySiblings =
        emptyByName.getOrDefault(sharedName(table), List.of()).stream()
            .anyMatch(other -> other != table);
    return chipsOf(table).cardinality() == 1
        && ((spooled.spansFiles && hasEmptySiblings) || isNamedSo || reading.ofOneChip.get(table));
  }

  /** Those that the table states, or else the one that its file is named for. */
  private BitSet chipsOf(int table) {
    Source source = reading.sources.get(table);
    BitSet chips = (BitSet) source.chips().clone();
    if (chips.isEmpty()) {
      FileNames.chip(source.file()).ifPresent(chips::set);
    }
    return chips;
  }

  private String sharedName(int table) {
    return FileNames.apartFromChip(reading.sources.get(table).file());
  }
}
