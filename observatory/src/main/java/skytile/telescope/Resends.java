package skytile.telescope;

import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import skytile.exposure.Exposure;
import skytile.table.Mapping;
import skytile.table.SurveyUnits;
import skytile.telescope.Delivery.Destination;
import skytile.telescope.Numbering.Step;
import skytile.telescope.SpooledExposure.Limits;
import skytile.world.BadInput;

/**
 * What a sender's receipts demand of a {@link Delivery}. An exposure that was saved can only go as
 * it was saved, so today's camera and units, and the checks of a new exposure, do not apply to it.
 * And no new one may keep it from coming back.
 */
record Resends(Staged staged, Numbering plan, Destination to) {
  /** Reads some files under these rules, which include the survey's units. */
  interface Reader {
    Delivery read(IngestSettings rules, boolean isNew) throws IOException, InterruptedException;
  }

  /** Reads the files of one id as they were saved, if they are those, and otherwise as new. */
  static Delivery read(long id, IngestSettings settings, Destination to, Reader reader)
      throws IOException, InterruptedException {
    boolean isSaved = id <= to.lastSaved();
    Optional<Delivery> resend =
        isSaved || to.receipts().has(id) ? readAsBefore(settings, to, reader) : Optional.empty();
    IngestSettings today = settings.with(to.columns().units().applyTo(settings.mapping()));
    return resend.isPresent()
        ? resend.get()
        : reader.read(isSaved ? today.ignoringRemarks() : today, !isSaved);
  }

  /**
   * A reading without a new exposure's checks, under any units that the survey has stated. Empty if
   * each fails, or holds an exposure that was never saved.
   */
  static Optional<Delivery> readAsBefore(IngestSettings settings, Destination to, Reader reader)
      throws IOException, InterruptedException {
    if (to.lastSaved() == 0 && to.receipts().lostAfter(0).isEmpty()) {
      return Optional.empty();
    }
    Optional<Delivery> best = Optional.empty();
    for (Mapping mapping : to.columns().units().resendMappings(settings.mapping())) {
      Delivery next;
      try {
        next = reader.read(settings.with(mapping), false);
      } catch (BadInput notUnderThose) {
        continue;
      }
      // A chip that cannot be read under the wrong units is left out, so more chips are better.
      if (newsIn(next.plan(), to.receipts()).isEmpty()
          && best.stream().allMatch(it -> chipsIn(next) > chipsIn(it))) {
        if (best.isPresent()) {
          best.get().close();
        }
        best = Optional.of(next);
        if (next.plan().all().stream().noneMatch(step -> step.group().isAPart)) {
          break;
        }
      } else {
        next.close();
      }
    }
    return best;
  }

  private static int chipsIn(Delivery delivery) {
    return delivery.staged().groups().stream().mapToInt(it -> it.present.cardinality()).sum();
  }

  /** Those that were never saved. */
  static List<Step> newsIn(Numbering plan, Receipts receipts) {
    return plan.fresh().stream().filter(step -> sent(step, receipts).isEmpty()).toList();
  }

  private static Optional<Sent> sent(Step step, Receipts receipts) {
    return receipts.of(step.id(), step.group().stamp.mjd());
  }

  /** No exposure may overtake a lost one, come before it for the first time, or be it anew. */
  void checkShutsNothingOut() {
    Receipts receipts = to.receipts();
    Map<Long, Step> byId = plan.freshById();
    long lastId = plan.fresh().isEmpty() ? 0 : plan.fresh().getLast().id();
    for (Sent lost : receipts.unnoticedAfter(to.lastSaved())) {
      BadInput.require(lost.id() > lastId || byId.containsKey(lost.id()), receipts.describe(lost));
    }
    Map<Double, Step> newByTime = new HashMap<>();
    List<Step> news = newsIn(plan, receipts);
    news.forEach(step -> newByTime.put(step.group().stamp.mjd(), step));
    for (Sent lost : receipts.lostAfter(to.lastSaved())) {
      if (newByTime.containsKey(lost.mjd()) && !byId.containsKey(lost.id())) {
        throw new BadInput(receipts.describe(lost));
      }
    }
    for (Step step : news) {
      Optional<Sent> later =
          receipts.shutOutBy(step.id(), step.group().stamp.mjd(), to.lastSaved());
      if (later.isPresent()) {
        throw new BadInput(
            ("exposure %s was given up when exposure %s was saved, which the cluster has since lost"
                    + " and could not get back after it. Send %s again without it.%s")
                .formatted(step.id(), later.get().id(), later.get().name(), receipts.lastResort()));
      }
    }
  }

  /** Throws if a lost exposure cannot be. Of a repeat, the cluster has the last word. */
  void makeAsSaved() throws IOException {
    for (Step step : plan.fresh()) {
      Optional<Sent> lost = sent(step, to.receipts());
      if (lost.isPresent() && !makeAsSaved(step, lost.get())) {
        throw new BadInput(to.receipts().describe(lost.get()));
      }
    }
  }

  private boolean makeAsSaved(Step step, Sent saved) throws IOException {
    SpooledExposure group = step.group();
    group.restore(saved.mjd(), saved.missingChips());
    List<SurveyUnits> stated =
        to.columns().units().resendMappings(Mapping.NONE).stream()
            .map(Mapping::surveyUnits)
            .toList();
    for (SurveyUnits units : stated) {
      if (staged.readUnder(group, units) && isWholeOf(step, saved)) {
        return true;
      }
    }
    // Other senders may have had the rest, so only the cluster can hold these against the receipt.
    group.limits = Limits.AS_TODAY;
    group.isAPart = group.comesByChip() && saved.receipt().isPresent();
    // Only a log of release 5.0 names no units for chips.
    List<SurveyUnits> likely =
        new ArrayList<>(
            stated.stream()
                .filter(it -> saved.units().map(it.toString()::equals).orElse(it.isOfRelease50()))
                .toList());
    group.isAGuess = likely.size() > 1;
    Collections.rotate(likely, -Math.floorMod(to.turn(), Math.max(1, likely.size())));
    for (SurveyUnits units : group.isAPart ? likely : List.<SurveyUnits>of()) {
      if (staged.readUnder(group, units) && saved.isAt(staged.exposure(group, step.id()).mjd())) {
        return true;
      }
    }
    return false;
  }

  private boolean isWholeOf(Step step, Sent saved) {
    SpooledExposure group = step.group();
    for (Limits limits : Limits.values()) {
      group.limits = limits;
      Exposure exposure = staged.exposure(group, step.id());
      if (!saved.isAt(exposure.mjd())) {
        return false;
      } else if (saved.hash().stream().allMatch(Sent.hashOf(exposure)::equals)) {
        return true;
      }
    }
    group.limits = Limits.AS_TODAY;
    if (group.comesByChip() && !group.coverage.isEmpty()) {
      Exposure today = staged.exposure(group, step.id());
      group.savedCoverage =
          CoverageSearch.find(
              today,
              staged.givenCoverage(group),
              staged.chipsOfCoverages(group),
              saved.hash().orElseThrow());
      BitSet late = CoverageSearch.chipsOf(today.coverage());
      late.andNot(CoverageSearch.chipsOf(group.savedCoverage.orElse(today.coverage())));
      group.lateOutlines = late.stream().boxed().toList();
    }
    return group.savedCoverage.isPresent();
  }
}
