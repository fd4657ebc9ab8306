package skytile.verify;

import static java.util.stream.Collectors.joining;
import static skytile.verify.Promise.LAST_LIMIT;
import static skytile.verify.Promise.ONE_ALERT;
import static skytile.verify.Promise.ORDER;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import skytile.client.StreamEvent;
import skytile.verify.Note.LookedUp.Limit;

/**
 * Holds received alerts against what was saved. Tell it each saved exposure in order, then give it
 * alerts of that exposure from any number of subscribers. It keeps about 150 bytes for an object
 * and 70 for each detection that is not yet {@link #forget forgotten}. With coverage it also keeps
 * 8 for every detection and 220 for every chip. For one thread.
 */
public final class Verifier {
  private static final Comparator<ReceivedAlert> STREAM_ORDER =
      Comparator.comparingLong(ReceivedAlert::exposureId)
          .thenComparingLong(ReceivedAlert::objectId)
          .thenComparingLong(ReceivedAlert::alertId);

  private final Findings findings = new Findings();
  private final ReferenceCatalog catalog;
  private final ReferenceLimits limits;
  private final WithdrawnChips withdrawn;

  /** By object, its detections that are ever withdrawn. */
  private final Map<Long, List<Long>> doomed = new HashMap<>();

  private final NavigableMap<Long, Expected> open = new TreeMap<>();
  private final NavigableMap<Long, IdSet> due = new TreeMap<>();
  private long lastSaved;

  /** For a survey that withdraws nothing. */
  public Verifier(double radiusArcsec) {
    this(radiusArcsec, List.of());
  }

  public Verifier(double radiusArcsec, List<Orders.Withdrawn> withdrawals) {
    withdrawn = new WithdrawnChips(withdrawals);
    limits = new ReferenceLimits(withdrawn);
    catalog = new ReferenceCatalog(radiusArcsec);
  }

  public Findings findings() {
    return findings;
  }

  public int objects() {
    return catalog.size();
  }

  /** Takes the next exposure, and the recipe under which it was decided. */
  public void saved(SentExposure sent, int recipe) {
    ReferenceCatalog.Assignment assignment = associate(sent, recipe);
    Expected expected =
        new Expected(
            sent,
            recipe,
            assignment,
            limits.before(sent, assignment.objects()),
            id -> withdrawnOf(id, sent.exposureId()));
    open.put(sent.exposureId(), expected);
    due.put(sent.exposureId(), expected.ids());
    append(sent, assignment);
  }

  /** The same for an exposure whose own alerts will not be shown, which is cheaper. */
  public void savedAsHistory(SentExposure sent, int recipe) {
    append(sent, associate(sent, recipe));
  }

  private void append(SentExposure sent, ReferenceCatalog.Assignment assignment) {
    catalog.append(sent, assignment);
    limits.append(sent, assignment.objects());
    for (int row = 0; row < sent.size(); row++) {
      if (withdrawn.has(sent.exposureId(), sent.chip(row), Orders.WAITING)) {
        doomed
            .computeIfAbsent(assignment.objects()[row].id, _ -> new ArrayList<>())
            .add(sent.id(row));
      }
    }
  }

  private List<Long> withdrawnOf(long objectId, long asOf) {
    return withdrawn.among(doomed.getOrDefault(objectId, List.of()), asOf);
  }

  /** Frees the memory of the exposures up to this one. No more of their alerts may be shown. */
  public void forget(long throughExposure) {
    open.headMap(throughExposure, true).clear();
  }

  /**
   * One stream, across all its resumptions.
   *
   * @param light whether it asked for {@code history=false}
   */
  public Subscriber subscriber(String name, boolean light) {
    return new Subscriber(name, light);
  }

  /** Checks that a stream, or all parts of one together, had each alert of these exposures once. */
  public void expectAll(List<Subscriber> parts, long fromExposure, long untilExposure) {
    due.subMap(fromExposure, true, Math.max(fromExposure, untilExposure + 1), false)
        .forEach(
            (id, all) -> {
              IdSet got =
                  parts.stream()
                      .map(part -> part.received.getOrDefault(id, IdSet.NONE))
                      .reduce(IdSet.NONE, IdSet::plus);
              findings.check(
                  ONE_ALERT,
                  got.equals(all),
                  () ->
                      "%s: got %s alerts of exposure %s, and not each of its %s once"
                          .formatted(
                              parts.stream().map(part -> part.name).collect(joining(" + ")),
                              got.count(),
                              id,
                              all.count()));
            });
  }

  /** Checks a look-up's limits and marks, as far as exposures have been told. */
  void check(Note.LookedUp answer) {
    List<Limit> right = limits.all(new ReferenceObject(answer.objectId()), answer.asOf());
    List<Limit> got =
        answer.limits().stream()
            .filter(limit -> limit.exposureId() <= lastSaved || limit.exposureId() > answer.asOf())
            .toList();
    findings.check(
        LAST_LIMIT,
        got.equals(right),
        () ->
            "a look-up of object %s has %s limits, and not the %s that are due"
                .formatted(answer.objectId(), got.size(), right.size()));
    List<Long> marks = withdrawnOf(answer.objectId(), answer.asOf());
    findings.check(
        Promise.WITHDRAWAL,
        marks.equals(Objects.requireNonNullElse(answer.withdrawn(), List.of())),
        () ->
            "a look-up of object %s marks %s, and not %s"
                .formatted(answer.objectId(), answer.withdrawn(), marks));
  }

  private ReferenceCatalog.Assignment associate(SentExposure sent, int recipe) {
    if (sent.exposureId() <= lastSaved) {
      throw new IllegalArgumentException(sent.exposureId() + " comes after " + lastSaved);
    }
    lastSaved = sent.exposureId();
    return catalog.associate(sent, recipe);
  }

  /** Checks each alert that it is given, and their order. */
  public final class Subscriber {
    private final String name;
    private final boolean light;
    private final Map<Long, IdSet> received = new HashMap<>();
    private @Nullable ReceivedAlert last;
    private long completeThrough;

    private Subscriber(String name, boolean light) {
      this.name = name;
      this.light = light;
    }

    /** Large batches are decoded in parallel. */
    public List<ReceivedAlert> got(List<StreamEvent.Alert> alerts) {
      List<ReceivedAlert> seen = ReceivedAlert.of(alerts);
      seen.forEach(this::check);
      return seen;
    }

    /** After this, an alert of that exposure or an earlier one is out of order. */
    public void got(StreamEvent.Progress progress) {
      completeThrough = Math.max(completeThrough, progress.completeThrough());
    }

    private void check(ReceivedAlert alert) {
      ReceivedAlert before = last;
      last = alert;
      long exposureId = alert.alertId() >>> 28;
      findings.check(
          ORDER,
          exposureId > completeThrough
              && (before == null || STREAM_ORDER.compare(before, alert) < 0),
          () -> "%s: alert %s comes late, or again".formatted(name, alert.alertId()));
      received.put(exposureId, received.getOrDefault(exposureId, IdSet.NONE).with(alert.alertId()));
      Expected expected = open.get(exposureId);
      if (expected == null) {
        findings.check(
            due.containsKey(exposureId) ? ORDER : ONE_ALERT,
            false,
            () -> "%s: no alert of exposure %s is due here".formatted(name, exposureId));
      } else {
        expected.check(alert, light, name, findings);
      }
    }
  }
}
