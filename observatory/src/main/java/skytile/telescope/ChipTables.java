package skytile.telescope;

import static java.util.stream.Collectors.toSet;

import java.nio.file.Path;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.stream.Stream;
import skytile.export.ParquetExport;
import skytile.exposure.Chips;
import skytile.telescope.FileReading.Source;
import skytile.world.BadInput;

/**
 * Works out, once all files are read, which chips each exposure has a table for and which will not
 * come. A chip with neither rows nor a table gives no limits where the others have their own.
 */
final class ChipTables {
  private final FileReading reading;
  private final Map<Integer, Integer> exposuresInTable = new HashMap<>();

  /** The exposures that no manifest lists, by each name that a further chip's file may share. */
  private final Map<String, Set<SpooledExposure>> bySharedName = new HashMap<>();

  ChipTables(FileReading reading) {
    this.reading = reading;
    for (SpooledExposure spooled : reading.groups.values()) {
      for (int table : spooled.tables) {
        exposuresInTable.merge(table, 1, Integer::sum);
        Source source = reading.sources.get(table);
        if (source.manifest().isEmpty()) {
          Stream.concat(namesOfSiblings(source.file()), namesOfPlace(source.file()))
              .forEach(
                  name -> bySharedName.computeIfAbsent(name, _ -> new HashSet<>()).add(spooled));
        }
      }
    }
  }

  /** As {@code e7/*.csv} or {@code e7/chip*}{@code /sources.csv}. */
  private static Stream<String> namesOfSiblings(Path file) {
    Path folder = FileNames.folderOf(file);
    return folder.getParent() == null
        ? Stream.of(FileNames.apartFromChip(file))
        : Stream.of(
            FileNames.apartFromChip(file),
            FileNames.apartFromChip(folder) + "/" + FileNames.bare(file));
  }

  private static Stream<String> namesOfPlace(Path file) {
    return Stream.of(FileNames.stem(file), FileNames.folderOf(file).toString());
  }

  private Optional<SpooledExposure> onlyOneWith(Stream<String> names) {
    return names
        .map(name -> bySharedName.getOrDefault(name, Set.of()))
        .filter(found -> found.size() == 1)
        .flatMap(Set::stream)
        .findFirst();
  }

  /**
   * Gives a table that has no rows to the exposure whose other chips' files are named like it.
   * Unless it is named for a chip, it may as well be a cloudy exposure, and is then of no other.
   */
  void placeQuietTable(int table, boolean isSaidToBeWhole) {
    Path file = reading.sources.get(table).file();
    boolean isNamedForAChip =
        FileNames.isOnlyANumber(file)
            || FileNames.namesAChip(file)
            || FileNames.namesAChip(FileNames.folderOf(file));
    if (!exposuresInTable.containsKey(table)) {
      onlyOneWith(
              Stream.concat(Stream.of(FileNames.absolute(file).toString()), namesOfSiblings(file)))
          .filter(it -> isNamedForAChip || (isSaidToBeWhole && !isInAFileWithItsId(it)))
          .ifPresent(it -> it.tables.add(table));
    }
  }

  private boolean isInAFileWithItsId(SpooledExposure spooled) {
    return spooled.tables.size() == 1
        && FileNames.chip(tablesOf(spooled).getFirst().file()).orElse(-1) == spooled.stamp.id();
  }

  /** Notes a file such as {@code 17.csv.missing} that no manifest lists. */
  void placeMark(Path mark) {
    if (!FileNames.isCoverage(mark) && !bySharedName.isEmpty()) {
      Optional<SpooledExposure> owner =
          onlyOneWith(Stream.concat(namesOfSiblings(mark), namesOfPlace(mark)));
      BadInput.require(
          owner.isPresent() && chipIn(mark).isPresent(),
          mark + " is not named for a chip of one exposure; use a manifest's line 'missing N'");
      owner.orElseThrow().uncovered.set(chipIn(mark).orElseThrow());
    }
  }

  /** Fills in the exposure's chips. Until now, only marks have left any uncovered. */
  void count(SpooledExposure spooled) {
    for (ExposureManifest manifest : spooled.manifests) {
      manifest.missing().forEach(spooled.uncovered::set);
      manifest.chips().forEach(spooled.present::set);
      manifest.hashes().keySet().stream()
          .filter(FileNames::isMissingChip)
          .forEach(mark -> chipIn(mark).ifPresent(spooled.uncovered::set));
    }
    spooled.missingChips = spooled.uncovered.stream().boxed().toList();
    spooled.hasChipsInNames = hasChipsInNames(spooled);
    spooled.tables.forEach(table -> spooled.present.or(chipsOf(spooled, table)));
    if (spooled.comesByChip() || isByChip(spooled)) {
      spooled.chipTables = Optional.of((BitSet) spooled.present.clone());
    }
    tablesOf(spooled).forEach(ChipTables::checkIsOfItsManifestsChips);
    spooled.manifests.forEach(it -> spooled.withoutTables.or(withoutTables(spooled, it)));
    spooled.missingChips.forEach(spooled.withoutTables::clear);
  }

  /** A table that is not one chip's stands for all of its manifest's. */
  private BitSet withoutTables(SpooledExposure spooled, ExposureManifest manifest) {
    BitSet bare = Chips.setOf(manifest.chips());
    for (int table : spooled.tables) {
      Source source = reading.sources.get(table);
      if (source.manifest().filter(it -> it.file().equals(manifest.file())).isPresent()) {
        BitSet own = chipsOf(spooled, table);
        boolean isOneChips =
            own.cardinality() == 1
                && own.intersects(Chips.setOf(manifest.chips()))
                && (source.isOfOneChip()
                    || !source.statesChips()
                    || FileNames.namedChip(source.file()).equals(own.stream().findFirst()));
        bare.andNot(isOneChips ? own : Chips.all());
      }
    }
    return bare;
  }

  private static void checkIsOfItsManifestsChips(Source table) {
    List<Integer> own = table.manifest().map(ExposureManifest::chips).orElse(List.of());
    if (!own.isEmpty() && !table.chips().stream().allMatch(own::contains)) {
      throw new BadInput(
          "%s has the line 'chip %s', but %s holds chip %s"
              .formatted(
                  table.manifest().orElseThrow().file(),
                  Chips.format(own),
                  table.name(),
                  Chips.format(table.chips().stream().boxed().toList())));
    }
  }

  /**
   * Whether the last number in a file's name is the chip of rows that state none. It is where the
   * exposure has several files, unless they all share it, as they would a visit's.
   */
  private boolean hasChipsInNames(SpooledExposure spooled) {
    Set<Path> files = tablesOf(spooled).stream().map(Source::file).collect(toSet());
    if (files.size() == 1) {
      return FileNames.isOnlyANumber(files.iterator().next()) && !spooled.missingChips.isEmpty();
    }
    Map<Integer, Path> byChip = new HashMap<>();
    if (files.stream().map(FileNames::chip).distinct().count() == 1) {
      return false;
    }
    for (Source table : tablesOf(spooled)) {
      OptionalInt chip = table.statesChips() ? OptionalInt.empty() : FileNames.chip(table.file());
      Path other = chip.isEmpty() ? null : byChip.put(chip.getAsInt(), table.file());
      if (other != null && !other.equals(table.file())) {
        throw new BadInput(
            "%s and %s would both be chip %s, the last number in their names; name each file's chip, as in chip3.csv, or add a chip column"
                .formatted(other, table.file(), chip.getAsInt()));
      }
    }
    return true;
  }

  /** Not so if the rows are divided by something else, as by size, or as an export is by place. */
  private boolean isByChip(SpooledExposure spooled) {
    if (spooled.tables.size() == 1) {
      return (spooled.hasChipsInNames && !tablesOf(spooled).getFirst().statesChips())
          || chipOfLoneTable(spooled).isPresent();
    }
    BitSet seen = new BitSet();
    for (int table : spooled.tables) {
      BitSet own = chipsOf(spooled, table);
      Source source = reading.sources.get(table);
      boolean isOneExposure = exposuresInTable.getOrDefault(table, 0) <= 1;
      boolean isByChip =
          own.cardinality() > 1
              ? !own.intersects(seen) && isOneExposure
              : (!own.isEmpty() || reading.empty.get(table))
                  && (isOneExposure || source.isOfOneChip() || !own.intersects(seen));
      if (!isByChip || ParquetExport.isShardFile(source.file())) {
        return false;
      }
      seen.or(own);
    }
    return true;
  }

  /** The chip that an exposure's only table is given or named for, as {@code e7/3.csv} is. */
  private OptionalInt chipOfLoneTable(SpooledExposure spooled) {
    Source table = tablesOf(spooled).getFirst();
    if (table.isOfOneChip()) {
      return table.chips().stream().findFirst();
    }
    OptionalInt named = FileNames.chip(table.file());
    boolean isNamedSo =
        named.isPresent()
            && (FileNames.namesAChip(table.file())
                || (FileNames.isOnlyANumber(table.file())
                    && (spooled.stamp.id() == 0
                        ? table.statesChips()
                        : spooled.stamp.id() != named.getAsInt())))
            && table.chips().stream().allMatch(chip -> chip == named.getAsInt());
    return isNamedSo ? named : OptionalInt.empty();
  }

  /** Those that the table states, or else the one that it is named for. */
  private BitSet chipsOf(SpooledExposure spooled, int table) {
    Source source = reading.sources.get(table);
    BitSet chips = (BitSet) source.chips().clone();
    if (!chips.isEmpty()) {
      return chips;
    } else if (reading.empty.get(table) && spooled.tables.size() > 1) {
      chipIn(source.file()).ifPresent(chips::set);
    } else if (spooled.hasChipsInNames) {
      FileNames.chip(source.file()).ifPresent(chips::set);
    } else if (spooled.tables.size() == 1) {
      chipOfLoneTable(spooled).ifPresent(chips::set);
    }
    return chips;
  }

  /** The chip of a file with no rows, which may have a folder of its own. */
  private static OptionalInt chipIn(Path file) {
    Path folder = FileNames.folderOf(file);
    return FileNames.chip(file).isPresent()
            || FileNames.isCoverage(file)
            || folder.getParent() == null
        ? FileNames.chip(file)
        : FileNames.chip(folder);
  }

  private List<Source> tablesOf(SpooledExposure spooled) {
    return spooled.tables.stream().map(reading.sources::get).toList();
  }

  /** Why files that no manifest lists may be only a part of their exposure, if they may. */
  Optional<String> doubt(SpooledExposure spooled) {
    List<Path> files = tablesOf(spooled).stream().map(Source::file).distinct().toList();
    if (files.stream().allMatch(ParquetExport::isShardFile)) {
      return Optional.empty();
    } else if (files.size() > 1) {
      return Optional.of(
          "is in several files, such as %s and %s".formatted(files.get(0), files.get(1)));
    }
    Source table = tablesOf(spooled).getFirst();
    // Chip 0 is what a table without that column has, so a column of zeros states nothing.
    boolean hasRowsOnOneChip =
        exposuresInTable.getOrDefault(spooled.tables.first(), 0) == 1
            && table.chips().cardinality() == 1
            && !table.chips().get(0);
    return spooled.tables.size() == 1 && (hasRowsOnOneChip || spooled.chipTables.isPresent())
        ? Optional.of("has only %s, which holds one chip".formatted(table.name()))
        : Optional.empty();
  }
}
