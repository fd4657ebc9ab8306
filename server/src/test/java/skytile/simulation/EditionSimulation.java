package skytile.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static skytile.simulation.Timeline.MILLI;
import static skytile.simulation.Timeline.SECOND;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import skytile.cluster.ClusterMap;
import skytile.cluster.FeatureLevel;
import skytile.cluster.Member;
import skytile.exposure.Band;
import skytile.exposure.Column;
import skytile.exposure.ContentHash;
import skytile.exposure.Exposure;
import skytile.exposure.ExposureRecord;
import skytile.exposure.Footprint;
import skytile.exposure.HistoryDigest;
import skytile.exposure.Rider;
import skytile.exposure.UploadReceipt;
import skytile.save.ledger.Admission;
import skytile.save.ledger.Outlook;
import skytile.save.log.ReplicatedLog;
import skytile.simulation.Site.Machine;
import skytile.world.Futures;
import skytile.world.SimulatedDisk;

/**
 * One seed's run of editions, riders and receipts. A survey is sent while leaders die, riders are
 * logged and the feature level rises. Its second half is then lost, by a go-on or by a cut, and is
 * sent again with its receipts. That must give the same history.
 */
final class EditionSimulation {
  /** What a run met, to show that the seeds reach what they are meant to. */
  record Outcome(
      boolean wasCut,
      long lostOfRecipe3,
      long lostRiders,
      int lacks,
      long terms,
      int trims,
      long marked) {}

  /** It never reports, and so holds the level back as a node of release 4.1 would. */
  static final Member OLD_NODE = new Member(90, "0", 8090, "", false);

  private static final int KEPT = 7;
  private static final int ALL = 15;

  private final Timeline timeline;
  private final SplittableRandom random;
  private final Site site;
  private final LossOperator operator;
  private final KeptReceipts sender;
  private final boolean isCut;
  private final List<Rider> logged = new ArrayList<>();

  /** With one, withdrawals are more, and of chips that have detections or coverage. */
  private final Optional<AlertWitness> witness;

  private long marked;
  private int orders;
  private int stormNumber;

  private EditionSimulation(Timeline timeline, boolean readsAlerts) {
    this.timeline = timeline;
    random = timeline.random;
    site = new Site(timeline, EditionSimulation::withOldNode);
    operator = new LossOperator(site);
    sender = new KeptReceipts(site, ALL);
    isCut = site.files.inlineBytes() == 0 && site.maxBacklog > ALL && random.nextBoolean();
    witness = Optional.of(site).filter(_ -> readsAlerts).map(AlertWitness::new);
  }

  static ClusterMap withOldNode(ClusterMap map) {
    return withOldNode(map, FeatureLevel.RECOVERY);
  }

  static ClusterMap withOldNode(ClusterMap map, int level) {
    List<Member> members = Stream.concat(map.members().stream(), Stream.of(OLD_NODE)).toList();
    return new ClusterMap(
        1, map.charter(), members, map.voters(), map.replicas(), level, map.leastMemoryMib());
  }

  static Outcome run(long seed, boolean readsAlerts) {
    Timeline timeline = new Timeline(seed);
    try {
      return NodeLogs.heard(timeline, () -> new EditionSimulation(timeline, readsAlerts).run());
    } catch (RuntimeException | AssertionError e) {
      throw new AssertionError(
          "seed " + seed + " failed: " + e.getMessage() + "\n" + timeline.story(), e);
    }
  }

  private Outcome run() {
    boolean risesEarly = isCut || random.nextBoolean();
    observe(0, KEPT, risesEarly);
    List<Rider> early = List.copyOf(logged);
    List<ExposureRecord> before;
    Optional<HistoryDigest> digest = Optional.empty();
    if (isCut) {
      before = observeAndCut();
    } else {
      Runnable rollBack = operator.checkpoint();
      observe(KEPT, ALL, !risesEarly);
      before = operator.rows();
      digest = lastDigest();
      requireEachRiderOnce(before);
      rollBack.run();
    }
    assertThat(before).extracting(ExposureRecord::recipe).isSorted();
    assertThat(before).allMatch(it -> it.premises().isPresent() == (it.recipe() >= 3));

    refuseOtherHistories(before.get(KEPT - 1));
    sendAgain(early);
    assertThat(operator.rows())
        .map(EditionSimulation::edition)
        .isEqualTo(before.stream().map(EditionSimulation::edition).toList());
    digest.ifPresent(it -> assertThat(lastDigest()).contains(it));
    goOnAfresh();
    site.close();
    List<ExposureRecord> lost = before.subList(KEPT, ALL);
    return new Outcome(
        isCut,
        lost.stream().filter(it -> it.recipe() == 3).count(),
        lost.stream().mapToLong(it -> it.riders().size()).sum(),
        sender.lacks.size(),
        site.log.terms() % ReplicatedLog.TERMS_A_GO_ON,
        site.log.trims(),
        marked);
  }

  private static List<?> edition(ExposureRecord row) {
    return List.of(row.id(), row.hash(), row.recipe(), row.riders());
  }

  /** Sends exposures through a storm, and waits until they are published. */
  private void observe(int from, int to, boolean raisesLevel) {
    storm(++stormNumber);
    if (raisesLevel) {
      timeline.after(random.nextLong(5 * SECOND), this::dropOldNode);
    }
    if (raisesLevel || from > 0) {
      orderRiders();
    }
    sender.send(from, to);
    settle(to);
  }

  private void dropOldNode() {
    site.insist(node -> node.ledger().dropMember(OLD_NODE.id()), _ -> timeline.note("upgraded"));
  }

  private void storm(int number) {
    site.links.mishaps(0.02);
    timeline.after(
        random.nextLong(8 * SECOND),
        () -> {
          if (number == stormNumber) {
            Machine victim = site.machines.get(site.log.leader().orElse(0));
            timeline.note("power cut of node " + victim.member.id());
            victim.life.kill();
            victim.eachFolder(SimulatedDisk::powerCut);
            site.start(victim);
            storm(number);
          }
        });
  }

  private void settle(int count) {
    operator.demand("every exposure and rider is saved", () -> sender.isDone() && orders == 0);
    stormNumber++;
    site.links.mishaps(0);
    timeline.rest(Duration.ofSeconds(12));
    assertThat(operator.answer(node -> node.ledger().status()).watermarks().lastPublished())
        .isEqualTo(idOf(count - 1));
  }

  private void orderRiders() {
    for (int left = random.nextInt(witness.isEmpty() ? 5 : 12); left > 0; left--) {
      orders++;
      timeline.after(random.nextLong(6 * SECOND), () -> order(anyRider()));
    }
  }

  private Rider anyRider() {
    int name = random.nextInt(1 << 30);
    if (sender.receipts.isEmpty() || random.nextBoolean()) {
      return new Rider.NewColumn(new Column("c" + name, Column.Type.FLOAT, random.nextBoolean()));
    }
    if (witness.isPresent()) {
      int index = sender.receipts.ceilingKey(sender.receipts.lastKey() - random.nextInt(3));
      List<Integer> chips =
          IntStream.range(0, 5).filter(_ -> random.nextInt(3) == 0).boxed().toList();
      return withdrawal(index, chips);
    }
    // The newest, so that a cut often strands a withdrawal together with its exposure.
    return withdrawal(sender.receipts.lastKey(), List.of(name % 100, 100 + name / 100 % 100));
  }

  private Rider withdrawal(int index, List<Integer> chips) {
    Exposure of = sender.exposures.get(index);
    ContentHash content = sender.receipts.get(index).content();
    return new Rider.Withdrawal(of.id(), content, Footprint.of(of), chips, "clouds");
  }

  /** A withdrawal is refused until its exposure is back. */
  private void order(Rider rider) {
    site.ask(
        site.any(),
        node -> node.ledger().add(rider),
        _ -> {
          if (!logged.contains(rider)) {
            logged.add(rider);
          }
          orders--;
        },
        _ -> timeline.after(200 * MILLI, () -> order(rider)));
  }

  private void requireEachRiderOnce(List<ExposureRecord> rows) {
    assertThat(
            Stream.concat(
                rows.stream().flatMap(it -> it.riders().stream()),
                operator.outlook().waiting().stream()))
        .as("each rider is carried by one exposure, or waits")
        .containsExactlyInAnyOrderElementsOf(logged);
  }

  /** Saves the second half without deciding it, and loses its first file on every disk. */
  private List<ExposureRecord> observeAndCut() {
    site.machines.forEach(it -> it.life.hangReads());
    orderRiders();
    sender.send(KEPT, ALL);
    operator.demand("the backlog is saved", () -> sender.isDone() && orders == 0);
    List<ExposureRecord> rows = operator.rows();
    requireEachRiderOnce(rows);
    long undecided = operator.answer(node -> node.ledger().freshDecided());
    long first = rows.stream().filter(it -> it.id() > undecided).findFirst().orElseThrow().id();
    operator.cutFrom(first);
    requireEachRiderOnce(operator.rows());

    return rows;
  }

  /** No upload may follow a past that is lost, or take a receipt's id with other rows. */
  private void refuseOtherHistories(ExposureRecord lastKept) {
    Exposure last = sender.exposures.getLast();
    Optional<UploadReceipt> own = Optional.of(sender.receipts.get(ALL - 1));
    Optional<UploadReceipt> before = Optional.of(sender.receipts.get(ALL - 2));
    long lastSaved = operator.rows().getLast().id();
    if (lastSaved == lastKept.id()) {
      assertThat(offer(last, idOf(ALL - 2), own, before))
          .isEqualTo(new Admission.TooEarly(lastSaved));
      assertThat(offer(last, lastSaved, own, Optional.empty()))
          .asString()
          .contains("not those that its receipt names");
      Exposure other = Exposure.blank(idOf(KEPT), 70_000, Band.R, 0);
      assertThat(offer(other, lastSaved, Optional.of(sender.receipts.get(KEPT)), Optional.empty()))
          .isInstanceOf(Admission.Conflict.class);
    }
  }

  /** The operator gives the lost orders again, late and in any order, and one more. */
  private void sendAgain(List<Rider> kept) {
    storm(++stormNumber);
    if (!operator.answer(node -> node.ledger().freshMap()).has(FeatureLevel.OWN)) {
      timeline.after(random.nextLong(10 * SECOND), this::dropOldNode);
    }
    List<Rider> again =
        new ArrayList<>(isCut ? List.of() : logged.subList(kept.size(), logged.size()));
    again.add(new Rider.NewColumn(new Column("late", Column.Type.INT, false)));
    Collections.shuffle(again, random);
    for (Rider rider : again) {
      orders++;
      timeline.after(random.nextLong(8 * SECOND), () -> order(rider));
    }
    sender.send(random.nextInt(KEPT + 1), ALL);
    settle(ALL);
    requireEachRiderOnce(operator.rows());
  }

  /** A new exposure takes all that waits, and its readers resume in the new timeline. */
  private void goOnAfresh() {
    long last = idOf(ALL - 1);
    List<Rider> waiting = operator.outlook().waiting();
    SimulatedMirror mirror = SimulatedMirror.of(site, 2);
    timeline.rest(Duration.ofSeconds(10));
    assertThat(outlookOf(mirror).waiting()).isNotEmpty().isEqualTo(waiting);

    // A loss beside a member of release 4.1 is recorded as there, and its fork is open.
    boolean isEarlierLoss = !operator.outlook().losses().isEmpty();
    assertThat(operator.timelines().all()).as("with that of the upgrade").hasSize(3);
    assertThat(operator.timelines().awaitsReopen()).isNotEqualTo(isEarlierLoss);
    operator.reopen();
    for (long id = last + 1; id <= last + 2; id++) {
      Exposure next = Exposure.blank(id, 61_100, Band.R, 1);
      assertThat(offer(next, id - 1, Optional.empty(), Optional.empty()))
          .isInstanceOfAny(Admission.Saved.class, Admission.AlreadySaved.class);
      timeline.rest(Duration.ofSeconds(1));
    }

    timeline.rest(Duration.ofSeconds(10));
    if (witness.isPresent()) {
      marked =
          witness
              .get()
              .verify(() -> Listener.Server.of(site.any()), sender.exposures, operator.rows());
      assertThat(witness.get().verify(mirror::asServer, sender.exposures, operator.rows()))
          .isEqualTo(marked);
    }
    mirror.path.isCut = true; // so it must answer from its own disk
    operator.restartAll(mirror::restart);
    assertThat(operator.rows().get(ALL).riders()).isEqualTo(waiting);
    assertThat(outlookOf(mirror)).isEqualTo(operator.outlook());
    assertThat(operator.outlook().waiting()).isEmpty();
    Optional<Long> current = Optional.of(operator.timelines().current().id());

    for (Listener.Server server :
        List.of(mirror.asServer(), Listener.Server.of(site.machines.getFirst()))) {
      assertThat(operator.refusesToResume(server, idOf(0))).isFalse();
      assertThat(operator.refusesToResume(server, last + 1, current)).isFalse();
      assertThat(operator.refusesToResume(server, last + 1, current.map(id -> ~id))).isTrue();
      for (long id : List.of(last, last + 1)) {
        assertThat(operator.refusesToResume(server, id)).isNotEqualTo(isEarlierLoss);
      }
    }
    mirror.close();
  }

  private Admission offer(
      Exposure exposure,
      long previous,
      Optional<UploadReceipt> own,
      Optional<UploadReceipt> before) {
    return operator.await(done -> sender.offer(exposure, previous, own, before, done::complete));
  }

  private long idOf(int index) {
    return sender.exposures.get(index).id();
  }

  private Optional<HistoryDigest> lastDigest() {
    return operator.answer(node -> node.ledger().digestAsOf(idOf(ALL - 1)));
  }

  private Outlook outlookOf(SimulatedMirror mirror) {
    return operator.await(
        done ->
            Futures.listen(
                mirror.mirror().ledger().outlook(), done::complete, done::completeExceptionally));
  }
}
