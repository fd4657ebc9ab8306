package skytile.verify;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toSet;
import static skytile.verify.Promise.SAVED;

import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import skytile.client.Client.SavedExposure;

/** Holds the answers that uploads got against the list of what the cluster has saved. */
final class AdmissionAudit {
  private static final long MAX_ID_STEP = 1_000_000;
  private static final double MAX_DAYS_AHEAD = 366;

  private final RecordFolder folder;
  private final Orders orders;
  private final Findings findings;
  private final Map<Long, List<Note.Request>> requests;

  AdmissionAudit(
      RecordFolder folder,
      List<Note.Request> all,
      List<SavedExposure> register,
      Orders orders,
      Findings findings) {
    this.orders = orders;
    this.folder = folder;
    this.findings = findings;
    this.requests = all.stream().collect(groupingBy(Note.Request::exposureId));
    Set<Long> saved = register.stream().map(SavedExposure::exposureId).collect(toSet());
    for (Note.Request request : all) {
      long id = request.exposureId();
      findings.check(
          SAVED,
          !request.isAcknowledged() || saved.contains(id),
          () -> "exposure %s was acknowledged, and is lost".formatted(id));
    }
    for (int row = 1; row < register.size(); row++) {
      checkJump(register.get(row - 1), register.get(row));
    }
  }

  private void checkJump(SavedExposure before, SavedExposure next) {
    double days = next.mjd() - before.mjd();
    if (days < 0
        || days > MAX_DAYS_AHEAD
        || next.exposureId() - before.exposureId() > MAX_ID_STEP) {
      findings.check(
          SAVED,
          of(next.exposureId()).stream()
              .anyMatch(each -> !each.isRefused() && !Boolean.FALSE.equals(each.jump())),
          () -> "%s was saved after %s, which takes jump=true".formatted(next, before));
    }
  }

  OptionalLong acknowledgedMillis(long exposureId) {
    return of(exposureId).stream()
        .filter(Note.Request::isAcknowledged)
        .mapToLong(Note.Request::millis)
        .min();
  }

  /**
   * What is saved under an id: what was acknowledged, or else an upload whose outcome was unknown.
   */
  Optional<SentExposure> content(SavedExposure saved, long predecessor) throws IOException {
    long id = saved.exposureId();
    boolean acknowledged = acknowledgedMillis(id).isPresent();
    List<Note.Request> candidates =
        of(id).stream()
            .filter(each -> acknowledged ? each.isAcknowledged() : !each.isRefused())
            .toList();
    List<Note.Request> first = candidates.stream().filter(each -> each.status() == 201).toList();
    findings.check(
        SAVED,
        first.size() <= 1 && first.stream().allMatch(each -> each.previous() == predecessor),
        () -> "exposure %s follows %s, but was saved anew by %s".formatted(id, predecessor, first));

    Map<Long, SentExposure> contents = new HashMap<>();
    Set<List<Object>> read = new HashSet<>();
    for (Note.Request each : candidates) {
      if (read.add(List.of(each.body(), each.mjd(), each.band()))) {
        SentExposure sent = UploadBodies.read(each, folder.body(each.body()), orders.columnsOf(id));
        if (acknowledged || fits(sent, saved)) {
          contents.put(sent.digest(), sent);
        }
      }
    }
    if (!acknowledged && contents.size() > 1) {
      throw new IOException(
          "the record cannot tell which content exposure %s has; send each again".formatted(id));
    }
    findings.check(
        SAVED,
        contents.size() == 1 && contents.values().stream().allMatch(sent -> fits(sent, saved)),
        () ->
            acknowledged
                ? "%s is not the only content that was acknowledged for it".formatted(saved)
                : "%s is saved, but was refused or never sent".formatted(saved));
    return contents.values().stream().findAny();
  }

  private List<Note.Request> of(long exposureId) {
    return requests.getOrDefault(exposureId, List.of());
  }

  private static boolean fits(SentExposure sent, SavedExposure saved) {
    return saved.equals(
        new SavedExposure(
            sent.exposureId(), sent.mjd(), sent.band(), sent.size(), List.of(), saved.recipe()));
  }
}
