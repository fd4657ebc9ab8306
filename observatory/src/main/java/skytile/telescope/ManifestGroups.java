package skytile.telescope;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toSet;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import skytile.table.ExposureStamp;
import skytile.telescope.FileReading.Source;
import skytile.world.BadInput;

/** Joins manifests to the exposures that their files gave, and checks that they fit together. */
final class ManifestGroups {
  /** The manifests are sound, and none of them says when the exposure was taken. */
  static final class NoRows extends BadInput {
    private final boolean hasATable;

    NoRows(String message, boolean hasATable) {
      super(message);
      this.hasATable = hasATable;
    }

    /** Whether this manifest, read alone, has a table or says that its chips will not come. */
    boolean mayBeQuiet(ExposureManifest manifest) {
      return hasATable || manifest.givesUpItsChips();
    }

    /** Whether no chip of these manifests, which were read together, waits to be sent. */
    boolean holdsNoChipOf(List<ExposureManifest> manifests) {
      return manifests.stream()
          .allMatch(it -> it.chips().isEmpty() || (!hasATable && it.givesUpItsChips()));
    }
  }

  private ManifestGroups() {}

  static void join(List<ExposureManifest> manifests, FileReading reading) {
    Map<Long, List<Integer>> tablesById = new HashMap<>();
    for (int table = 0; table < reading.sources.size(); table++) {
      long id = reading.sources.get(table).manifest().map(ExposureManifest::id).orElse(0L);
      tablesById.computeIfAbsent(id, _ -> new ArrayList<>()).add(table);
    }
    for (List<ExposureManifest> ofOne :
        manifests.stream().collect(groupingBy(ExposureManifest::id)).values()) {
      List<Integer> tables = tablesById.getOrDefault(ofOne.getFirst().id(), List.of());
      SpooledExposure spooled = exposureOf(ofOne, tables, reading);
      spooled.manifests.addAll(ofOne);
      spooled.tables.addAll(tables);
      checkAgree(spooled, reading);
    }
    checkNoneIsUnlisted(reading);
  }

  /** A table without an id joins no manifest's exposure, although it may be a part of it. */
  private static void checkNoneIsUnlisted(FileReading reading) {
    List<SpooledExposure> listed =
        reading.groups.values().stream().filter(it -> !it.manifests.isEmpty()).toList();
    for (SpooledExposure loose : reading.groups.values()) {
      for (SpooledExposure other : loose.mayKeepItsId() ? List.<SpooledExposure>of() : listed) {
        if (other.isAt(loose.stamp.mjd()) && other.stamp.band() == loose.stamp.band()) {
          throw new BadInput(
              "%s has the time and band of exposure %s, but is not in %s; seal them anew, or delete it"
                  .formatted(
                      reading.sources.get(loose.tables.first()).file(),
                      other.stamp.id(),
                      other.manifests.getFirst().file()));
        }
      }
    }
  }

  /** A table with no rows cannot say when its exposure was taken, so a manifest may have to. */
  private static SpooledExposure exposureOf(
      List<ExposureManifest> manifests, List<Integer> tables, FileReading reading) {
    ExposureManifest first = manifests.getFirst();
    if (tables.isEmpty()) {
      for (FileReading.Unread unread : reading.unread) {
        BadInput.require(unread.manifest().id() != first.id(), unread.reason());
      }
      throw new NoRows(
          first.file()
              + (!first.chips().isEmpty() && first.givesUpItsChips()
                  ? " says only which chips will not come, and no other has come here"
                  : " lists no table of detections; if there are none, list one with no rows"),
          false);
    }
    SpooledExposure begun = reading.groups.get(first.id());
    if (begun != null) {
      return begun;
    }
    for (ExposureManifest each : manifests) {
      if (each.mjd().isPresent() && each.band().isPresent()) {
        var stamp =
            new ExposureStamp(
                each.id(), each.time(reading.manifestScale).orElseThrow(), each.band().get());
        return reading.groupOf(stamp, tables.getFirst());
      }
    }
    throw new NoRows(
        first.file()
            + " lists no valid row to say when its exposure was taken; add the lines 'mjd' and"
            + " 'band'",
        true);
  }

  private static void checkAgree(SpooledExposure spooled, FileReading reading) {
    ExposureManifest first = spooled.manifests.getFirst();
    Map<Integer, ExposureManifest> byChip = new HashMap<>();
    for (ExposureManifest each : spooled.manifests) {
      var _ = each.stampOf(spooled.stamp, reading.manifestScale);
      checkNoClash(each.previous() == first.previous(), first, each, "give it another previous");
      for (int chip : each.chips()) {
        ExposureManifest other = byChip.computeIfAbsent(chip, _ -> each);
        checkNoClash(other.equals(each), other, each, "give chip " + chip + " other files");
      }
    }
    ExposureManifest ofRows = null;
    for (int table : spooled.tables) {
      Source source = reading.sources.get(table);
      BadInput.require(
          source.manifest().isPresent(),
          "%s has rows of exposure %s, but is not in %s; delete it, or seal them anew"
              .formatted(source.file(), first.id(), first.file()));
      ExposureManifest own = source.manifest().orElseThrow();
      ofRows = ofRows == null ? own : ofRows;
      checkNoClash(
          own.file().equals(ofRows.file()) || !(own.chips().isEmpty() || ofRows.chips().isEmpty()),
          ofRows,
          own,
          "list other tables, while one says that its own are the whole of it");
    }
  }

  private static void checkNoClash(
      boolean agree, ExposureManifest one, ExposureManifest other, String how) {
    if (!agree) {
      throw new BadInput(
          "%s and %s are both of exposure %s, and %s; delete the wrong one"
              .formatted(one.file(), other.file(), one.id(), how));
    }
  }

  /**
   * A listed file that holds no table may be a damaged one, if others with its ending are tables,
   * or all that the writer of its chip has left.
   */
  static void checkNoTableIsUnread(FileReading reading) {
    Set<String> endings =
        reading.sources.stream().map(it -> FileNames.endingOf(it.file())).collect(toSet());
    for (FileReading.Unread unread : reading.unread) {
      Path file = unread.file();
      BadInput.require(!endings.contains(FileNames.endingOf(file)), unread.reason());
      SpooledExposure spooled = reading.groups.get(unread.manifest().id());
      OptionalInt chip = FileNames.namedChip(file);
      if (spooled != null
          && spooled.chipTables.isPresent()
          && chip.isPresent()
          && !spooled.present.get(chip.getAsInt())
          && !spooled.missingChips.contains(chip.getAsInt())) {
        throw new BadInput(
            "%s is named for chip %s, and is no table that can be read; convert it, or add the line 'missing %2$s' to %3$s"
                .formatted(file, chip.getAsInt(), unread.manifest().file()));
      }
    }
  }
}
