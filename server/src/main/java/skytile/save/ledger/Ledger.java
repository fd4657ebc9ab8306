package skytile.save.ledger;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import skytile.cluster.ClusterClock.Timestamp;
import skytile.cluster.ClusterMap;
import skytile.cluster.FeatureLevel;
import skytile.exposure.ContentHash;
import skytile.exposure.DecidedExposure;
import skytile.exposure.ExposureRecord;
import skytile.exposure.HistoryDigest;
import skytile.exposure.Rider;
import skytile.exposure.UploadReceipt;
import skytile.save.consumers.CoordinatorState;
import skytile.save.consumers.GroupDoubt;
import skytile.save.files.FileName;
import skytile.save.files.Receipt;
import skytile.wire.Tag;
import skytile.world.Invariants;

/**
 * The replicated state: the map, the newest exposures and how far exposures have come. It depends
 * on the log's commands alone, so it is the same on every voter. An exposure moves from saved to
 * decided to published, in the order of ids, and goes back only if an operator cuts it off. The
 * control thread owns it.
 */
public final class Ledger {
  /**
   * The whole ledger at one index of the log. That of format 1 has only the first three parts.
   *
   * @param register the exposures past the base
   */
  public record Snapshot(
      Optional<ClusterMap> map,
      @Tag("marks") Watermarks watermarks,
      List<ExposureRecord> register,
      Optional<Register.Base> base,
      Optional<Custody.State> custody,
      List<HeldExposure> held,
      List<Appended> appended,
      int cuts,
      List<Rider> waiting,
      Optional<EarlierLosses.State> losses,
      List<RequestIds.SavedBy> requests,
      List<LoggedDeclaration> declarations,
      Optional<Forks> forks,
      long firstCutOff,
      List<Notice> notices,
      Optional<CoordinatorState.Write> consumers) {}

  /** When a leader put an unpublished exposure into the log or, once that is noted, answered it. */
  public record Appended(long exposureId, Timestamp time, boolean isAcknowledgment) {}

  /** The slack keeps no more exposures than this, however small they are. */
  static final int MAX_SLACK_EXPOSURES = 4096;

  /** What an exposure costs beside its files, in entries and in memory. */
  private static final int OVERHEAD_BYTES = 6144;

  private final Custody custody = new Custody();
  private final Register register = new Register();
  private final EarlierLosses losses = new EarlierLosses(this::hasRecovery);
  private final WaitingRiders riders =
      new WaitingRiders(
          register, () -> (hasRecovery() && !losses.known().isEmpty()) || timelines().hasForked());
  private final Editions editions =
      new Editions(
          register, riders, losses, this::hasRecovery, () -> has(FeatureLevel.CORRECTIONS));
  private final RequestIds requests = new RequestIds();
  private final Notices notices = new Notices();
  private final CoordinatorState consumers = new CoordinatorState();
  private final NavigableMap<Long, HeldExposure> held = new TreeMap<>();
  private final MisnamedFiles misnamed = new MisnamedFiles();

  private final NavigableMap<Long, Appended> appendedAt = new TreeMap<>();

  private Optional<ClusterMap> map = Optional.empty();
  private SurveyDeclarations declarations = SurveyDeclarations.NONE;
  private long lastPublished;
  private int cuts;

  /** Empty until a log that an earlier release founded has begun its timelines. */
  private Optional<Forks> forks = Optional.empty();

  /** The first exposure that a cut took, or 0 once another is saved. */
  private long firstCutOff;

  private AlertCounts alertCounts = AlertCounts.NONE;

  Ledger() {}

  Ledger(Snapshot snapshot) {
    snapshot.map().ifPresent(founded -> begin(founded, snapshot.base(), snapshot.register()));
    register.decide(snapshot.watermarks().lastDecided());
    resetPublished(snapshot.watermarks().lastPublished());
    snapshot.custody().ifPresent(custody::restore);
    snapshot.held().forEach(this::hold);
    snapshot.appended().forEach(one -> appendedAt.put(one.exposureId(), one));
    cuts = snapshot.cuts();
    riders.putBack(snapshot.waiting());
    snapshot.losses().ifPresent(losses::restore);
    snapshot.requests().forEach(requests::put);
    declarations = new SurveyDeclarations(snapshot.declarations());
    forks = snapshot.forks();
    firstCutOff = snapshot.firstCutOff();
    notices.putBack(snapshot.notices());
    snapshot.consumers().ifPresent(consumers::restore);
  }

  /** Empty while rows of format 1 are held, since those are read from the log's entries. */
  Optional<Snapshot> snapshot() {
    if (held.values().stream().anyMatch(one -> one.detections() instanceof Payload.InLog)) {
      return Optional.empty();
    }
    return Optional.of(
        new Snapshot(
            map,
            watermarks(),
            register.between(register.start().exposureId(), lastSaved(), Integer.MAX_VALUE),
            register.base(),
            Optional.of(custody.state()),
            List.copyOf(held.values()),
            List.copyOf(appendedAt.values()),
            cuts,
            riders.all(),
            Optional.of(losses.state()),
            requests.all(),
            declarations.changes(),
            forks,
            firstCutOff,
            notices.all(),
            Optional.of(consumers.whole())));
  }

  private void begin(ClusterMap founded, Optional<Register.Base> base, List<ExposureRecord> later) {
    map = Optional.of(founded);
    register.found(founded.charter().matchRadiusArcsec(), base);
    later.forEach(register::put);
  }

  /** Empty until the cluster is founded. */
  public Optional<ClusterMap> map() {
    return map;
  }

  /** Whether the cluster is founded, and every member has reached this {@link FeatureLevel}. */
  public boolean has(int level) {
    return map.filter(now -> now.has(level)).isPresent();
  }

  private boolean hasRecovery() {
    return has(FeatureLevel.RECOVERY);
  }

  /** The first exposure that a cut took, if nothing has been saved since. */
  public Optional<Long> justCut() {
    return Optional.of(firstCutOff).filter(id -> id > 0);
  }

  /** That of the next new exposure. */
  public int recipe() {
    return FeatureLevel.recipeAt(map.orElseThrow().featureLevel());
  }

  public Outlook outlook() {
    return new Outlook(
        lastSaved(),
        riders.edition(recipe(), riders.all()),
        register.riders().stream().filter(Rider.Carried::isColumn).toList(),
        riders.all(),
        losses.known(),
        forks.map(Forks::timelines),
        declarations.changes(),
        notices.all(),
        Outlook.WHOLE);
  }

  public SurveyDeclarations declarations() {
    return declarations;
  }

  public CoordinatorState consumers() {
    return consumers;
  }

  WaitingRiders riders() {
    return riders;
  }

  public Timelines timelines() {
    return forks.map(Forks::timelines).orElse(Timelines.EARLIER);
  }

  /** Whether a timeline has begun since each of these breaks. */
  boolean accountsFor(Forks.Breaks breaks) {
    return forks.filter(it -> it.accountFor(breaks)).isPresent();
  }

  /** Whether a log that has no timelines yet lacks a loss, if it has had so many go-ons. */
  boolean hasLossToNote(int goOns) {
    return forks.isEmpty() && !losses.areNoted(goOns);
  }

  EarlierLosses losses() {
    return losses;
  }

  public Register register() {
    return register;
  }

  public Custody custody() {
    return custody;
  }

  /** How often an operator has cut exposures off. */
  public int cuts() {
    return cuts;
  }

  /** The receipts that the voters would give now. */
  public List<Receipt> voterReceipts() {
    return custody.receiptsOf(map.orElseThrow().voters());
  }

  public long lastSaved() {
    return register.last().map(ExposureRecord::id).orElse(0L);
  }

  public long lastDecided() {
    return register.lastDecided();
  }

  public long lastPublished() {
    return lastPublished;
  }

  public AlertCounts alertCounts() {
    return alertCounts;
  }

  /** Empty if the exposure is published, or the log does not say. */
  public Optional<Appended> appendedAt(long exposureId) {
    return Optional.ofNullable(appendedAt.get(exposureId));
  }

  public Watermarks watermarks() {
    return new Watermarks(
        lastSaved(), lastDecided(), lastPublished, register.countAfter(lastPublished));
  }

  /** Whether every exposure past this one can still be read. */
  public boolean holdsAllAfter(long exposureId) {
    return register.between(exposureId, Long.MAX_VALUE, 1).stream()
        .allMatch(next -> held.containsKey(next.id()));
  }

  /**
   * The first held exposures past {@code after}, up to {@code through}: one if there is any, and
   * more while they stay within the bounds.
   */
  public List<HeldExposure> held(long after, long through, int maxExposures, int maxDetections) {
    List<HeldExposure> batch = new ArrayList<>();
    long detections = 0;
    for (HeldExposure next : held.tailMap(after, false).values()) {
      detections += next.exposure().bulk();
      if (next.exposure().id() > through
          || batch.size() == maxExposures
          || (!batch.isEmpty() && detections > maxDetections)) {
        break;
      }
      batch.add(next);
    }
    return batch;
  }

  /** The files in which the held exposures lie. */
  public Stream<Payload.InFile> neededFiles() {
    return held.values().stream().flatMap(one -> one.files().stream()).distinct();
  }

  int heldCount() {
    return held.size();
  }

  /**
   * Where to raise the watermark, if enough files would go to be worth a snapshot. It leaves the
   * slack, and passes only what is published.
   *
   * @param synced the last exposure that the replicas have synced
   */
  public OptionalLong dueWatermark(long synced, long slackBytes) {
    long atMost = Math.min(synced, lastPublished);
    // Format 1 kept the rows of exposures whose files are gone. They leave at the first chance.
    List<DecidedExposure> gone =
        register.decided(RowQuery.latest(held.isEmpty() ? lastPublished : held.firstKey() - 1, 1));
    long lastGone = gone.isEmpty() ? 0 : gone.getFirst().id();
    if (lastGone > register.start().exposureId() && lastGone <= atMost) {
      return OptionalLong.of(lastGone);
    }
    if (held.isEmpty() || held.firstKey() > atMost) {
      return OptionalLong.empty();
    }
    long keptBytes = 0;
    long freedBytes = 0;
    long deleteWatermark = 0;
    for (HeldExposure one : held.descendingMap().values()) {
      long cost = Math.max(one.bytes() + OVERHEAD_BYTES, slackBytes / MAX_SLACK_EXPOSURES);
      if (one.exposure().id() > atMost
          || keptBytes < slackBytes
          || (deleteWatermark == 0 && !mayEndAt(one))) {
        keptBytes += cost;
      } else {
        freedBytes += cost;
        deleteWatermark = Math.max(deleteWatermark, one.exposure().id());
      }
    }
    return freedBytes > slackBytes / 8 ? OptionalLong.of(deleteWatermark) : OptionalLong.empty();
  }

  /**
   * Whether the watermark may come to rest at this exposure. Not within a batch of decisions, since
   * a lost one can be worked out again only from all of its rows.
   */
  private boolean mayEndAt(HeldExposure one) {
    long id = one.exposure().id();
    return one.files().stream()
            .map(Payload.InFile::name)
            .noneMatch(name -> name.kind() == FileName.Kind.DECISIONS && name.exposureId() > id)
        && !misnamed.wouldStrand(custody.deleteWatermark(), id);
  }

  /** The lowest published exposure, from this id on, at which the watermark may come to rest. */
  public OptionalLong watermarkFrom(long id) {
    return held.tailMap(id, true).values().stream()
        .takeWhile(one -> one.exposure().id() <= lastPublished)
        .filter(this::mayEndAt)
        .mapToLong(one -> one.exposure().id())
        .findFirst();
  }

  /** Any node may delete the files that are named for the exposures up to this one. */
  public long deletableThrough() {
    return misnamed.deletableThrough(custody.deleteWatermark());
  }

  /** Whether any exposure is held, though nobody keeps its file any more. */
  public boolean hasStranded() {
    return misnamed.lastStranded(custody.deleteWatermark(), Long.MAX_VALUE).isPresent();
  }

  /** The last published exposure that is held, though nobody keeps its file any more. */
  public OptionalLong lastStranded() {
    return misnamed.lastStranded(custody.deleteWatermark(), lastPublished);
  }

  /** Whether the command would take effect now. */
  public boolean allows(Command.Move move) {
    return map.filter(now -> move.map().version() == now.version() + 1 && custody.allows(move, now))
        .isPresent();
  }

  public boolean allows(Command.RaiseWatermark raise) {
    return raise.tiles().through() <= lastPublished
        && map.filter(now -> custody.allows(raise, now)).isPresent();
  }

  /**
   * Why the exposure would not be saved now, or empty if it would be. An id below the register's
   * base is refused, but the reason may be another.
   */
  Optional<Admission> refusal(Command.Save save) {
    return refusal(save, register.find(save.exposure().id()));
  }

  /** The same, given what is saved under its id. */
  Optional<Admission> refusal(Command.Save save, Optional<ExposureRecord> taken) {
    if (taken.isPresent()) {
      return editions
          .otherColumns(save.given(), taken.get().id())
          .or(() -> Optional.of(repeat(save.exposure(), taken.get())));
    }
    Optional<Admission> refusal =
        Skips.refusal(this, save.exposure().id())
            .or(() -> save.refusal(register.last(), watermarks().backlog()));
    boolean comesNext = refusal.stream().allMatch(Admission.Backlogged.class::isInstance);
    return register
        .nextPast()
        .filter(_ -> save.previous() == lastSaved() && has(FeatureLevel.EDITIONS))
        .flatMap(
            past ->
                comesNext
                    ? editions.refusal(save, past, recipe()).or(() -> mayTakeLostId(save, past))
                    : mayTakeLostId(save, past))
        .or(() -> refusal);
  }

  /** Why the next upload needs its receipt. A sender is told this before any need to jump. */
  private Optional<Admission> mayTakeLostId(Command.Save save, HistoryDigest past) {
    // An upgrade closes nothing, so it must not end release 4's guard of the ids that it lost.
    if (forks.isEmpty() || (!timelines().hasOrderedFork() && editions.mayRetraceALoss())) {
      return editions.earlierRefusal(save, past, recipe()).map(Admission.Conflict::new);
    }
    return timelines().awaitsReopen() && save.given().receipt().isEmpty()
        ? Optional.of(new Admission.AwaitsReopen(timelines().current().forkedAfter()))
        : Optional.empty();
  }

  /** That of the exposure which had this id until a cut, unless another has been saved since. */
  Optional<UploadReceipt> receiptOfCut(long exposureId) {
    return losses
        .cutRow(exposureId)
        .filter(_ -> exposureId > lastSaved())
        .flatMap(editions::receiptOf);
  }

  boolean wasSavedBy(long exposureId, long requestId) {
    return requests.of(exposureId) == requestId;
  }

  boolean isReadAsForeseen(Command.Save save) {
    return editions.isReadAsForeseen(save, recipe());
  }

  private Admission repeat(ExposureRecord sent, ExposureRecord saved) {
    return saved.hash().equals(sent.hash())
        ? new Admission.AlreadySaved(editions.receiptOf(saved), requests.of(saved.id()))
        : new Admission.Conflict(
            "exposure %s is already saved, with other content; the next id is %s"
                .formatted(sent.id(), lastSaved() + 1));
  }

  /**
   * Whether no exposure can be given its premises for the moment: a cut has no fork yet, or the
   * last exposure has none and has yet to be decided.
   */
  boolean lacksPremises() {
    boolean followsCut =
        forks.map(it -> it.noted().cuts() < cuts).orElseGet(() -> hasLossToNote(0));
    return has(FeatureLevel.EDITIONS) && (followsCut || register.nextPast().isEmpty());
  }

  void found(Command.Found first, List<ExposureRecord> loaded) {
    if (map.isEmpty()) {
      begin(first.map(), first.base(), loaded);
      register.decide(lastSaved());
      resetPublished(lastSaved());
      custody.raiseWatermark(register.start().exposureId());
      if (has(FeatureLevel.EDITIONS)) {
        Outlook restored = first.restored().orElse(Outlook.EARLIER);
        riders.putBack(restored.waiting());
        declarations = new SurveyDeclarations(restored.declarations());
        notices.putBack(restored.notices());
        losses.restore(
            new EarlierLosses.State(restored.losses(), OptionalInt.of(0), 0, List.of(), false));
      }
      forks = first.forks();
      consumers.put(first.commits());
      for (Rider rider : riders.all()) {
        if (hasRecovery()
            && forks.isEmpty()
            && rider instanceof Rider.Withdrawal of
            && of.exposureId() > lastSaved()) {
          losses.lostThrough(of.exposureId());
        }
      }
    }
  }

  void remap(ClusterMap next) {
    if (map.isPresent() && next.version() == map.get().version() + 1) {
      map = Optional.of(next);
    }
  }

  void note(Command.NoteLoss note) {
    if (forks.isEmpty()) {
      losses.note(note);
    }
  }

  void beginTimeline(Command.BeginTimeline begin) {
    if (begin.breaks().cuts() == cuts && !hasLossToNote(begin.breaks().goOns())) {
      long before = timelines().current().id();
      forks =
          Optional.of(
              forks
                  .map(it -> it.after(begin, lastSaved()))
                  .orElseGet(() -> Forks.upgraded(begin, losses.known(), lastSaved()))
                  .begunUnder(map.orElseThrow(), timelines(), declarations));
      SurveyTimeline now = timelines().current();
      if (has(FeatureLevel.CORRECTIONS)
          && now.id() != before
          && now.cause() == SurveyTimeline.Cause.GO_ON) {
        consumers.impose(GroupDoubt.BEGUN.entry());
      }
    }
  }

  void reopen(Command.Reopen order) {
    forks = forks.map(it -> it.after(order));
  }

  void declare(LoggedDeclaration next) {
    if (next.number() == declarations.last() + 1) {
      declarations = declarations.plus(next);
      notices.add(timelines().current().id(), next);
    }
  }

  void ride(List<Rider> orders) {
    if (riders.objection(orders).isEmpty()) {
      announce(orders);
    }
    riders.add(orders);
  }

  /** Makes a notice of each that is not logged yet. A voter of release 4 would make none. */
  private void announce(List<Rider> orders) {
    if (forks.isPresent() && !orders.isEmpty()) {
      riders
          .unlogged(orders)
          .forEach(it -> notices.add(timelines().current().id(), lastSaved(), it));
    }
  }

  void move(Command.Move move) {
    if (allows(move)) {
      map = Optional.of(move.map());
    }
  }

  void save(Command.Save save, Stored rows) {
    if (map.isPresent()
        && !lacksPremises()
        && refusal(save).isEmpty()
        && custody.log(rows, map.get())) {
      ExposureRecord assigned =
          has(FeatureLevel.EDITIONS)
              ? editions.assign(save, register.nextPast().orElseThrow(), recipe())
              : save.exposure();
      ExposureRecord exposure = assigned.savedIn(timelines().current().id());
      announce(exposure.riders());
      register.put(exposure);
      firstCutOff = 0;
      riders.saved(exposure, save.previous());
      losses.saved(exposure.id());
      requests.put(new RequestIds.SavedBy(exposure.id(), save.requestId()));
      save.appendedAt()
          .ifPresent(
              time -> appendedAt.put(exposure.id(), new Appended(exposure.id(), time, false)));
      hold(new HeldExposure(exposure, rows.payload(), Optional.empty()));
    }
  }

  private void hold(HeldExposure one) {
    held.put(one.exposure().id(), one);
    misnamed.note(one);
  }

  /** The exposure with this content, if its rows lie in a group. */
  Optional<HeldExposure> inGroup(long exposureId, ContentHash hash) {
    return Optional.ofNullable(held.get(exposureId))
        .filter(it -> it.detections() instanceof Payload.InGroup)
        .filter(it -> it.exposure().hash().equals(hash));
  }

  void refile(Command.Refile refile) {
    Optional<HeldExposure> old = inGroup(refile.exposureId(), refile.hash());
    if (old.isPresent() && custody.log(refile.rows(), map.orElseThrow())) {
      hold(new HeldExposure(old.get().exposure(), refile.rows().payload(), old.get().decision()));
    }
  }

  void decide(Command.Decide decide, Stored stored) {
    if (decide.after() != lastDecided()
        || decide.cuts() != cuts
        || followsAnotherHistory(decide)
        || !custody.log(stored, map.orElseThrow())) {
      return;
    }
    Payload decisions = stored.payload();
    boolean isPacked = !(decisions instanceof Payload.InLog);
    int count = 0;
    int offset = 0;
    for (ExposureRecord saved :
        register.between(lastDecided(), decide.through(), Integer.MAX_VALUE)) {
      OptionalInt newObjects =
          decide.newObjects().length == 0
              ? OptionalInt.empty()
              : OptionalInt.of(decide.newObjects()[count]);
      ExposureRecord exposure =
          isPacked ? saved.decided(decide.recipe(), decide.hashes().get(count), newObjects) : saved;
      int length = isPacked ? decide.sizes()[count++] : exposure.detections() * Long.BYTES;
      var decision = Optional.of(new HeldExposure.Part(decisions, offset, length));
      register.put(exposure);
      held.computeIfPresent(
          exposure.id(), (_, rows) -> new HeldExposure(exposure, rows.detections(), decision));
      offset += length;
    }
    register.decide(decide.through());
    Invariants.check(
        lastDecided() == decide.through() && offset == decisions.bytes(),
        "a decision covers its exposures exactly");
  }

  /** Release 3 skips the digest, and all voters must apply an entry alike. */
  private boolean followsAnotherHistory(Command.Decide decide) {
    return has(FeatureLevel.EDITIONS)
        && decide.follows().isPresent()
        && !decide.follows().equals(register.digestAsOf(decide.after()));
  }

  void noteAcknowledged(Command.NoteAcknowledged note) {
    for (Appended noted : note.times()) {
      appendedAt.computeIfPresent(
          noted.exposureId(), (_, old) -> old.isAcknowledgment() ? old : noted);
    }
  }

  void publish(Command.Publish publish) {
    if (publish.through() > lastDecided()) {
      Invariants.check(cuts > 0, "only what is decided is published");
      return;
    }
    for (Command.Wait wait : publish.waits()) {
      if (wait.exposureId() > lastPublished) {
        register.setWait(wait.exposureId(), wait.seconds());
      }
    }
    markPublished(Math.max(lastPublished, publish.through()));
  }

  private void resetPublished(long through) {
    alertCounts = register.alertsThrough(through);
    lastPublished = through;
  }

  private void markPublished(long through) {
    for (ExposureRecord exposure : register.between(lastPublished, through, Integer.MAX_VALUE)) {
      alertCounts = alertCounts.plus(exposure);
    }
    appendedAt.headMap(through, true).clear();
    lastPublished = through;
  }

  void raiseWatermark(Command.RaiseWatermark raise) {
    if (allows(raise)) {
      release(raise.tiles().through());
      register.forget(raise.tiles().through());
    }
  }

  void release(long through) {
    custody.raiseWatermark(through);
    held.headMap(through, true).clear();
    misnamed.keepOnly(through, Long.MAX_VALUE);
  }

  void cut(Command.Cut cut) {
    if (cut.cuts() != cuts) {
      return;
    }
    release(cut.deleteWatermark());
    register.forget(cut.deleteWatermark());
    if (cut.lastKept() < lastSaved() && cut.lastKept() >= custody.deleteWatermark()) {
      cuts++;
      firstCutOff = register.between(cut.lastKept(), lastSaved(), 1).getFirst().id();
      if (has(FeatureLevel.EDITIONS) && forks.isEmpty()) {
        losses.cut(lastSaved(), register.between(cut.lastKept(), lastSaved(), Integer.MAX_VALUE));
      } else if (has(FeatureLevel.CORRECTIONS)) {
        losses.keep(register.between(cut.lastKept(), lastSaved(), Integer.MAX_VALUE));
      }
      List<Rider> stranded =
          register.riders().stream()
              .filter(it -> it.exposureId() > cut.lastKept())
              .map(Rider.Carried::rider)
              .toList();
      register.cutAfter(cut.lastKept());
      riders.putBack(stranded);
      held.tailMap(cut.lastKept(), false).clear();
      misnamed.keepOnly(0, cut.lastKept());
      appendedAt.tailMap(cut.lastKept(), false).clear();
      resetPublished(Math.min(lastPublished, lastSaved()));
    }
    custody.keepOnly(
        neededFiles().map(Payload.InFile::name).collect(Collectors.toSet()),
        map.orElseThrow().members());
  }
}
