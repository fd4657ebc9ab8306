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
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import skytile.archive.ParquetExport;
import skytile.client.Client;
import skytile.exposure.Ids;
import skytile.table.ExposureStamp;
import skytile.telescope.FileReading.Source;
import skytile.telescope.Numbering.Step;
import skytile.world.BadInput;
import skytile.world.Unavailable;

/** Refuses an exposure that comes divided by chip and lacks some, since none can be added later. */
final class ChipSets {
  /** The usual chips are those with detections in so many of the last published ids. */
  private static final int RECENT_IDS = 2;

  /** No camera is divided so that one file lacks only this part of its chips. */
  private static final double QUIET_PART = 0.1;

  /** Its last number is no id, even where the two happen to be equal. */
  private static final Pattern PART =
      Pattern.compile("(?i)(.*[^a-z])?(part|half|quad|quadrant)[-_]?[0-9]+");

  /** Such as {@code e7}, {@code 20270105_0007} or {@code 20270105T0300}. */
  private static final Pattern ONE_EXPOSURE =
      Pattern.compile(
          "(?i)(e|exp|exposure|visit|20[0-9]{6}[-_.])[-_]?[0-9]+|[0-9]{1,7}|.*[0-9]T[0-9]{2}[-:]?[0-9]{2}.*");

  private static final String OR_AS_IT_IS =
      "If it is whole, seal it, or send it as it is with --chips any";

  private final Staged staged;
  private final ChipTables chipTables;
  private final Predicate<List<Path>> areSealedTogether;
  private final boolean isWatched;
  private final boolean othersSpanFiles;
  private final Map<String, BitSet> withoutRows;
  private final Map<Integer, Integer> exposuresInTable = new HashMap<>();
  private final Map<Path, Integer> exposuresInFolder = new HashMap<>();

  /** The names, apart from their last number, of which some file shows that this is no chip. */
  private final Set<String> countedNames = new HashSet<>();

  /**
   * Makes a judge.
   *
   * @param isWatched whether the file is an entry by itself, so that its folder's name says nothing
   */
  ChipSets(
      Staged staged,
      List<Path> missingChips,
      Predicate<List<Path>> areSealedTogether,
      boolean isWatched) {
    this.staged = staged;
    this.areSealedTogether = areSealedTogether;
    this.isWatched = isWatched;
    othersSpanFiles = staged.groups().stream().anyMatch(each -> each.spansFiles);
    chipTables = staged.chipTables();
    withoutRows = bySet(Stream.concat(staged.emptyFiles().stream(), missingChips.stream()));
    staged.groups().stream()
        .map(spooled -> FileNames.folderOf(staged.firstSource(spooled).file()))
        .forEach(folder -> exposuresInFolder.merge(folder, 1, Integer::sum));
    staged.groups().stream()
        .flatMap(spooled -> spooled.tables.stream())
        .forEach(table -> exposuresInTable.merge(table, 1, Integer::sum));
    staged.groups().stream()
        .filter(spooled -> !spooled.spansFiles && spooled.tables.size() == 1)
        .map(staged::firstSource)
        .filter(source -> source.chips().cardinality() > 1)
        .forEach(source -> countedNames.add(FileNames.apartFromChip(source.file())));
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
    boolean comeInParts = isAsked || othersSpanFiles;
    List<SpooledExposure> sets = new ArrayList<>();
    List<SpooledExposure> unclear = new ArrayList<>();
    for (Step step : fresh) {
      SpooledExposure spooled = step.group();
      if (isSealedWhole(spooled, isAsked)) {
        continue;
      }
      if (statesItsChips(spooled, isAsked) || (!isWatched && isChipFiles(spooled, isAsked))) {
        sets.add(spooled);
      } else if (mayBeAPart(step, comeInParts)
          || (isWatched && isAsked && isChipFiles(spooled, true))) {
        unclear.add(spooled);
      }
    }
    if (sets.isEmpty() && unclear.isEmpty()) {
      return;
    }
    BitSet camera = given.isPresent() ? given.get() : usual(sets, client);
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

  /** The seal of one chip's or raft's file says nothing of the others. */
  private boolean isSealedWhole(SpooledExposure spooled, boolean isAsked) {
    List<Path> files = staged.filesOf(spooled);
    boolean isAPart =
        FileNames.isRaft(files.getFirst())
            || (isNamedAsAChip(spooled, isAsked)
                && (isAsked || !isWatched)
                && (FileNames.namesAChip(files.getFirst())
                    || staged.firstSource(spooled).namesItsChip()
                    || isInItsOwnFolder(spooled)));
    return areSealedTogether.test(files)
        && (files.size() > 1 || !isAPart || isSealedWithItsFolder(files.getFirst()));
  }

  private boolean isSealedWithItsFolder(Path file) {
    return !isWatched && Files.exists(FileNames.sealOf(FileNames.folderOf(file)));
  }

  private BitSet usual(List<SpooledExposure> sets, Optional<Client> client)
      throws InterruptedException {
    BitSet usual = client.isPresent() ? recent(client.get()) : new BitSet();
    staged.groups().stream()
        .filter(each -> each.spansFiles && isSealedWhole(each, false))
        .forEach(each -> usual.or(each.chips));
    for (SpooledExposure spooled : usual.isEmpty() ? sets : List.<SpooledExposure>of()) {
      Path file = staged.firstSource(spooled).file();
      if (chipTables.of(spooled).isPresent()
          ? spooled.spansFiles || !isOneFileOfChipTables(spooled) || isInItsOwnFolder(spooled)
          : isInItsOwnFolder(spooled) && !ParquetExport.isShardFile(file)) {
        throw new BadInput(
            "%s comes as chip files, such as %s, and nothing shows that all have come: there is no seal, and no earlier exposure. Have the writer run 'skytile seal' on them, or list the camera's with --chips; or send it as it is, with --chips any"
                .formatted(spooled.stamp, file));
      }
    }
    sets.forEach(spooled -> usual.or(spooled.chips));
    staged.groups().stream().filter(each -> each.spansFiles).forEach(each -> usual.or(each.chips));
    return usual;
  }

  /** Whether an exposure's only file leaves room for another, since it is not named for it. */
  private boolean mayBeAPart(Step step, boolean comeInParts) {
    SpooledExposure spooled = step.group();
    Source source = staged.firstSource(spooled);
    Path file = source.file();
    if (spooled.spansFiles || !hasItsOwnTables(spooled) || ParquetExport.isShardFile(file)) {
      return false;
    }
    String band = "(?i)[-_.]" + spooled.stamp.band().letter() + "(?=[-_.]|$)|Z$";
    String name = FileNames.bare(file).replaceAll(band, "");
    String id = "0*(%s|%s)".formatted(step.id(), spooled.stamp.id());
    String own = spooled.stamp.id() == ExposureStamp.NO_ID ? "[0-9]{1,4}" : id;
    Path folder = FileNames.folderOf(file);
    boolean isAlone = !isWatched && exposuresBeside(file) == 1;
    boolean hasItsFolder = isAlone && ONE_EXPOSURE.matcher(FileNames.nameOf(folder)).matches();
    if (PART.matcher(name).matches()
        || FileNames.isRaft(file)
        || name.matches("(?i)(.*[^a-z])?(e|exp|exposure|visit)[-_]?" + own + "[-_.].*[0-9]")
        || (!isWatched && FileNames.namesAChip(folder))) {
      return true;
    } else if (name.matches("[0-9]+")) {
      return hasItsFolder || (isAlone && (name.matches(id) ? othersSpanFiles : comeInParts));
    } else if (name.matches("(.*[^0-9])?" + id) && !othersSpanFiles) {
      return false;
    }
    return hasItsFolder
        || (comeInParts
            && !FileNames.countsExposures(file)
            && (source.namesItsChip() && !othersSpanFiles
                ? !name.matches(".*[0-9]")
                : source.namesItsChip() || name.matches(".*[-_.][0-9]{1,3}")));
  }

  private boolean isInItsOwnFolder(SpooledExposure spooled) {
    Path file = staged.firstSource(spooled).file();
    return !isWatched && Staged.isInItsOwnFolder(spooled, file) && exposuresBeside(file) == 1;
  }

  private long exposuresBeside(Path file) {
    return exposuresInFolder.getOrDefault(FileNames.folderOf(file), 0);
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
    return (spooled.spansFiles
            || isNamedAsAChip(spooled, isAsked)
            || (isAsked && isNamedAsAPart(spooled)))
        && (isAsked
            || (spooled.chips.cardinality() <= spooled.tables.size() && hasItsOwnTables(spooled)));
  }

  /** Whether its file is a raft's, is in a chip's folder, or is numbered within its own folder. */
  private boolean isNamedAsAPart(SpooledExposure spooled) {
    Source first = staged.firstSource(spooled);
    String folder = FileNames.nameOf(FileNames.folderOf(first.file()));
    OptionalInt number = FileNames.chip(first.file());
    return FileNames.isRaft(first.file())
        || (!folder.equals(FileNames.withoutChip(folder)) && spooled.chips.cardinality() == 1)
        || (Staged.isInItsOwnFolder(spooled, first.file())
            && number.isPresent()
            && (number.getAsInt() != spooled.stamp.id() || isOnlyOn(first, number.getAsInt())));
  }

  private static boolean isOnlyOn(Source source, int chip) {
    return source.namesItsChip() && source.chips().stream().allMatch(own -> own == chip);
  }

  private boolean hasItsOwnTables(SpooledExposure spooled) {
    return spooled.tables.stream().allMatch(table -> exposuresInTable.getOrDefault(table, 0) == 1);
  }

  /** Whether its file is called {@code ccd3.csv} or {@code 3.csv}, or {@code e7_003.csv}. */
  private boolean isNamedAsAChip(SpooledExposure spooled, boolean isAsked) {
    Source first = staged.firstSource(spooled);
    String name = FileNames.nameOf(first.file());
    OptionalInt chip = FileNames.chip(first.file());
    boolean isOnlyANumber = name.matches("[0-9]+\\.[^0-9]*");
    if (!name.equals(FileNames.withoutChip(name))) {
      return true;
    } else if (chip.isEmpty()) {
      return false;
    } else if (!first.namesItsChip()) {
      return isOnlyANumber || (isAsked && Counters.in(name).size() > 1);
    }
    // In n1_0003.csv the 3 can only be exposure 3's id, but in e3_003.csv the id is given before.
    boolean isItsId =
        chip.getAsInt() == spooled.stamp.id()
            && !(Counters.in(name).size() > 1 && Staged.isInItsOwnFolder(spooled, first.file()))
            && !name.matches("(.*[^0-9])?0*" + chip.getAsInt() + "[^0-9]+[0-9].*");
    return isOnlyOn(first, chip.getAsInt())
        && (isOnlyANumber
            || !(isItsId
                || (FileNames.countsExposures(first.file())
                    && !Staged.isInItsOwnFolder(spooled, first.file()))
                || countedNames.contains(FileNames.apartFromChip(first.file()))));
  }

  /** Those that can give up an exposure. The others only set one chip's file aside. */
  List<Path> ofExposures(List<Path> skips) {
    Set<String> chipNames = new HashSet<>();
    for (SpooledExposure spooled : skips.isEmpty() ? List.<SpooledExposure>of() : staged.groups()) {
      Path file = staged.firstSource(spooled).file();
      if (spooled.spansFiles
          || (isNamedAsAChip(spooled, true)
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
