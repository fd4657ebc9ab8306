package skytile.telescope;

import java.io.Closeable;
import java.io.IOException;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.stream.IntStream;
import skytile.client.Client;
import skytile.client.Client.SavedExposure;
import skytile.exposure.Chips;
import skytile.exposure.Column;
import skytile.exposure.Coverage;
import skytile.exposure.Exposure;
import skytile.exposure.Ids;
import skytile.sky.Vector;
import skytile.table.UnitsHistory;
import skytile.telescope.IngestSettings.Option;
import skytile.telescope.Numbering.Step;
import skytile.telescope.SpooledExposure.Limits;
import skytile.world.BadInput;

/** Exposures that are read, numbered and found fit to send, by {@code ingest} or the watcher. */
record Delivery(Staged staged, Numbering plan, UnitsHistory units) implements Closeable {
  /**
   * Where they are to go.
   *
   * @param client none for a cluster that has no exposure yet
   * @param turn which of the ways in which lost chips may have been sent is tried now
   */
  record Destination(
      Optional<Client> client,
      long lastSaved,
      SurveyColumns columns,
      SurveyCamera camera,
      Receipts receipts,
      long turn) {
    Destination(
        Optional<Client> client,
        long lastSaved,
        SurveyColumns columns,
        SurveyCamera camera,
        Receipts receipts) {
      this(client, lastSaved, columns, camera, receipts, 0);
    }

    Destination inTurn(long now) {
      return new Destination(client, lastSaved, columns, camera, receipts, now);
    }

    static Destination of(Client client, long lastSaved, SurveyColumns columns, Receipts receipts)
        throws InterruptedException {
      return new Destination(
          Optional.of(client), lastSaved, columns, SurveyCamera.of(client), receipts);
    }

    /** With no cluster to declare a camera, the given chips stand for it. */
    static Destination empty(List<Column> columns, BitSet chips) {
      return new Destination(
          Optional.empty(),
          0,
          new SurveyColumns(columns, List.of(), UnitsHistory.NONE),
          new SurveyCamera(chips, false, false),
          Receipts.none());
    }
  }

  /** Takes over what was read under a guess of the columns, and reads again if that was wrong. */
  static Delivery of(Staged guessed, Stager stager, Destination to)
      throws IOException, InterruptedException {
    Delivery first = of(guessed, stager.settings(), to);
    Map<SpooledExposure, List<Column>> counted = to.columns.ofEach(first.plan, to.receipts);
    if (Stager.wereReadUnder(counted)) {
      return first.checked(stager.settings(), to);
    }
    first.close();
    return of(stager.readUnder(counted), stager.settings(), to).checked(stager.settings(), to);
  }

  private static Delivery of(Staged staged, IngestSettings settings, Destination to)
      throws IOException, InterruptedException {
    try {
      NavigableMap<Long, SavedExposure> saved =
          to.client.isPresent()
              ? SavedExposures.around(staged.groups(), to.lastSaved, to.client.get())
              : Collections.emptyNavigableMap();
      SurveySkips skips =
          to.client.isPresent() && Numbering.mayMeetASkip(staged.groups(), to.lastSaved)
              ? SurveySkips.of(to.client.get())
              : SurveySkips.NONE;
      PastNumbers past =
          PastNumbers.of(
              to.receipts.lostAfter(to.lastSaved),
              settings.has(Option.SAME_TIME) ? UnitsHistory.NONE : to.columns.units());
      Numbering plan = Numbering.of(staged.groups(), saved, skips, past);
      List<Step> news = Resends.newsIn(plan, to.receipts);
      if (!settings.has(Option.SAME_TIME)) {
        SameTimes.check(plan, news, saved);
      }
      if (!settings.has(Option.JUMP)) {
        plan.checkNoJump(news, saved);
      }
      for (Step step : plan.repeats()) {
        SavedExposure same = saved.get(step.id());
        if (same != null && step.group().isAtInSomeScale(same.mjd(), same.missingChips())) {
          step.group().restore(same.mjd(), same.missingChips());
          step.group().isAPart = lacksChips(step.group(), to);
        }
      }
      return new Delivery(staged, plan, to.columns.units());
    } catch (InterruptedException | RuntimeException e) {
      staged.close();
      throw e;
    }
  }

  private static boolean lacksChips(SpooledExposure group, Destination to) {
    return group.comesByChip() && !group.lacking(to.camera.chips()).isEmpty();
  }

  private Delivery checked(IngestSettings settings, Destination to) throws IOException {
    try {
      Resends resends = new Resends(staged, plan, to);
      resends.checkShutsNothingOut();
      resends.makeAsSaved();
      for (Step step : Resends.newsIn(plan, to.receipts)) {
        checkIsWhole(step.group(), settings, to);
      }
      return this;
    } catch (IOException | RuntimeException e) {
      close();
      throw e;
    }
  }

  /** Moves a repeat on to another way in which it may have been saved, if there is any. */
  boolean tryEarlierReading(Step repeat) throws IOException {
    SpooledExposure group = repeat.group();
    if (group.tryEarlierLimits()) {
      return true;
    }
    group.limits = Limits.AS_TODAY;
    if (staged.tryEarlierUnits(group, units)) {
      return true;
    } else if (group.isAPart || !group.comesByChip()) {
      return false;
    }
    // The camera of its time may have had chips that other senders sent.
    group.isAPart = true;
    return staged.readUnder(group, staged.units());
  }

  private void checkIsWhole(SpooledExposure group, IngestSettings settings, Destination to) {
    if (group.doubt.isPresent()) {
      throw new BadInput(
          "%s %s, and nothing says that this is all of it. Write a manifest with 'skytile seal', or add --whole"
              .formatted(group.stamp, group.doubt.get()));
    }
    group.checkHasTables();
    SurveyCamera camera = to.camera;
    BadInput.require(
        !group.comesByChip() || camera.isDeclared(),
        staged.fileOf(group) + " is one chip's, which needs a declared camera; see skytile camera");
    boolean lacksCoverage = camera.coverage() && group.coverage.isEmpty();
    group.isAPart =
        to.client.isPresent() && (lacksChips(group, to) || (group.comesByChip() && lacksCoverage));
    if (!group.isAPart) {
      checkHasAll(group, settings.chips(), "the --chips");
      boolean isOneTable = group.tables.size() == 1 && group.chipTables.isEmpty();
      boolean isSaidToBeWhole = settings.has(Option.WHOLE) && group.manifests.isEmpty();
      if (!isOneTable || !(camera.oneTable() || isSaidToBeWhole)) {
        checkHasAll(
            group, camera.chips(), isOneTable ? "a camera without --one-table" : "the camera");
      }
    }
    BadInput.require(
        !group.coverage.isEmpty()
            || (camera.coverage() ? group.isAPart : !settings.has(Option.COVERAGE)),
        group.stamp + " has no coverage, which --coverage demands; list it in the manifest");
    if (!settings.has(Option.PARTIAL_COVERAGE)
        && group.misfit.isPresent()
        && (!group.isAPart || missesTheChipsThatItNames(group))) {
      group.checkCoverageFits();
    }
  }

  /** Of a part, nothing shows whether the chips that its coverage leaves out are most of all. */
  private boolean missesTheChipsThatItNames(SpooledExposure group) {
    Coverage outlines = staged.givenCoverage(group).outlines();
    BitSet named = CoverageSearch.chipsOf(outlines);
    Exposure part = staged.exposure(group, 1);
    return IntStream.range(0, part.size())
            .filter(row -> named.get(Ids.chipOf(part.keys()[row])))
            .map(
                row ->
                    outlines.limitAt(Vector.of(part.ra()[row], part.dec()[row])).isEmpty() ? 1 : -1)
            .sum()
        > 0;
  }

  private static void checkHasAll(SpooledExposure group, BitSet chips, String whose) {
    BitSet lacking = group.lacking(chips);
    if (!lacking.isEmpty()) {
      throw new BadInput(
          "%s has no rows and no table for chip %s of %s; list a table with no rows for a quiet chip, or add the line 'missing %2$s' to its manifest"
              .formatted(group.stamp, Chips.format(lacking), whose));
    }
  }

  /** Says what is read and not sent. */
  void reportLeftOut(IngestOutput output) {
    staged.reportSkipped(output);
    for (SpooledExposure group : staged.groups()) {
      if (!group.lateChips.isEmpty()) {
        output.note(
            "%s was saved without chip %s, whose rows are left out"
                .formatted(group.stamp, Chips.format(group.lateChips)));
      }
      group
          .lateCoverage()
          .ifPresent(
              it -> output.note(group.stamp + " was saved without " + it + ", which is left out"));
    }
  }

  String summary(String verb) {
    List<Step> fresh = plan.fresh();
    String ids =
        switch (fresh.size()) {
          case 0 -> "";
          case 1 -> " (id " + fresh.getFirst().id() + ")";
          default -> " (ids " + fresh.getFirst().id() + " to " + fresh.getLast().id() + ")";
        };
    return "%s %s%s with %s%s"
        .formatted(
            verb,
            count(fresh.size(), "exposure"),
            ids,
            count(fresh.stream().mapToLong(step -> step.group().detections).sum(), "detection"),
            plan.repeats().isEmpty()
                ? ""
                : "; skipped " + plan.repeats().size() + " already saved");
  }

  static String count(long number, String noun) {
    return number + " " + noun + (number == 1 ? "" : "s");
  }

  @Override
  public void close() throws IOException {
    staged.close();
  }
}
