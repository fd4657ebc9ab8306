package skytile.telescope;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import skytile.client.Client;
import skytile.telescope.Numbering.Step;

/** Finds, among the files that ingest is given, those that came after their exposure was saved. */
final class LateFiles {
  private final Client client;
  private final SavedExposures register;
  private final Optional<SentLog> sent;
  private final Inputs inputs;
  private final IngestSettings settings;

  LateFiles(Client client, Optional<SentLog> sent, Inputs inputs, IngestSettings settings) {
    this.client = client;
    this.sent = sent;
    this.inputs = inputs;
    this.settings = settings;
    register = new SavedExposures(() -> client);
  }

  Set<Path> among(Staged all) throws InterruptedException {
    Set<Path> late = new TreeSet<>();
    missingChips(all)
        .forEach(
            (spooled, chips) ->
                all.filesOf(spooled).stream()
                    .filter(file -> FileNames.isOfChips(file, chips))
                    .forEach(late::add));
    ChipCensus census = new ChipCensus(all, inputs.missingChips(), false);
    if (all.groups().stream().allMatch(each -> census.filesOfMarkedChips(each).isEmpty())) {
      return late;
    }
    var saved = register.toNumber(all.groups());
    Numbering plan =
        Numbering.of(
            all.groups(), saved, settings.withoutDoubts(), new SavedRows(all, () -> client));
    for (Step step : plan.repeats()) {
      if (Objects.requireNonNull(saved.get(step.id())).alerts() < step.group().detections) {
        late.addAll(census.filesOfMarkedChips(step.group()));
      }
    }
    for (Step step : plan.fresh()) {
      Numbering alone = new Numbering(List.of(), List.of(step));
      if (sent.flatMap(log -> log.receipts.contradicted(all, alone, 0)).isPresent()) {
        late.addAll(census.filesOfMarkedChips(step.group()));
      }
    }
    return late;
  }

  void markMissingChips(Staged staged) throws InterruptedException {
    missingChips(staged).forEach((spooled, chips) -> spooled.missingChips = chips);
  }

  /** The cluster knows those of a saved exposure, and the log those of one that it has lost. */
  private Map<SpooledExposure, List<Integer>> missingChips(Staged staged)
      throws InterruptedException {
    List<SpooledExposure> groups = staged.groups();
    Map<SpooledExposure, List<Integer>> missing = register.missingChips(groups);
    if (sent.isPresent()) {
      for (Receipts.Content lost : sent.get().receipts.after(register.lastId())) {
        List<Integer> chips = sent.get().missingChipsOf(lost);
        for (SpooledExposure each : chips.isEmpty() ? List.<SpooledExposure>of() : groups) {
          if (Math.abs(each.stamp.mjd() - lost.mjd()) < SpooledExposure.SAME_TIME_DAYS
              && (each.stamp.id() == lost.id() || !each.mayKeepItsId())) {
            missing.putIfAbsent(each, chips);
          }
        }
      }
    }
    return missing;
  }
}
