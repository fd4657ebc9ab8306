package skytile.telescope;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import skytile.client.Client;
import skytile.export.ParquetExport;
import skytile.exposure.Ids;
import skytile.telescope.ChipCensus.Count;
import skytile.telescope.FileReading.Source;
import skytile.telescope.Numbering.Step;
import skytile.world.BadInput;
import skytile.world.Unavailable;

/**
 * The one judge of whether new exposures have all their chips, for {@code ingest}, the watcher and
 * {@code load}. None can be added later.
 *
 * <p>A seal shows that its files are finished, and not that there are no others. So each of {@code
 * --chips} must be accounted for ({@link ChipCensus}), unless the files are shown to be of the
 * whole camera ({@link WholeCamera}). What the rows leave open is refused. Without a list, an
 * exposure that shows signs of coming in parts is held to the chips of those before it. Either way,
 * no sign may suggest that more rows follow on the chips that it has ({@link CutFiles}).
 */
final class Wholeness {
  /** The usual chips are those with detections in so many of the last published ids. */
  private static final int RECENT_IDS = 2;

  static final String OR_AS_IT_IS = "If it is whole as it is, say so with --chips any";

  private final Staged staged;
  private final Provenance provenance;
  private final ChipCensus census;
  private final ChipTables chipTables;
  private final PartNames names;
  private final WholeCamera wholeCamera;
  private final CutFiles cutFiles;
  private final Rafts rafts;

  Wholeness(Staged staged, Provenance provenance) {
    this.staged = staged;
    this.provenance = provenance;
    census = new ChipCensus(staged, provenance.files(), provenance.isWatched());
    chipTables = staged.chipTables();
    names = new PartNames(staged, provenance.kind() == Provenance.Kind.WATCHED_FILE);
    wholeCamera = new WholeCamera(staged, chipTables, names, provenance);
    rafts = new Rafts(staged, chipTables, provenance);
    cutFiles = new CutFiles(staged, provenance, wholeCamera);
  }

  /**
   * Throws unless each of these is whole.
   *
   * @param listed the chips that the operator has stated; an empty set is {@code any}
   */
  void check(List<Step> fresh, Optional<BitSet> listed, Optional<Client> client)
      throws InterruptedException {
    if (listed.filter(BitSet::isEmpty).isPresent()) {
      fresh.forEach(step -> checkMarkedChipsGiveNoLimits(step.group()));
      return;
    }
    for (Step step : fresh) {
      checkAllOrNoneAreSealed(step.group());
      checkOnlyAbsentChipsAreGivenUp(step.group());
      listed.ifPresent(chips -> checkListed(step, chips));
    }
    if (listed.isEmpty()) {
      checkUsual(fresh, client);
    }
    fresh.forEach(step -> cutFiles.checkNoneFollows(step, listed.isPresent()));
    fresh.forEach(step -> checkLimits(step, listed.isPresent()));
  }

  /**
   * Throws if an absent table of these seals may be a part of one of these exposures. Unless its
   * path shows that it is, the camera's chips can show that it is none: a list's, which {@link
   * #check} demands, or else those of the last exposures, even under {@code any}.
   */
  void checkNoSealedPartIsAbsent(
      List<SealAbove> seals, List<Step> fresh, Optional<BitSet> listed, Optional<Client> client)
      throws InterruptedException {
    boolean isListed = listed.filter(chips -> !chips.isEmpty()).isPresent();
    BitSet camera = null;
    for (SealAbove seal : seals) {
      for (Step step : fresh) {
        SpooledExposure spooled = step.group();
        List<Path> files = staged.filesOf(spooled);
        Optional<Path> part = seal.absentPartOf(files);
        Optional<Path> beside = seal.absentBeside(files);
        if (part.isEmpty() && beside.isPresent() && !isListed) {
          camera = camera == null ? recent(client) : camera;
          part = hasNearlyAll(spooled, camera) ? Optional.empty() : beside;
        }
        if (part.isPresent()) {
          throw new BadInput(
              "%s, and may be a part of %s. If that is whole as it is, run 'skytile seal' on its own folder, or on each of its files"
                  .formatted(Inputs.notThere(part.get(), seal.file()), spooled.stamp));
        }
      }
    }
  }

  private boolean hasNearlyAll(SpooledExposure spooled, BitSet camera) {
    return !camera.isEmpty()
        && count(spooled, camera).absent(camera).cardinality() <= camera.cardinality() / 10;
  }

  /** What these files show of later ones that are named alike. */
  WidestTables precedents() {
    return wholeCamera.precedents;
  }

  private void checkListed(Step step, BitSet listed) {
    SpooledExposure spooled = step.group();
    cutFiles.checkEachChipHasOneSeal(spooled);
    Count count = count(spooled, listed);
    if (!chipTables.areItsOwn(spooled) && !wholeCamera.mayBeOneChip(spooled)) {
      // Its tables may end within it, whatever chips their other exposures have.
      staged.tablesOf(spooled).forEach(table -> count.held().andNot(table.chips()));
      count.held().or(spooled.chips);
    }
    BitSet absent = count.absent(listed);
    if (rafts.mayBeListed(spooled)) {
      BitSet numbers = census.numbersBeside(rafts.numbersOf(spooled));
      BitSet absentRafts = new Count(numbers, count.marked(), true).absent(listed);
      // One raft's chips may have the numbers of all the rafts.
      boolean mustBe =
          provenance.kind() == Provenance.Kind.WATCHED_PARTS
              || (spooled.chips.length() > listed.length() && numbers.intersects(listed));
      if (absentRafts.isEmpty()) {
        return;
      } else if (mustBe) {
        String wayOut =
            spooled.spansFiles && numbers.cardinality() == 1 && rafts.areNamed(spooled)
                ? ". Its files all count as raft %s, by their path. If they are the whole exposure, run 'skytile seal' on their folder, and list the camera's chips with --chips, not its rafts"
                    .formatted(numbers.nextSetBit(0))
                : "";
        throw lacking(spooled, describe(absentRafts, "--chips") + wayOut);
      }
    }
    if (!absent.isEmpty() && !wholeCamera.isShown(step, listed, count.marked())) {
      throw lacking(spooled, count, absent, "--chips");
    }
  }

  private void checkUsual(List<Step> fresh, Optional<Client> client) throws InterruptedException {
    List<SpooledExposure> sets = new ArrayList<>();
    List<SpooledExposure> unclear = new ArrayList<>();
    for (Step step : fresh) {
      SpooledExposure spooled = step.group();
      if (isSealedAsOne(spooled)) {
        checkHas(spooled, wholeCamera.chipsWithItsSiblings(spooled), 0);
      } else if (comesByChip(spooled)
          || provenance.sealOfAll(staged.filesOf(spooled)).isPresent()) {
        sets.add(spooled);
      } else if (chipTables.areItsOwn(spooled) && names.mayBeAPart(step)) {
        unclear.add(spooled);
      }
    }
    if (sets.isEmpty() && unclear.isEmpty()) {
      return;
    }
    BitSet camera = usual(sets, unclear, client);
    for (SpooledExposure spooled : sets) {
      checkHas(spooled, camera, 0);
    }
    for (SpooledExposure spooled : unclear) {
      checkHas(spooled, camera, camera.cardinality() / 10);
    }
  }

  private void checkHas(SpooledExposure spooled, BitSet camera, int mostAbsent) {
    Count count = count(spooled, camera);
    BitSet absent = count.absent(camera);
    if (absent.cardinality() > mostAbsent) {
      throw lacking(spooled, count, absent, "chips of the last exposures");
    }
  }

  /** With no list to hold it to, the seal of what is not plainly a part is the writer's word. */
  private boolean isSealedAsOne(SpooledExposure spooled) {
    List<Path> files = staged.filesOf(spooled);
    return provenance
        .sealOfAll(files)
        .map(FileNames::sealed)
        .filter(name -> !FileNames.namesAChip(name) && !FileNames.isRaft(name))
        .filter(
            name ->
                !name.equals(FileNames.absolute(files.getFirst()))
                    || !names.isAPart(spooled)
                    || (!names.isPlainlyAPart(spooled) && wholeCamera.isShownToBeNoChip(spooled)))
        .isPresent();
  }

  /** This leaves alone tables of several chips or exposures, such as light curves. */
  private boolean comesByChip(SpooledExposure spooled) {
    boolean statesItsChips =
        staged.firstSource(spooled).namesItsChip()
            && chipTables.of(spooled).isPresent()
            && !chipTables.mayBeByKind(spooled);
    boolean isChipFiles =
        provenance.kind() != Provenance.Kind.WATCHED_FILE
            && (spooled.spansFiles || names.isNamedAsAChip(spooled))
            && spooled.chips.cardinality() <= spooled.tables.size();
    return chipTables.areItsOwn(spooled) && (statesItsChips || isChipFiles);
  }

  private BitSet usual(
      List<SpooledExposure> sets, List<SpooledExposure> unclear, Optional<Client> client)
      throws InterruptedException {
    BitSet usual = recent(client);
    staged.groups().stream()
        .filter(each -> each.spansFiles && isSealedAsOne(each))
        .forEach(each -> usual.or(each.chips));
    List<SpooledExposure> parts = Stream.concat(sets.stream(), unclear.stream()).toList();
    for (SpooledExposure spooled : usual.isEmpty() ? parts : List.<SpooledExposure>of()) {
      Path file = staged.firstSource(spooled).file();
      boolean isByChip = spooled.spansFiles && chipTables.of(spooled).isPresent();
      if (isByChip || (!ParquetExport.isShardFile(file) && names.isAPart(spooled))) {
        throw new BadInput(
            "%s comes as chip files, such as %s, and nothing shows that all have come: there is no seal of them all, and no earlier exposure. Have the writer run 'skytile seal' on their folder, or list the camera's with --chips; or send it as it is, with --chips any"
                .formatted(spooled.stamp, file));
      }
    }
    sets.forEach(spooled -> usual.or(spooled.chips));
    staged.groups().stream().filter(each -> each.spansFiles).forEach(each -> usual.or(each.chips));
    return usual;
  }

  /** Where the chips' writers seal their files, one that has not done so has not finished. */
  private void checkAllOrNoneAreSealed(SpooledExposure spooled) {
    List<Path> files = staged.filesOf(spooled);
    // The watcher takes a file without a seal only on a promise.
    if (provenance.isWatched() || !spooled.spansFiles || files.stream().noneMatch(this::isSealed)) {
      return;
    }
    String set = FileNames.setOf(files.getFirst());
    Stream<Path> empty = staged.emptyFiles().stream().filter(it -> FileNames.setOf(it).equals(set));
    for (Path file : Stream.concat(files.stream(), empty).toList()) {
      BadInput.require(
          isSealed(file),
          "%s: %s has no seal, though other chips have, so it may be cut. If its writer has failed, rename it with %s added. If it is whole, seal it"
              .formatted(spooled.stamp, file, FileNames.MISSING));
    }
  }

  private boolean isSealed(Path file) {
    return provenance.sealOfAll(List.of(file)).isPresent();
  }

  /** A deadline leaves files out by their names, now and later, so those must be true. */
  private void checkOnlyAbsentChipsAreGivenUp(SpooledExposure spooled) {
    for (Source table :
        spooled.missingChips.isEmpty() ? List.<Source>of() : staged.tablesOf(spooled)) {
      BadInput.require(
          staged.groups().size() == 1 && table.chips().cardinality() <= 1,
          "--chip-deadline needs a file for each chip, and these hold several chips or exposures");
      BadInput.require(
          table.chips().isEmpty()
              || table.chips().equals(ChipCensus.setOf(FileNames.chip(table.file()))),
          "--chip-deadline needs each file to be named for its chip, and %s holds chip %s"
              .formatted(table.file(), table.chips().nextSetBit(0)));
    }
  }

  private void checkMarkedChipsGiveNoLimits(SpooledExposure spooled) {
    if (spooled.limiting.isEmpty() || spooled.chipTables.isPresent()) {
      return;
    }
    Count count = count(spooled, spooled.limiting);
    BitSet rowless = count.notHeld(spooled.limiting);
    if (rowless.intersects(count.marked())) {
      rowless.and(count.marked());
      throw new BadInput(
          "%s: chip %s is marked %s, but its coverage would give upper limits; leave it out of the coverage"
              .formatted(spooled.stamp, rowless.nextSetBit(0), FileNames.MISSING));
    } else if (!rowless.isEmpty() && census.hasAMarkBeside(rafts.numbersOf(spooled))) {
      throw new BadInput(
          "%s: a file of several chips is marked %s, and nothing shows which they are, so its coverage may give false upper limits, as on chip %s. Leave the chips without rows out of the coverage"
              .formatted(spooled.stamp, FileNames.MISSING, rowless.nextSetBit(0)));
    }
  }

  /** A chip without rows gives limits, which are false unless it was searched. */
  private void checkLimits(Step step, boolean isListed) {
    SpooledExposure spooled = step.group();
    if (spooled.limiting.isEmpty() || spooled.chipTables.isPresent()) {
      return;
    }
    checkMarkedChipsGiveNoLimits(spooled);
    BitSet rowless = count(spooled, spooled.limiting).notHeld(spooled.limiting);
    Source first = staged.firstSource(spooled);
    boolean isNumberedAsAnExposure =
        !first.namesItsChip() && !spooled.spansFiles && FileNames.countsExposures(first.file());
    boolean mayBeAPart =
        (wholeCamera.mayBeOneChip(spooled)
                && !isNumberedAsAnExposure
                && !wholeCamera.isShownToBeNoChip(spooled))
            || (!(spooled.spansFiles && isListed)
                && (FileNames.isRaft(FileNames.raftOrFile(first.file()))
                    || rafts.areNamed(spooled)));
    if (!rowless.isEmpty()
        && mayBeAPart
        && !wholeCamera.isShown(step, spooled.limiting, spooled.marked)) {
      throw new BadInput(
          "%s: %s may be only a part of it, and then its coverage would give false upper limits, as on chip %s. Leave the chips that failed out of the coverage. %s"
              .formatted(spooled.stamp, first.file(), rowless.nextSetBit(0), OR_AS_IT_IS));
    }
  }

  private Count count(SpooledExposure spooled, BitSet camera) {
    Count count = census.of(spooled);
    spooled.missingChips.forEach(count.marked()::set);
    if (!spooled.spansFiles) {
      Source table = staged.firstSource(spooled);
      if (!table.namesItsChip() && !count.held().intersects(camera)) {
        count.held().set(0);
      }
      // Such a mark lies beside the file, so it need not be among those that were given.
      count.absent(camera).stream()
          .filter(chip -> Files.exists(FileNames.missingFrom(table.file(), chip)))
          .forEach(count.marked()::set);
    }
    return count;
  }

  private BadInput lacking(SpooledExposure spooled, Count count, BitSet absent, String which) {
    Path file = staged.firstSource(spooled).file();
    boolean isPlain = spooled.spansFiles || FileNames.namesAChip(file);
    String lack =
        count.isNumbered() && (isPlain || provenance.kind() != Provenance.Kind.WATCHED_FILE)
            ? describe(absent, which)
            : describe(
                absent, which, FileNames.nameOf(FileNames.missingFrom(file, absent.nextSetBit(0))));
    if (spooled.spansFiles && rafts.mayBeListed(spooled)) {
      return lacking(
          spooled,
          "%s of the %s have no rows, such as chip %s, so a raft's file may be missing. List the rafts' numbers with --chips, so that a raft's .missing file counts, or create one for each of those chips, as chip%3$s.missing"
              .formatted(absent.cardinality(), which, absent.nextSetBit(0)));
    }
    return lacking(
        spooled,
        isPlain
            ? lack
            : "%s may be only a part of it, since %s%s. If it has other files, put them all into one subfolder"
                .formatted(
                    file,
                    staged.firstSource(spooled).namesItsChip() ? "" : "it states no chip, and ",
                    lack));
  }

  private static BadInput lacking(SpooledExposure spooled, String lack) {
    return new BadInput("%s: %s. %s".formatted(spooled.stamp, lack, OR_AS_IT_IS));
  }

  static String describe(BitSet absent, String which) {
    return describe(absent, which, "as its own, with " + FileNames.MISSING + " added");
  }

  private static String describe(BitSet absent, String which, String missingName) {
    return "%s of the %s have no file yet, such as chip %s. For a chip that will not come, create an empty file named %s"
        .formatted(absent.cardinality(), which, absent.nextSetBit(0), missingName);
  }

  private static BitSet recent(Optional<Client> client) throws InterruptedException {
    return client.isPresent() ? recent(client.get()) : new BitSet();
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
          "cannot learn the last exposures' chips, so give --chips LIST: " + e.getMessage());
    }
    return chips;
  }
}
