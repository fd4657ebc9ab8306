package skytile.telescope;

import java.nio.file.Files;
import java.nio.file.Path;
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
import java.util.stream.Stream;
import skytile.client.Client;
import skytile.exposure.Ids;
import skytile.telescope.FileReading.Source;
import skytile.telescope.Numbering.Step;
import skytile.world.BadInput;
import skytile.world.Unavailable;

/** Refuses an exposure that comes divided by chip and lacks some, since none can be added later. */
final class ChipSets {
  /** The usual chips are those with detections in so many of the last published ids. */
  private static final int RECENT_IDS = 2;

  private final Staged staged;
  private final ChipTables chipTables;
  private final LoneFiles loneFiles;
  private final Map<String, BitSet> withoutRows;
  private final Map<Integer, Integer> exposuresInTable = new HashMap<>();

  /** The names, apart from their last number, of which some file shows that this is no chip. */
  private final Set<String> countedNames = new HashSet<>();

  ChipSets(Staged staged, List<Path> missingChips) {
    this(staged, missingChips, false);
  }

  static ChipSets ofWatchedFile(Staged staged) {
    return new ChipSets(staged, List.of(), true);
  }

  private ChipSets(Staged staged, List<Path> missingChips, boolean isWatched) {
    this.staged = staged;
    chipTables = staged.chipTables();
    loneFiles = new LoneFiles(staged, isWatched);
    withoutRows = bySet(Stream.concat(staged.emptyFiles().stream(), missingChips.stream()));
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

  /** Holds each to the chips that are given, or else to the usual ones and to each other's. */
  void check(List<Step> fresh, Optional<BitSet> given, Optional<Client> client)
      throws InterruptedException {
    check(
        fresh,
        spooled ->
            statesItsChips(spooled, given.isPresent()) || isChipFiles(spooled, given.isPresent()),
        step -> loneFiles.mayBeAPart(step, given.orElseGet(BitSet::new)),
        given,
        client);
  }

  /**
   * The same for a watched file that is an entry by itself. No sibling can join it, so whatever may
   * be a part gets the advice for an unclear file.
   */
  void checkStated(List<Step> fresh, Optional<BitSet> given, Client client)
      throws InterruptedException {
    check(
        fresh,
        spooled -> statesItsChips(spooled, given.isPresent()),
        step ->
            given
                .map(chips -> isChipFiles(step.group(), true) || loneFiles.mayBeAPart(step, chips))
                .orElseGet(() -> loneFiles.isRaft(step.group()) || loneFiles.isNumberedPart(step)),
        given,
        Optional.of(client));
  }

  /** For files whose names show all the chips, but which may hold another chip or exposure. */
  void checkContent(List<Step> fresh, BitSet named) {
    for (Step step : fresh) {
      BitSet absent = (BitSet) named.clone();
      absent.andNot(chipTables.notOfOthers(step.group()));
      if (!absent.isEmpty()) {
        throw new BadInput(
            "%s: the file that is named for chip %s holds another chip or exposure; replace it"
                .formatted(step.group().stamp, absent.nextSetBit(0)));
      }
    }
  }

  private void check(
      List<Step> fresh,
      Predicate<SpooledExposure> isByChip,
      Predicate<Step> mayBeAPart,
      Optional<BitSet> given,
      Optional<Client> client)
      throws InterruptedException {
    List<SpooledExposure> sets = fresh.stream().map(Step::group).filter(isByChip).toList();
    List<SpooledExposure> unclear =
        fresh.stream()
            .filter(step -> hasItsOwnTables(step.group()) && !isByChip.test(step.group()))
            .filter(mayBeAPart)
            .map(Step::group)
            .toList();
    BitSet usual =
        given.isEmpty() && client.isPresent() && !(sets.isEmpty() && unclear.isEmpty())
            ? recent(client.get())
            : new BitSet();
    sets.forEach(spooled -> usual.or(spooled.chips));
    BitSet camera = given.orElse(usual);
    String which = given.isPresent() ? "--chips" : "chips of the last exposures";
    for (SpooledExposure spooled : sets) {
      boolean isOneFile = isOneFileOfChipTables(spooled);
      BitSet absent = absent(spooled, camera, isOneFile);
      if (!absent.isEmpty()) {
        String lack =
            isOneFile
                ? describe(absent, which, missingName(spooled, absent))
                : describe(absent, which);
        throw new BadInput(
            "%s: %s; or send it as it is, with --chips any".formatted(spooled.stamp, lack));
      }
    }
    if (!unclear.isEmpty()) {
      checkUnclear(unclear, given, usual, which);
    }
  }

  private void checkUnclear(
      List<SpooledExposure> unclear, Optional<BitSet> given, BitSet usual, String which) {
    staged.groups().stream().filter(each -> each.spansFiles).forEach(each -> usual.or(each.chips));
    BitSet camera = given.orElse(usual);
    for (SpooledExposure spooled : unclear) {
      BitSet absent = absent(spooled, camera, true);
      if (!LoneFiles.isNearlyAll(absent, camera) && !loneFiles.isNamedAsAWhole(spooled, camera)) {
        throw new BadInput(
            "%s: %s may be only a part of it, since %s. If it has other files, put them all into one subfolder; if its chips are merely quiet, send it with --chips any"
                .formatted(
                    spooled.stamp,
                    staged.firstSource(spooled).file(),
                    describe(absent, which, missingName(spooled, absent))));
      }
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
