package skytile.telescope;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import skytile.client.Client;
import skytile.export.ParquetExport;
import skytile.exposure.Ids;
import skytile.telescope.Numbering.Step;
import skytile.world.BadInput;
import skytile.world.Unavailable;

/** Refuses an exposure that comes divided by chip and lacks some, since none can be added later. */
final class ChipSets {
  /** The usual chips are those with detections in so many of the last published ids. */
  private static final int RECENT_IDS = 2;

  /** No camera is divided so that one file lacks only this part of its chips. */
  private static final double QUIET_PART = 0.1;

  private static final String OR_AS_IT_IS =
      "If it is whole, seal it, or send it as it is with --chips any";

  private final Staged staged;
  private final ChipTables chipTables;
  private final Function<List<Path>, Optional<Path>> sealOfAll;
  private final boolean isWatched;
  private final PartNames names;
  private final Map<String, BitSet> withoutRows;
  private final Map<Integer, Integer> exposuresInTable = new HashMap<>();

  /**
   * Makes a judge.
   *
   * @param sealOfAll finds a seal that lists all of some files
   * @param isWatched whether the file is an entry by itself, so that its folder's name says nothing
   */
  ChipSets(
      Staged staged,
      List<Path> missingChips,
      Function<List<Path>, Optional<Path>> sealOfAll,
      boolean isWatched) {
    this.staged = staged;
    this.sealOfAll = sealOfAll;
    this.isWatched = isWatched;
    names = new PartNames(staged, isWatched);
    chipTables = staged.chipTables();
    withoutRows = bySet(Stream.concat(staged.emptyFiles().stream(), missingChips.stream()));
    staged.groups().stream()
        .flatMap(spooled -> spooled.tables.stream())
        .forEach(table -> exposuresInTable.merge(table, 1, Integer::sum));
  }

  /** The chips of these files, by {@link #setOf}. */
  static Map<String, BitSet> bySet(Stream<Path> files) {
    Map<String, BitSet> chips = new HashMap<>();
    files.forEach(
        file ->
            FileNames.chip(file)
                .ifPresent(chips.computeIfAbsent(setOf(file), _ -> new BitSet())::set));
    return chips;
  }

  static String describe(BitSet absent, String which) {
    return describe(absent, which, "as its own, with " + FileNames.MISSING + " added");
  }

  private static String describe(BitSet absent, String which, String missingName) {
    return "%s of the %s have no file yet, such as chip %s. For a chip that will not come, create an empty file named %s"
        .formatted(absent.cardinality(), which, absent.nextSetBit(0), missingName);
  }

  /**
   * Holds each exposure that is divided by chip, and has no seal as a whole, to the chips that are
   * given, or else to the usual ones and to each other's.
   */
  void check(List<Step> fresh, Optional<BitSet> given, Optional<Client> client)
      throws InterruptedException {
    if (given.filter(BitSet::isEmpty).isPresent()) {
      return;
    }
    boolean isAsked = given.isPresent();
    List<SpooledExposure> sets = new ArrayList<>();
    List<SpooledExposure> unclear = new ArrayList<>();
    for (Step step : fresh) {
      SpooledExposure spooled = step.group();
      if (isSealedWhole(spooled, isAsked)) {
        continue;
      }
      checkAllOrNoneAreSealed(spooled);
      if (statesItsChips(spooled, isAsked) || (!isWatched && isChipFiles(spooled, isAsked))) {
        sets.add(spooled);
      } else if ((hasItsOwnTables(spooled) && names.mayBeAPart(step, isAsked))
          || (isWatched && isAsked && isChipFiles(spooled, true))) {
        unclear.add(spooled);
      }
    }
    if (sets.isEmpty() && unclear.isEmpty()) {
      return;
    }
    BitSet camera = given.isPresent() ? given.get() : usual(sets, unclear, client);
    String which = isAsked ? "--chips" : "chips of the last exposures";
    for (SpooledExposure spooled : sets) {
      boolean isOneFile = isOneFileOfChipTables(spooled);
      BitSet absent = absent(spooled, camera, isOneFile);
      if (!absent.isEmpty()) {
        String lack =
            isOneFile
                ? describe(absent, which, missingName(spooled, absent))
                : describe(absent, which);
        throw new BadInput("%s: %s. %s".formatted(spooled.stamp, lack, OR_AS_IT_IS));
      }
    }
    for (SpooledExposure spooled : unclear) {
      BitSet absent = absent(spooled, camera, true);
      if (absent.cardinality() > QUIET_PART * camera.cardinality()) {
        throw new BadInput(
            "%s: %s may be only a part of it, since %s. If it has other files, put them all into one subfolder. %s"
                .formatted(
                    spooled.stamp,
                    staged.firstSource(spooled).file(),
                    describe(absent, which, missingName(spooled, absent)),
                    OR_AS_IT_IS));
      }
    }
  }

  /** Where the chips' writers seal their files, one that has not done so has not finished. */
  private void checkAllOrNoneAreSealed(SpooledExposure spooled) {
    List<Path> files = staged.filesOf(spooled);
    if (!spooled.spansFiles || files.stream().noneMatch(this::isSealed)) {
      return;
    }
    String set = setOf(files.getFirst());
    Stream<Path> empty = staged.emptyFiles().stream().filter(file -> setOf(file).equals(set));
    for (Path file : Stream.concat(files.stream(), empty).toList()) {
      BadInput.require(
          isSealed(file),
          "%s: %s has no seal, though other chips have, so it may be cut. If its writer has failed, rename it with %s added. %s"
              .formatted(spooled.stamp, file, FileNames.MISSING, OR_AS_IT_IS));
    }
  }

  private boolean isSealed(Path file) {
    return sealOfAll.apply(List.of(file)).isPresent();
  }

  private boolean isSealedWhole(SpooledExposure spooled, boolean isAsked) {
    List<Path> files = staged.filesOf(spooled);
    Path filesOwn = FileNames.sealOf(FileNames.absolute(files.getFirst()));
    return sealOfAll
        .apply(files)
        .filter(seal -> !seal.equals(filesOwn) || !names.isAPart(spooled, isAsked))
        .isPresent();
  }

  private BitSet usual(
      List<SpooledExposure> sets, List<SpooledExposure> unclear, Optional<Client> client)
      throws InterruptedException {
    BitSet usual = client.isPresent() ? recent(client.get()) : new BitSet();
    staged.groups().stream()
        .filter(each -> each.spansFiles && isSealedWhole(each, false))
        .forEach(each -> usual.or(each.chips));
    List<SpooledExposure> parts = Stream.concat(sets.stream(), unclear.stream()).toList();
    for (SpooledExposure spooled : usual.isEmpty() ? parts : List.<SpooledExposure>of()) {
      Path file = staged.firstSource(spooled).file();
      boolean isByChip = spooled.spansFiles && chipTables.of(spooled).isPresent();
      if (isByChip || (!ParquetExport.isShardFile(file) && names.isAPart(spooled, false))) {
        throw new BadInput(
            "%s comes as chip files, such as %s, and nothing shows that all have come: there is no seal, and no earlier exposure. Have the writer run 'skytile seal' on them, or list the camera's with --chips; or send it as it is, with --chips any"
                .formatted(spooled.stamp, file));
      }
    }
    sets.forEach(spooled -> usual.or(spooled.chips));
    staged.groups().stream().filter(each -> each.spansFiles).forEach(each -> usual.or(each.chips));
    return usual;
  }

  /**
   * For files whose names show all the chips, but which may hold another chip or exposure.
   *
   * @param missing the chips that it goes without
   */
  static void checkContent(Staged staged, List<Step> fresh, BitSet named, List<Integer> missing) {
    ChipTables tables = staged.chipTables();
    for (Step step : fresh) {
      BitSet absent = (BitSet) named.clone();
      absent.andNot(tables.notOfOthers(step.group()));
      if (!absent.isEmpty()) {
        throw new BadInput(
            "%s: the file that is named for chip %s holds another chip or exposure; replace it"
                .formatted(step.group().stamp, absent.nextSetBit(0)));
      }
      BadInput.require(
          missing.isEmpty()
              || (fresh.size() == 1
                  && step.group().tables.stream()
                      .allMatch(table -> staged.sources().get(table).chips().cardinality() <= 1)),
          "--chip-deadline needs a file for each chip, and these hold several chips or exposures");
    }
  }

  private BitSet absent(SpooledExposure spooled, BitSet camera, boolean isOneFile) {
    BitSet absent = (BitSet) camera.clone();
    absent.andNot(spooled.chips);
    chipTables.of(spooled).ifPresent(absent::andNot);
    Path file = staged.firstSource(spooled).file();
    absent.andNot(withoutRows.getOrDefault(setOf(file), new BitSet()));
    if (isOneFile) {
      Arrays.stream(absent.stream().toArray())
          .filter(chip -> Files.exists(FileNames.missingFrom(file, chip)))
          .forEach(absent::clear);
    }
    return absent;
  }

  private String missingName(SpooledExposure spooled, BitSet absent) {
    return FileNames.nameOf(
        FileNames.missingFrom(staged.firstSource(spooled).file(), absent.nextSetBit(0)));
  }

  /** Then a chip has no file name of its own to which .missing could be added. */
  private boolean isOneFileOfChipTables(SpooledExposure spooled) {
    String name = FileNames.nameOf(staged.firstSource(spooled).file());
    return !spooled.spansFiles
        && name.equals(FileNames.withoutChip(name))
        && chipTables.of(spooled).isPresent();
  }

  /** As a FITS file's extensions do, or files that each hold a raft. */
  private boolean statesItsChips(SpooledExposure spooled, boolean isAsked) {
    return staged.firstSource(spooled).namesItsChip()
        && chipTables.of(spooled).isPresent()
        && (isAsked || (hasItsOwnTables(spooled) && !chipTables.mayBeByKind(spooled)));
  }

  /** Unasked, this leaves alone tables of several chips or exposures, such as light curves. */
  private boolean isChipFiles(SpooledExposure spooled, boolean isAsked) {
    return (spooled.spansFiles || names.isNamedAsAChip(spooled, isAsked))
        && (isAsked
            || (spooled.chips.cardinality() <= spooled.tables.size() && hasItsOwnTables(spooled)));
  }

  private boolean hasItsOwnTables(SpooledExposure spooled) {
    return spooled.tables.stream().allMatch(table -> exposuresInTable.getOrDefault(table, 0) == 1);
  }

  /** Those that can give up an exposure. The others only set one chip's file aside. */
  List<Path> ofExposures(List<Path> skips) {
    Set<String> chipNames = new HashSet<>();
    for (SpooledExposure spooled : skips.isEmpty() ? List.<SpooledExposure>of() : staged.groups()) {
      Path file = staged.firstSource(spooled).file();
      if (spooled.spansFiles
          || (names.isNamedAsAChip(spooled, true)
              && FileNames.chip(file).orElse(-1) != spooled.stamp.id())) {
        chipNames.add(FileNames.apartFromChip(file));
      }
    }
    return skips.stream()
        .filter(
            skip ->
                (FileNames.nameOf(skip).matches("[0-9]+\\.skip") && !Listing.isFolder(skip))
                    || !chipNames.contains(FileNames.apartFromChip(FileNames.unskipped(skip))))
        .toList();
  }

  /** The same for all the chip files of one exposure. */
  static String setOf(Path file) {
    String name = FileNames.nameOf(file);
    String stem = FileNames.withoutChip(name).replace(FileNames.MISSING, "");
    return file.toAbsolutePath().getParent() + "/" + (stem.contains("*") ? stem : "");
  }

  private static BitSet recent(Client client) throws InterruptedException {
    BitSet chips = new BitSet();
    Client.Status status = client.status();
    long last = status.lastPublished() == 0 ? status.lastSaved() : status.lastPublished();
    if (last == 0) {
      return chips;
    }
    try {
      new PublishedAlerts(client)
          .read(
              Math.max(1, last - RECENT_IDS + 1),
              last,
              alert -> chips.set(Ids.chipOf(Ids.keyOf(alert.alertId()))));
    } catch (Unavailable e) {
      throw new Unavailable(
          "cannot learn the last exposures' chips, so give --chips: " + e.getMessage());
    }
    return chips;
  }
}
