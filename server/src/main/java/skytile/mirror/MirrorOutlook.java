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
import skytile.exposure.Column;
import skytile.exposure.Edition;
import skytile.exposure.ExposureRecord;
import skytile.exposure.RegisterRow;
import skytile.exposure.Rider;
import skytile.save.access.DatedOutlook;
import skytile.save.ledger.EarlierRelease;
import skytile.save.ledger.Loss;
import skytile.save.ledger.Outlook;
import skytile.save.ledger.SurveyDeclarations;
import skytile.save.register.RegisterStore;
import skytile.world.Disk;
import skytile.world.Scheduler;

/**
 * A mirror's copy of the {@link Outlook}. Upstreams may lag behind each other, so it adds up what
 * they say: no loss is forgotten, and a rider waits until this mirror has the row that carries it.
 * The control thread owns it, but any thread may read it.
 *
 * <p>A loss can take a waiting column back. An outlook that lacks one shows such a loss only if it
 * is surely newer than the news of that column. So what counts is its date, and not when it came.
 * Orders from after a later loss need no date. A mirror may hear of a loss without those, so it
 * keeps apart, and passes on, which loss its own orders are from after.
 *
 * <p>Readers get only what is on disk. A mirror that is new, or has lost its copy, has none until
 * an upstream gives one that is as new as its rows.
 */
final class MirrorOutlook {
  /** The mirror's last exposure at some time. */
  private record Held(long exposureId, long atNanos) {}

  private final Scheduler loop;
  private final long startNanos;
  private final Disk disk;
  private final DiskWrites writes;
  private Optional<Outlook> latest;
  private volatile Optional<Outlook> stored;
  private boolean isKeptTwice;

  /**
   * The rows up to this one are from before any loss that it has yet to hear of. It is stored as
   * the outlook's last exposure.
   */
  private long settledThrough;

  /** The time of the last loss of which it knows what orders it took, or 0. */
  private double ordersAfterMjd;

  private SurveyDeclarations declarations;

  /** It had heard of all its columns by then. */
  private long columnsHeardNanos;

  /** The date of the last outlook that took a column back. An older one may still list that. */
  private Optional<Long> takenBackNanos = Optional.empty();

  private Optional<Held> unsettled = Optional.empty();
  private Optional<ExposureRecord> lastExpected = Optional.empty();
  private CompletableFuture<Void> written = CompletableFuture.completedFuture(null);

  /** Blocks while it reads the disk. The register has been loaded. */
  MirrorOutlook(Scheduler loop, Disk disk, RegisterStore register, DiskWrites writes) {
    this.loop = loop;
    startNanos = loop.nanoTime();
    columnsHeardNanos = startNanos;
    this.disk = disk;
    this.writes = writes;
    // After a rewind, other rows may come under the later ids.
    long end = register.end().exposureId();
    latest =
        OutlookFiles.read(disk, register)
            .map(
                it ->
                    new Outlook(
                        Math.min(it.lastSaved(), end),
                        it.edition(),
                        it.declared(),
                        it.waiting(),
                        cutAfter(end, it.losses()),
                        it.ordersAfterMjd(),
                        it.declarations()));
    settledThrough = latest.map(Outlook::lastSaved).orElse(0L);
    ordersAfterMjd = latest.map(MirrorOutlook::ordersAfterMjd).orElse(0.0);
    declarations = new SurveyDeclarations(latest.map(Outlook::declarations).orElse(List.of()));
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
                it.ordersAfterMjd(),
                it.declarations()));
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
    Outlook theirs = told.outlook();
    long last = Math.max(lastHeld, lastExpected.map(ExposureRecord::id).orElse(0L));
    int newest = Math.max(recipe, lastExpected.map(ExposureRecord::recipe).orElse(0));
    if (latest.isEmpty() && theirs.lastSaved() < last && newest > EarlierRelease.LAST_RECIPE) {
      return false;
    }
    Outlook own = latest.orElse(theirs);
    // One from before this mirror's last exposure may list riders that have left since, and lack
    // the columns of rows that are being written.
    Outlook current =
        theirs.lastSaved() >= lastHeld && theirs.declared().containsAll(own.declaredThrough(last))
            ? theirs
            : own;
    boolean takesBack = !hasColumnsOf(current, own);
    boolean isNews =
        ordersAfterMjd(current) > ordersAfterMjd
            || (takesBack ? Optional.of(columnsHeardNanos) : takenBackBy(theirs))
                .map(since -> told.asOfNanos().filter(asOf -> asOf - since >= 0).isPresent())
                .orElse(true);
    Stream<Rider> waiting = own.waiting().stream();
    if (takesBack && isNews) {
      takenBackNanos = told.asOfNanos();
      // Columns that are declared again may come in another order.
      waiting = waiting.filter(it -> !(it instanceof Rider.NewColumn));
    }
    hearDeclarations(current);
    Outlook newer = isNews ? current : own;
    ordersAfterMjd = Math.max(ordersAfterMjd, ordersAfterMjd(newer));
    keep(
        new Edition(Math.max(newest, own.edition().recipe()), newer.edition().columns()),
        newer.declared(),
        union(waiting, current),
        sum(latest.map(Outlook::losses).orElse(List.of()), cutAfter(lastHeld, theirs.losses())));
    return hasColumnsOf(newer, current);
  }

  /** Their numbers are used again after a loss, so those from after the later loss count. */
  private void hearDeclarations(Outlook theirs) {
    SurveyDeclarations told = new SurveyDeclarations(theirs.declarations());
    if (ordersAfterMjd(theirs) > ordersAfterMjd
        || (!predatesALoss(theirs) && told.last() > declarations.last())) {
      declarations = told;
    }
  }

  /** A loss since an outlook's orders may have taken a column back before this process began. */
  private Optional<Long> takenBackBy(Outlook theirs) {
    return takenBackNanos.or(() -> Optional.of(startNanos).filter(_ -> predatesALoss(theirs)));
  }

  /** Their reason for a withdrawal counts, unless it may be one that a loss has taken since. */
  private Stream<Rider> union(Stream<Rider> own, Outlook theirs) {
    Map<String, Rider> all = new LinkedHashMap<>();
    own.forEach(it -> all.put(it.identity(), it));
    boolean isOld = predatesALoss(theirs);
    theirs.waiting().forEach(it -> all.merge(it.identity(), it, (kept, _) -> isOld ? kept : it));
    return all.values().stream();
  }

  private boolean predatesALoss(Outlook theirs) {
    return ordersAfterMjd(theirs) < ordersAfterMjd;
  }

  private static double ordersAfterMjd(Outlook outlook) {
    return outlook.ordersAfterMjd().orElseGet(() -> lastMjd(outlook.losses()));
  }

  private static double lastMjd(List<Loss> losses) {
    return losses.stream().mapToDouble(Loss::mjd).max().orElse(0);
  }

  private static boolean hasColumnsOf(Outlook one, Outlook other) {
    return Collections.indexOfSubList(one.edition().columns(), other.edition().columns()) == 0;
  }

  /**
   * Takes those of an upstream that has only the start of this mirror's rows, as after a restore.
   */
  void hearOfLosses(List<Loss> theirs) {
    latest.ifPresent(
        own ->
            keep(own.edition(), own.declared(), own.waiting().stream(), sum(own.losses(), theirs)));
  }

  /** Hears that it has all the losses that the cluster had at some time. */
  void wasCompleteAt(long asOfNanos, long nowNanos, long lastHeld) {
    if (unsettled.filter(it -> it.atNanos() - asOfNanos > 0).isEmpty()) {
      unsettled.ifPresent(it -> settledThrough = it.exposureId());
      unsettled = Optional.of(new Held(lastHeld, nowNanos));
    }
  }

  private static List<Loss> cutAfter(long exposureId, List<Loss> losses) {
    return losses.stream().map(it -> it.cutAfter(exposureId)).toList();
  }

  private List<Loss> sum(List<Loss> own, List<Loss> theirs) {
    List<Loss> sum = new ArrayList<>(own.size() < theirs.size() ? theirs : own);
    for (int at = 0; at < Math.min(own.size(), theirs.size()); at++) {
      sum.set(at, own.get(at).orAfter(settledThrough, theirs.get(at)));
    }
    return List.copyOf(sum);
  }

  /**
   * Takes the columns of the rows after this mirror's last, which may overtake the news of them.
   * Completes once they are on disk, since no alert of those rows can be built without them.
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
    if (recipe > own.edition().recipe() || !declared.equals(own.declaredThrough(last.id()))) {
      List<Column> foretold = own.edition().columns();
      Edition carried = Edition.of(recipe, declared.stream().map(Rider.Carried::rider));
      boolean wasForetold = Collections.indexOfSubList(foretold, carried.columns()) == 0;
      keep(
          wasForetold ? new Edition(recipe, foretold) : carried,
          declared,
          own.waiting().stream(),
          own.losses());
    }
  }

  /** The mirror now has those rows, so their riders wait no longer. */
  void took(List<RegisterRow> rows) {
    Set<String> labels = ridersOf(rows).map(it -> it.rider().label()).collect(Collectors.toSet());
    latest.ifPresent(
        own ->
            keep(
                own.edition(),
                own.declared(),
                own.waiting().stream().filter(it -> !labels.contains(it.label())),
                own.losses()));
  }

  private static Stream<Rider.Carried> ridersOf(List<RegisterRow> rows) {
    return rows.stream().flatMap(it -> Rider.Carried.by(it.head().exposure()).stream());
  }

  /** A column that the edition lacks was lost, and its name may since have gone to another. */
  private void keep(
      Edition edition, List<Rider.Carried> declared, Stream<Rider> riders, List<Loss> losses) {
    List<Rider> waiting =
        riders
            .filter(
                it ->
                    !(it instanceof Rider.NewColumn(Column column))
                        || edition.columns().contains(column))
            .toList();
    write(
        new Outlook(
            losses.isEmpty() ? 0 : settledThrough,
            edition,
            declared,
            waiting,
            losses,
            Optional.of(ordersAfterMjd).filter(it -> it < lastMjd(losses)),
            declarations.changes()));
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
    latest = Optional.of(next);
    isKeptTwice = true;
    written =
        written
            .thenCompose(_ -> writes.persist(() -> OutlookFiles.write(disk, next)))
            .thenRun(() -> stored = Optional.of(next));
  }
}
