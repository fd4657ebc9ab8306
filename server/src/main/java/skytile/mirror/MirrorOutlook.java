package skytile.mirror;

import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skytile.exposure.Column;
import skytile.exposure.Edition;
import skytile.exposure.ExposureRecord;
import skytile.exposure.RegisterRow;
import skytile.exposure.Rider;
import skytile.save.access.DatedOutlook;
import skytile.save.ledger.Divergence;
import skytile.save.ledger.EarlierLoss;
import skytile.save.ledger.EarlierRelease;
import skytile.save.ledger.Outlook;
import skytile.save.ledger.SurveyDeclarations;
import skytile.save.ledger.SurveyTimeline;
import skytile.save.ledger.Timelines;
import skytile.save.register.RegisterStore;
import skytile.world.Disk;
import skytile.world.Scheduler;

/**
 * A mirror's copy of the {@link Outlook}. Upstreams may lag behind each other, so it adds up what
 * they say: a rider waits until this mirror has the row that carries it, or {@linkplain
 * MirrorWithdrawals a fork has lost it}. The control thread owns it, but any thread may read it.
 *
 * <p>Its rows are always the start of the timeline that it names. So it takes the timelines of an
 * upstream only if that has all of its rows, and each new row may take it to another timeline.
 *
 * <p>A loss can take a waiting column back. An outlook that lacks one shows such a loss only if it
 * is from after a later fork, or is surely newer than the news of that column. So what counts is
 * its date, and not when it came.
 *
 * <p>Readers get only what is on disk. A mirror that is new, or has lost its copy, has none until
 * an upstream gives one that is as new as its rows.
 */
final class MirrorOutlook {
  private static final Logger LOG = LoggerFactory.getLogger(MirrorOutlook.class);

  private final Scheduler loop;
  private final long startNanos;
  private final Disk disk;
  private final DiskWrites writes;
  private Optional<Outlook> latest;
  private volatile Optional<Outlook> stored;
  private boolean isKeptTwice;

  /** It had heard of its timeline by then. */
  private long timelineHeardNanos;

  /** Whether a row has taken it to another timeline, and no upstream has named one since. */
  private boolean isTimelineInferred;

  /** It had heard of all its declarations and notices by then. */
  private long listsHeardNanos;

  /** It had heard of all its columns by then. */
  private long columnsHeardNanos;

  /** The date of the last outlook that took a column back. An older one may still list that. */
  private Optional<Long> takenBackNanos = Optional.empty();

  private final MirrorWithdrawals withdrawals = new MirrorWithdrawals();
  private final List<Runnable> listeners = new ArrayList<>();
  private Optional<ExposureRecord> lastExpected = Optional.empty();
  private CompletableFuture<Void> written = CompletableFuture.completedFuture(null);

  /** Blocks while it reads the disk. The register has been loaded. */
  MirrorOutlook(Scheduler loop, Disk disk, RegisterStore register, DiskWrites writes) {
    this.loop = loop;
    startNanos = loop.nanoTime();
    columnsHeardNanos = startNanos;
    timelineHeardNanos = startNanos;
    listsHeardNanos = startNanos;
    this.disk = disk;
    this.writes = writes;
    latest = OutlookFiles.read(disk, register);
    stored = latest;
    isKeptTwice = latest.filter(it -> OutlookFiles.bothHold(disk, it)).isPresent();
  }

  /** As of this mirror's last exposure. */
  Optional<Outlook> asOf(long lastHeld) {
    return stored.map(
        it ->
            new Outlook(
                lastHeld,
                it.edition(),
                it.declared(),
                it.waiting(),
                it.losses(),
                it.begun(),
                it.declarations(),
                it.notices(),
                Outlook.WHOLE));
  }

  Optional<Long> timeline() {
    return stored.map(it -> it.timelines().current().id());
  }

  boolean isTimelineInferred() {
    return isTimelineInferred;
  }

  /** Calls back as soon as readers get another outlook, before any row that waits for it. */
  void onStored(Runnable listener) {
    listeners.add(listener);
  }

  /** Completes once both files have all that it has heard, if it has an outlook at all. */
  CompletableFuture<Void> sync() {
    latest.ifPresent(this::write);
    return written;
  }

  /**
   * Takes the outlook of an upstream that has all of this mirror's rows, and says whether the
   * mirror now knows all that it tells.
   *
   * @param recipe that of the upstream's next exposure, which may be newer than its outlook
   */
  boolean hear(int recipe, DatedOutlook told, long lastHeld) {
    Outlook theirs =
        told.outlook()
            .with(told.outlook().timelines().ruledAsIn(latest.orElse(told.outlook()).timelines()));
    long last = Math.max(lastHeld, lastExpected.map(ExposureRecord::id).orElse(0L));
    int newest = Math.max(recipe, lastExpected.map(ExposureRecord::recipe).orElse(0));
    // The upstream was not held against rows that are being written.
    boolean hasAllRows =
        lastExpected.filter(it -> it.id() > lastHeld).stream()
            .allMatch(
                it ->
                    theirs
                        .timelines()
                        .holding(lastHeld, it.id(), it.timeline())
                        .equals(theirs.timelines()));
    if (!hasAllRows
        || (latest.isEmpty() && theirs.lastSaved() < last && newest > EarlierRelease.LAST_RECIPE)) {
      return false;
    }
    Outlook own = latest.orElse(theirs);
    // One from before this mirror's last exposure may list riders that have left since, and lack
    // the columns of rows that are being written.
    boolean fitsRows =
        theirs.lastSaved() >= lastHeld && theirs.declared().containsAll(own.declaredThrough(last));
    Outlook history =
        withLaterHistory(own, fitsRows || isOneTimeline(own, theirs) ? theirs : own, told);
    if (!isOneTimeline(own, history)) {
      withdrawals.enterTimeline();
      new Divergence(own, history)
          .declarations()
          .forEach(it -> LOG.warn("a fork has lost a declaration of the {}", it.describe()));
    }
    boolean isOfItsTimeline = isOneTimeline(history, theirs);
    isTimelineInferred &= !isOfItsTimeline;
    Outlook current = fitsRows && isOfItsTimeline ? theirs : own;
    boolean takesBack = !hasColumnsOf(current, own);
    boolean isNews =
        current.forkedMillis() > own.forkedMillis()
            || (takesBack ? Optional.of(columnsHeardNanos) : takenBackBy(theirs))
                .map(told::isAsOf)
                .orElse(true);
    Stream<Rider> waiting = own.waiting().stream();
    if (takesBack && isNews) {
      takenBackNanos = told.asOfNanos();
      // Columns that are declared again may come in another order.
      waiting = waiting.filter(it -> !(it instanceof Rider.NewColumn));
    }
    Outlook newer = isNews ? current : own;
    List<Rider> added = withdrawals.hear(own, current, history);
    keep(
        new Edition(Math.max(newest, own.edition().recipe()), newer.edition().columns()),
        newer.declared(),
        withdrawals.standing(union(waiting, added, predatesALoss(theirs)), lastHeld).stream(),
        history);
    return hasColumnsOf(newer, current) && isOfItsTimeline && !withdrawals.isInDoubt();
  }

  private static boolean isOneTimeline(Outlook one, Outlook other) {
    return one.timelines().current().id() == other.timelines().current().id();
  }

  /**
   * With the timelines, declarations and notices of the later. Their numbers are used again after a
   * fork, so they are compared only within a timeline. A row may have taken the mirror back to an
   * earlier timeline with the lists of a later one, so an outlook that is surely newer also counts.
   */
  private Outlook withLaterHistory(Outlook own, Outlook theirs, DatedOutlook told) {
    SurveyTimeline mine = own.timelines().current();
    SurveyTimeline other = theirs.timelines().current();
    boolean isLater =
        other.id() == mine.id()
            ? other.cause() != SurveyTimeline.Cause.UNHEARD
            : other.forkedMillis() > mine.forkedMillis() || told.isAsOf(timelineHeardNanos);
    boolean declaresMore =
        new SurveyDeclarations(theirs.declarations()).last()
                > new SurveyDeclarations(own.declarations()).last()
            || theirs.lastNoticeNumber() > own.lastNoticeNumber()
            || told.isAsOf(listsHeardNanos + 1);
    Outlook fuller = isLater && (declaresMore || !other.equals(mine)) ? theirs : own;
    return new Outlook(
        0,
        own.edition(),
        own.declared(),
        own.waiting(),
        sum(own.losses(), theirs.losses()),
        (isLater ? theirs : own).begun(),
        fuller.declarations(),
        fuller.notices(),
        Outlook.WHOLE);
  }

  /** A loss since an outlook's orders may have taken a column back before this process began. */
  private Optional<Long> takenBackBy(Outlook theirs) {
    return takenBackNanos.or(() -> Optional.of(startNanos).filter(_ -> predatesALoss(theirs)));
  }

  /** Their reason for a withdrawal counts, unless it may be one that a loss has taken since. */
  private static List<Rider> union(Stream<Rider> own, List<Rider> theirs, boolean areOld) {
    Map<String, Rider> all = new LinkedHashMap<>();
    own.forEach(it -> all.put(it.identity(), it));
    theirs.forEach(it -> all.merge(it.identity(), it, (kept, _) -> areOld ? kept : it));
    return List.copyOf(all.values());
  }

  private boolean predatesALoss(Outlook theirs) {
    return theirs.forkedMillis() < latest.orElse(theirs).forkedMillis();
  }

  private static boolean hasColumnsOf(Outlook one, Outlook other) {
    return Collections.indexOfSubList(one.edition().columns(), other.edition().columns()) == 0;
  }

  /** Its own rows may count losses that the cluster has forgotten. */
  private static List<EarlierLoss> sum(List<EarlierLoss> own, List<EarlierLoss> theirs) {
    List<EarlierLoss> sum = new ArrayList<>(own.size() < theirs.size() ? theirs : own);
    for (int at = 0; at < Math.min(own.size(), theirs.size()); at++) {
      sum.set(at, own.get(at).or(theirs.get(at)));
    }
    return List.copyOf(sum);
  }

  /**
   * Takes the columns and timelines of the rows after this mirror's last, which may overtake the
   * news of them. Completes once they are on disk, since no alert of those rows can be built
   * without them.
   */
  CompletableFuture<Void> expect(long lastHeld, List<RegisterRow> rows) {
    if (!rows.isEmpty()) {
      lastExpected = Optional.of(rows.getLast().head().exposure());
      latest.ifPresent(own -> expect(own, lastHeld, rows));
    }
    return written;
  }

  private void expect(Outlook own, long lastHeld, List<RegisterRow> rows) {
    ExposureRecord last = rows.getLast().head().exposure();
    int recipe = Math.max(last.recipe(), own.edition().recipe());
    List<Rider.Carried> declared =
        Stream.concat(
                own.declaredThrough(lastHeld).stream(),
                ridersOf(rows).filter(Rider.Carried::isColumn))
            .toList();
    Timelines timelines = own.timelines();
    long previous = lastHeld;
    for (RegisterRow row : rows) {
      ExposureRecord next = row.head().exposure();
      timelines = timelines.holding(previous, next.id(), next.timeline());
      previous = next.id();
    }
    if (timelines.current().id() != own.timelines().current().id()) {
      isTimelineInferred = true;
      withdrawals.enterTimeline();
    }
    if (recipe > own.edition().recipe()
        || !timelines.equals(own.timelines())
        || !declared.equals(own.declaredThrough(last.id()))) {
      List<Column> foretold = own.edition().columns();
      Edition carried = Edition.of(recipe, declared.stream().map(Rider.Carried::rider));
      boolean wasForetold = Collections.indexOfSubList(foretold, carried.columns()) == 0;
      keep(
          wasForetold ? new Edition(recipe, foretold) : carried,
          declared,
          own.waiting().stream(),
          own.with(timelines));
    }
  }

  /** The mirror now has those rows after that exposure, so their riders wait no longer. */
  void took(long previous, List<RegisterRow> rows) {
    if (latest.isEmpty() || rows.isEmpty()) {
      return;
    }
    Outlook own = latest.get();
    Set<String> labels = ridersOf(rows).map(it -> it.rider().label()).collect(Collectors.toSet());
    List<Rider> left =
        own.waiting().stream()
            .filter(it -> !labels.contains(it.label()))
            .filter(it -> !MirrorWithdrawals.isReplaced(it, previous, rows))
            .toList();
    keep(
        own.edition(),
        own.declared(),
        withdrawals.standing(left, rows.getLast().id()).stream(),
        own);
  }

  private static Stream<Rider.Carried> ridersOf(List<RegisterRow> rows) {
    return rows.stream().flatMap(it -> Rider.Carried.by(it.head().exposure()).stream());
  }

  /** A column that the edition lacks was lost, and its name may since have gone to another. */
  private void keep(
      Edition edition, List<Rider.Carried> declared, Stream<Rider> riders, Outlook rest) {
    List<Rider> waiting =
        riders
            .filter(
                it ->
                    !(it instanceof Rider.NewColumn(Column column))
                        || edition.columns().contains(column))
            .toList();
    write(
        new Outlook(
            0,
            edition,
            declared,
            waiting,
            rest.losses(),
            rest.begun(),
            rest.declarations(),
            rest.notices(),
            Outlook.WHOLE));
  }

  private void write(Outlook next) {
    if (isKeptTwice && latest.equals(Optional.of(next))) {
      return;
    }
    if (latest.isEmpty()) {
      written = writes.persist(() -> OutlookFiles.setAside(disk));
    }
    if (latest.filter(own -> hasColumnsOf(own, next)).isEmpty()) {
      columnsHeardNanos = loop.nanoTime();
    }
    if (latest
        .filter(own -> own.timelines().current().equals(next.timelines().current()))
        .isEmpty()) {
      timelineHeardNanos = loop.nanoTime();
    }
    if (latest.filter(own -> own.mark() == next.mark()).isEmpty()) {
      listsHeardNanos = loop.nanoTime();
    }
    latest = Optional.of(next);
    isKeptTwice = true;
    written =
        written
            .thenCompose(_ -> writes.persist(() -> OutlookFiles.write(disk, next)))
            .thenRun(
                () -> {
                  stored = Optional.of(next);
                  listeners.forEach(Runnable::run);
                });
  }
}
