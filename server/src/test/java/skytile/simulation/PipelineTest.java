package skytile.simulation;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static skytile.simulation.Timeline.MILLI;
import static skytile.simulation.Timeline.SECOND;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import skytile.alert.Recipe;
import skytile.exposure.Band;
import skytile.exposure.Exposure;
import skytile.owner.StreamPart;
import skytile.publish.range.Selection;
import skytile.save.ledger.Admission;
import skytile.simulation.Site.Machine;
import skytile.survey.ForVerifier;
import skytile.verify.Verifier;

/** Several decisions are under way at once, on one field, so that each depends on the last. */
class PipelineTest {
  private static final Duration MINUTE = Duration.ofMinutes(1);
  private static final long GAP = 50 * MILLI;
  private static final long ROUND_TRIP = 150 * MILLI;
  private static final int EXPOSURES = 40;
  private static final int ROWS = 6;

  @Test
  void decisionsStayExactThroughAFaultWithSeveralUnderWay() {
    List<Boolean> hadSeveral =
        Site.allWhere(site -> site.first.voters().size() >= 3 && site.maxBacklog > EXPOSURES)
            .limit(60)
            .toList()
            .parallelStream()
            .map(site -> Night.of(site, PipelineTest::strike))
            .toList();

    assertThat(hadSeveral).filteredOn(it -> it).hasSizeGreaterThan(50);
  }

  private static boolean strike(Night night) {
    Site site = night.site;
    SplittableRandom random = site.timeline.random;
    night.delay(ROUND_TRIP);
    night.observe(2);
    site.timeline.rest(Duration.ofMillis(random.nextInt(1000)));
    boolean hasSeveral = site.timeline.runUntil(() -> night.uncommitted().size() > 1, MINUTE);
    Machine leader = site.machines.get(site.log.leader().orElseThrow());
    long away = random.nextLong(8 * SECOND);
    switch (random.nextInt(4)) {
      case 0 -> restart(site, leader, away);
      case 1 -> restart(site, site.any(), 0); // which voids its receipts
      case 2 -> {
        leader.life.pause(true);
        site.timeline.after(away, () -> leader.life.pause(false));
      }
      default -> {
        site.machines.forEach(other -> site.links.cut(other.member.id(), leader.member.id()));
        site.timeline.after(away, site.links::heal);
      }
    }
    night.verify(EXPOSURES);
    return hasSeveral;
  }

  private static void restart(Site site, Machine machine, long awayNanos) {
    machine.life.kill();
    site.timeline.after(awayNanos, () -> site.start(machine));
  }

  @Test
  void anEntryThatWasWorkedOutOnAnotherHistoryIsVoid() {
    Predicate<Site> inline = site -> site.files.inlineBytes() > 1000 && site.maxBacklog > 2;
    byte[] stale = Night.of(Site.where(inline), night -> secondDecision(night, 0));

    Night.of(
        Site.where(inline),
        night -> {
          secondDecision(night, 1);
          night.site.log.commit(stale);
          night.verify(2);
          return true;
        });
  }

  private static byte[] secondDecision(Night night, int firstSender) {
    night.send(exposure(1, firstSender));
    night.site.timeline.rest(Duration.ofSeconds(5));
    night.send(exposure(2, 0));
    night.await(() -> !night.uncommitted().isEmpty());
    return night.uncommitted().getFirst();
  }

  @Test
  void atTwentyASecondFarVotersAddAtMostTwoRoundTripsToTheWait() {
    for (int inlineBytes : List.of(0, 2048)) {
      Predicate<Site> fits =
          site ->
              site.machines.size() == 3
                  && site.maxBacklog > EXPOSURES
                  && site.files.inlineBytes() == inlineBytes;
      long near = Night.of(Site.where(fits), night -> medianWait(night, 0));
      long far = Night.of(Site.where(fits), night -> medianWait(night, ROUND_TRIP));

      assertThat(far - near).isBetween(ROUND_TRIP / 2, 2 * ROUND_TRIP);
    }
  }

  private static long medianWait(Night night, long roundTrip) {
    night.delay(roundTrip);
    List<Long> alerts = new ArrayList<>();
    Machine server = night.site.any();
    Selection all =
        new Selection(
            Selection.Bounds.between(1, EXPOSURES), StreamPart.WHOLE, Optional.empty(), true);
    night.site.ask(
        server,
        node -> node.streams().open(all),
        stream -> stream.deliverTo(new Taker(alerts), server.life),
        Site::expectPassing);
    night.site.timeline.rest(Duration.ofSeconds(1));
    night.observe(1);
    List<Long> waits = new ArrayList<>();
    while (waits.size() < EXPOSURES) {
      long id = waits.size() + 1L;
      night.await(() -> alerts.size() >= id * ROWS && night.savedNanos.containsKey(id));
      waits.add(night.site.timeline.now() - night.savedNanos.get(id));
    }
    return waits.stream().sorted().toList().get(EXPOSURES / 2);
  }

  @Test
  void theBacklogIsBoundedByItsDetectionsToo() {
    try (Drill drill = new Drill(3)) {
      drill.site.maxBacklogDetections = 3 * ROWS - 1;
      drill.site.machines.forEach(machine -> drill.restart(machine, () -> {}));
      drill.rest(20);
      drill.site.machines.forEach(machine -> machine.life.hangReads());

      List<Object> answers =
          LongStream.rangeClosed(1, 4)
              .mapToObj(id -> drill.ask(node -> node.ledger().save(exposure(id, 0), id - 1, false)))
              .toList();

      assertThat(answers.subList(0, 3)).hasOnlyElementsOfType(Admission.Saved.class);
      assertThat(answers.getLast()).isEqualTo(new Admission.Backlogged(3, 3));
    }
  }

  /** A few stars some arcsec apart. Two senders give an id different rows. */
  private static Exposure exposure(long id, int sender) {
    SplittableRandom random = new SplittableRandom(2 * id + sender);
    Exposure exposure = Exposure.blank(id, 61_000 + id / 100.0, Band.R, ROWS);
    for (int row = 0; row < exposure.size(); row++) {
      exposure.keys()[row] = row;
      exposure.ra()[row] = 45 + (3 * row - 8 + random.nextGaussian(0, 0.3)) / 3600;
      exposure.dec()[row] = (3 * (id >> 2) + random.nextGaussian(0, 0.3)) / 3600;
      exposure.fluxErr()[row] = 10;
    }
    return exposure;
  }

  /** A settled site, and what it has acknowledged. */
  private static final class Night {
    final Site site;
    final Map<Long, Long> savedNanos = new HashMap<>();
    private final Map<Long, Exposure> saved = new TreeMap<>();
    private final Verifier verifier;

    private Night(Site site) {
      this.site = site;
      verifier = new Verifier(site.first.charter().matchRadiusArcsec());
      site.timeline.rest(Duration.ofSeconds(20));
    }

    static <T> T of(Site site, Function<Night, T> story) {
      try {
        return NodeLogs.heard(site.timeline, () -> story.apply(new Night(site)));
      } finally {
        site.close();
      }
    }

    /** Each file and each commit takes so long. */
    void delay(long nanos) {
      site.links.fileNanos = nanos;
      site.log.commitNanos = nanos;
    }

    void observe(int rivalSenders) {
      for (long id = 1; id <= EXPOSURES; id++) {
        for (int sender = 0; sender < (id % 5 == 0 ? rivalSenders : 1); sender++) {
          Exposure exposure = exposure(id, sender);
          site.timeline.after(id * GAP, () -> send(exposure));
        }
      }
    }

    void send(Exposure exposure) {
      site.insist(
          node -> node.ledger().save(exposure, exposure.id() - 1, false),
          answer -> {
            switch (answer) {
              case Admission.Saved _, Admission.AlreadySaved _ -> {
                assertThat(saved.put(exposure.id(), exposure)).isNull();
                savedNanos.put(exposure.id(), site.timeline.now());
              }
              case Admission.Conflict _ -> {} // its rival has won
              default -> site.timeline.after(GAP, () -> send(exposure));
            }
          });
    }

    List<byte[]> uncommitted() {
      return site.log.uncommitted().stream()
          .filter(entry -> new String(entry, US_ASCII).contains("Decide"))
          .toList();
    }

    /** Holds every alert against the referee's own association. */
    void verify(int count) {
      await(() -> saved.size() == count);
      saved.values().forEach(one -> verifier.saved(ForVerifier.sent(one), Recipe.NEWEST));
      Listener listener =
          new Listener(
              site, verifier.subscriber("listener", false), new HashMap<>(), Optional.empty());
      await(() -> listener.completeThrough() == count);
      verifier.expectAll(List.of(listener.checked), 1, count);
      assertThat(verifier.findings().broken()).as(() -> verifier.findings().toString()).isEmpty();
    }

    void await(BooleanSupplier condition) {
      assertThat(site.timeline.runUntil(condition, MINUTE)).as(site.timeline::story).isTrue();
    }
  }
}
