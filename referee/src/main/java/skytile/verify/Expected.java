package skytile.verify;

import static skytile.verify.Promise.HISTORY;
import static skytile.verify.Promise.LAST_LIMIT;
import static skytile.verify.Promise.ONE_ALERT;
import static skytile.verify.Promise.ONE_OBJECT;
import static skytile.verify.Promise.REDELIVERY;
import static skytile.verify.Promise.SUMMARY;

import java.util.Arrays;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.function.LongFunction;

/** What each alert of one saved exposure must say, and the bytes that it first came with. */
final class Expected {
  private final SentExposure sent;
  private final int recipe;
  private final ReferenceObject[] objects;
  private final float[] confidences;
  private final ReceivedAlert.LastLimit[] limits;
  private final int[] nHistory;
  private final long[] histories;
  private final long[] historyColumns;
  private final List<List<Long>> withdrawn;
  private final int[] primaryRows;
  private final long[] fullBytes;
  private final long[] lightBytes;

  /** Notes the objects' histories, which must not yet hold this exposure. */
  Expected(
      SentExposure sent,
      int recipe,
      ReferenceCatalog.Assignment assignment,
      ReceivedAlert.LastLimit[] limits,
      LongFunction<List<Long>> withdrawnOf) {
    this.limits = limits;
    this.sent = sent;
    this.recipe = recipe;
    objects = assignment.objects();
    confidences = assignment.confidences();
    nHistory = Arrays.stream(objects).mapToInt(object -> object.detections).toArray();
    histories = Arrays.stream(objects).mapToLong(object -> object.history).toArray();
    historyColumns = Arrays.stream(objects).mapToLong(object -> object.historyColumns).toArray();
    withdrawn = Arrays.stream(objects).map(object -> withdrawnOf.apply(object.id)).toList();
    fullBytes = new long[sent.size()];
    lightBytes = new long[sent.size()];
    Comparator<Integer> order = sent.strongestFirst();
    IdentityHashMap<ReferenceObject, Integer> strongest = new IdentityHashMap<>(sent.size());
    for (int row = 0; row < sent.size(); row++) {
      strongest.merge(objects[row], row, (a, b) -> order.compare(a, b) < 0 ? a : b);
    }
    primaryRows = Arrays.stream(objects).mapToInt(strongest::get).toArray();
  }

  /** All the alerts that are due. */
  IdSet ids() {
    IdSet all = IdSet.NONE;
    for (int key : sent.keys()) {
      all = all.with(sent.exposureId() << 28 | key);
    }
    return all;
  }

  void check(ReceivedAlert alert, boolean light, String who, Findings findings) {
    long id = alert.alertId();
    int row = Arrays.binarySearch(sent.keys(), (int) (id & (1 << 28) - 1));
    if (!findings.check(
        ONE_ALERT,
        row >= 0
            && alert.exposureId() == sent.exposureId()
            && alert.detection() == sent.digest(row),
        () -> "%s: alert %s holds a detection that was not sent".formatted(who, id))) {
      return;
    }
    boolean isPrimary = primaryRows[row] == row;
    findings.check(
        ONE_OBJECT,
        objects[row].id == alert.objectId() && alert.isPrimary() == isPrimary,
        () ->
            "%s: alert %s has object %s and isPrimary %b, but should have %s and %b"
                .formatted(
                    who, id, alert.objectId(), alert.isPrimary(), objects[row].id, isPrimary));
    findings.check(
        ONE_OBJECT,
        Float.compare(alert.matchConfidence(), confidences[row]) == 0,
        () ->
            "%s: alert %s has matchConfidence %s, but should have %s"
                .formatted(who, id, alert.matchConfidence(), confidences[row]));
    boolean isHistoryRight =
        findings.check(
            HISTORY,
            alert.nHistory() == nHistory[row]
                && alert.history() == (light ? DetectionDigest.EMPTY : histories[row]),
            () ->
                "%s: alert %s has nHistory %s, and not the history of %s detections that is due"
                    .formatted(who, id, alert.nHistory(), nHistory[row]));
    ReceivedAlert.Additions added = alert.additions();
    List<Long> gone = withdrawn.get(row);
    boolean isListRight =
        findings.check(
            Promise.WITHDRAWAL,
            added.nWithdrawn() == gone.size()
                && added.withdrawnIds().equals(light ? List.of() : gone),
            () ->
                "%s: alert %s has %s withdrawn, %s, but %s are"
                    .formatted(who, id, added.nWithdrawn(), added.withdrawnIds(), gone));
    if (isHistoryRight && sent.columns().isPresent()) {
      SentColumns own = sent.columns().get();
      findings.check(
          Promise.COLUMNS,
          added.names().equals(own.names())
              && added.values() == own.values()[row]
              && (light || added.inHistory() == historyColumns[row]),
          () ->
              "%s: alert %s has the columns %s, and not %s with the values that were sent"
                  .formatted(who, id, added.names(), own.names()));
    }
    if (isHistoryRight && isListRight && !light && alert.summary().isPresent()) {
      List<String> mistakes = alert.summary().get().mistakes(sent.flux()[primaryRows[row]], recipe);
      findings.check(
          SUMMARY, mistakes.isEmpty(), () -> "%s: in alert %s, %s".formatted(who, id, mistakes));
    }
    findings.check(
        LAST_LIMIT,
        alert.lastLimit().equals(limits[row]),
        () ->
            "%s: alert %s has %s, but should have %s"
                .formatted(who, id, alert.lastLimit(), limits[row]));
    long[] first = light ? lightBytes : fullBytes;
    if (first[row] == 0) {
      first[row] = alert.bytes();
    } else {
      findings.check(
          REDELIVERY,
          first[row] == alert.bytes(),
          () -> "%s: alert %s has other bytes than it had before".formatted(who, id));
    }
  }
}
