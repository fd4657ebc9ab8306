package skytile.simulation;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static skytile.simulation.Timeline.MILLI;
import static skytile.simulation.Timeline.SECOND;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.LongToIntFunction;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skytile.alert.Recipe;
import skytile.association.Association;
import skytile.association.KnownObjects;
import skytile.association.SearchArea;
import skytile.cluster.Charter;
import skytile.cluster.Placement;
import skytile.exposure.Band;
import skytile.exposure.Decision;
import skytile.exposure.DecisionHash;
import skytile.exposure.Exposure;
import skytile.exposure.ExposureFile;
import skytile.exposure.ExposureRecord;
import skytile.exposure.Ids;
import skytile.limit.MemoryShare;
import skytile.match.Additions;
import skytile.match.MatchSizes;
import skytile.save.files.FileName;
import skytile.save.files.LocalFiles;
import skytile.save.ledger.Admission;
import skytile.simulation.Site.Machine;
import skytile.sky.Ranges;
import skytile.world.SimulatedDisk;

/**
 * A backlog of overlapping fields is shared out among the nodes, and gets the whole-sky decisions.
 */
class SharedMatchingTest {
  private record Call(int from, String name) {}

  private static final List<String> CALLS =
      List.of("MatchBatch", "Propose", "GetAdditions", "ForgetAdditions");
  private static final int EXPOSURES = 30;
  private static final int ROWS = 80;
  private static final char CBOR_TRUE = 0xF5;

  @Test
  void decisionsStayExactThroughAFaultBetweenAnyTwoCalls() {
    List<Boolean> hadSeveral =
        sites().limit(90).toList().parallelStream()
            .map(site -> Backlog.of(site, SharedMatchingTest::strike))
            .toList();

    assertThat(hadSeveral).filteredOn(it -> it).hasSizeGreaterThan(70);
  }

  /** A thin chip takes the whole exposure's shift, so some guesses are wrong. */
  @Test
  void inARowOfFieldsBatchesGuessAndStayExactThroughAFault() {
    List<Integer> guesses =
        sites().limit(40).toList().parallelStream()
            .map(site -> Backlog.of(site, SharedMatchingTest::guessesInARow))
            .toList();

    assertThat(guesses).allMatch(count -> count >= 5);
  }

  private static int guessesInARow(Backlog backlog) {
    backlog.fieldOf = id -> (int) (id % 10);
    var _ = strike(backlog);
    return backlog.guesses;
  }

  private static boolean strike(Backlog backlog) {
    Site site = backlog.site;
    SplittableRandom random = site.timeline.random;
    String name = CALLS.get(random.nextInt(CALLS.size()));
    int count = random.nextInt(2, 6) * (name.equals("Propose") ? 4 : 1);
    List<SimulatedDisk> old = site.machines.stream().map(one -> one.disk.copy()).toList();
    backlog.send();
    backlog.await(() -> backlog.callsOf(name).count() >= count);
    site.timeline.rest(Duration.ofNanos(random.nextLong(3 * MILLI)));
    boolean hasSeveral = backlog.savedThrough - backlog.decidedThrough() > 2;
    Machine victim =
        List.of(backlog.leader(), site.machines.get(backlog.calls.getLast().from()), site.any())
            .get(random.nextInt(3));
    long away = random.nextBoolean() ? 0 : random.nextLong(5 * SECOND);
    int fault = random.nextInt(3);
    if (fault == 0) {
      victim.life.pause(true);
      site.timeline.after(300 * MILLI + away, () -> victim.life.pause(false));
    } else {
      victim.life.kill();
      if (fault == 2) {
        victim.disk.restore(old.get(victim.member.id()));
      }
      site.timeline.after(away, () -> site.start(victim));
    }
    backlog.verify();
    return hasSeveral;
  }

  @Test
  void withoutAFaultTheNodesTakeTurnsAndAskEachOther() {
    sites()
        .limit(6)
        .forEach(
            site ->
                Backlog.of(
                    site,
                    backlog -> {
                      backlog.send();
                      backlog.verify();
                      assertThat(backlog.callsOf("MatchBatch")).hasSizeLessThan(EXPOSURES);
                      return assertThat(backlog.callsOf("GetAdditions").map(Call::from).distinct())
                          .hasSizeGreaterThanOrEqualTo(3);
                    }));
  }

  @Test
  void gatheredExposuresGetTheDecisionsOfOneByOne() {
    for (Site site : sites().limit(8).toList()) {
      MatchSizes sizes = new MatchSizes(2 * ROWS, ROWS * site.timeline.random.nextInt(2, 12));
      Backlog.of(
          site,
          sizes,
          backlog -> {
            site.machines.forEach(machine -> machine.life.slowDisk(100 * MILLI));
            backlog.send();
            backlog.verify();
            return assertThat(backlog.callsOf("MatchBatch")).hasSizeBetween(1, EXPOSURES / 2);
          });
    }
  }

  @Test
  void aNodeThatDiesFreezesOrIsSlowCostsUnderASecondAndAHalf() {
    List<BiConsumer<Site, Machine>> faults =
        List.of(
            (_, owner) -> owner.life.kill(),
            (_, owner) -> owner.life.pause(true),
            (_, owner) -> owner.life.hangReads(),
            (_, owner) -> owner.life.slowDisk(20 * SECOND),
            (site, owner) -> site.links.slow(owner.member.id(), 5 * SECOND));
    for (var fault : faults) {
      assertThat(sites().limit(5).map(site -> longestStall(site, fault)))
          .as("fault %s", faults.indexOf(fault))
          .allMatch(nanos -> nanos < 1500 * MILLI);
    }
  }

  private static long longestStall(Site site, BiConsumer<Site, Machine> fault) {
    return Backlog.of(
        site,
        backlog -> {
          backlog.send();
          backlog.await(() -> backlog.savedThrough == EXPOSURES);
          assertThat(backlog.decidedThrough()).isLessThan(EXPOSURES - 3);
          fault.accept(site, site.machines.get((backlog.leader().member.id() + 1) % 3));
          long start = site.timeline.now();
          long longest = 0;
          while (backlog.decidedThrough() < EXPOSURES) {
            long before = backlog.decidedThrough();
            backlog.await(() -> backlog.decidedThrough() > before);
            longest = Math.max(longest, site.timeline.now() - start);
            start = site.timeline.now();
          }
          return longest;
        });
  }

  @Test
  void anOwnerThatHasAllTheRowsAndCannotReadCostsUnderThreeSeconds() {
    for (int victim = 0; victim < 3; victim++) {
      Site site = threeNodes();
      Machine stuck = site.machines.get(victim);
      Backlog.of(
          site,
          backlog -> {
            stuck.life.hangReads();
            backlog.send(Drill.small(1));
            return assertThat(backlog.nanosUntilDecided(1)).isLessThan(3 * SECOND);
          });
    }
  }

  @Test
  void anUploadThatIsSavedLongAfterItsRowsCameHoldsUpNoOther() {
    Site site = threeNodes();
    Exposure first = exposure(1, new SplittableRandom(1));
    byte[] rows = ExposureFile.encode(first);
    var put = new LocalFiles.PutFile(FileName.of(FileName.Kind.ROWS, 1, rows), rows, false);
    Backlog.of(
        site,
        backlog -> {
          site.insist(node -> node.peers().call(backlog.leader().member.id(), put), _ -> {});
          site.timeline.rest(Duration.ofSeconds(40));
          assertThat(backlog.callsOf("Propose")).isNotEmpty();
          site.log.commitNanos = 150 * MILLI;
          backlog.send(first);
          backlog.send(exposure(2, new SplittableRandom(1)));
          return assertThat(backlog.nanosUntilDecided(2)).isLessThan(2 * SECOND);
        });
  }

  /** Or later exposures could hold all of that node's memory while they wait for the first. */
  @Test
  void noNodeHasMoreRowsUnderWayThanTheSmallestHasMemoryFor() {
    int mib = 129;
    int rows = MemoryShare.maxDetections(mib) * 2 / 3;

    assertThat(batchesAtTheOtherTwo(mib, rows)).isEqualTo(2);
    assertThat(batchesAtTheOtherTwo(MemoryShare.DEFAULT_MIB, rows)).isGreaterThan(2);
  }

  /** While none can end. The fields lie far apart, and one node has so much memory. */
  private static long batchesAtTheOtherTwo(int mib, int rows) {
    Site site = threeNodes();
    site.memoryMib.put(2, mib);
    return Backlog.of(
        site,
        backlog -> {
          site.machines.forEach(machine -> machine.life.hangReads());
          for (long id = 1; id <= 8; id++) {
            Exposure apart = Exposure.blank(id, 61_000 + id / 100.0, Band.R, rows);
            Arrays.setAll(apart.keys(), row -> Ids.key(0, row));
            Arrays.setAll(apart.dec(), row -> row / 100.0);
            Arrays.fill(apart.ra(), 20.0 * id);
            Arrays.fill(apart.fluxErr(), 10);
            backlog.send(apart);
          }
          site.timeline.rest(Duration.ofSeconds(5));
          return backlog.callsOf("MatchBatch").count();
        });
  }

  /** On several sites, since each has its own timing, and a fix once held on only the first. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 7, 8, 9})
  void aNodeThatStuttersCostsUnderTwiceAsMuchAsOneThatFreezes(int site) {
    long frozen = backlogMillis(site, Duration.ofMinutes(1));

    assertThat(frozen).as("a frozen owner is passed over").isBetween(400L, 1500L);
    for (int stopMillis : new int[] {100, 180, 250, 300}) {
      assertThat(backlogMillis(site, Duration.ofMillis(stopMillis)))
          .as("with an owner that stops for %s ms", stopMillis)
          .isLessThan(2 * frozen);
    }
  }

  /** An owner that does not lead stops for so long after every 20 ms of work. */
  private static long backlogMillis(int siteNumber, Duration stop) {
    return Backlog.of(
        sites().filter(it -> it.machines.size() == 3).skip(siteNumber).findFirst().orElseThrow(),
        backlog -> {
          Site site = backlog.site;
          Machine owner = site.machines.get((backlog.leader().member.id() + 1) % 3);
          backlog.send();
          backlog.await(() -> backlog.savedThrough == EXPOSURES);
          stutter(site.timeline, owner.life, stop.toNanos());
          long millis = backlog.nanosUntilDecided(EXPOSURES) / MILLI;
          backlog.verify();
          return millis;
        });
  }

  private static void stutter(Timeline timeline, Life life, long stopNanos) {
    life.pause(true);
    timeline.after(stopNanos, () -> life.pause(false));
    timeline.after(stopNanos + 20 * MILLI, () -> stutter(timeline, life, stopNanos));
  }

  private static Site threeNodes() {
    return sites().filter(it -> it.machines.size() == 3).findFirst().orElseThrow();
  }

  @Test
  void aNodeThatDoesNotHaveABatchSoonRefusesItsAdditions() {
    Site site = threeNodes();
    var call = new Additions.GetAdditions(7, SearchArea.of(Ranges.wholeSky()), false);
    List<Throwable> refusals = new ArrayList<>();
    Backlog.of(
        site,
        backlog -> {
          site.ask(site.any(), node -> node.peers().call(0, call), _ -> {}, refusals::add);
          site.timeline.rest(Duration.ofSeconds(1));
          return assertThat(refusals).singleElement().asString().contains("no longer");
        });
  }

  /** With tiles of 26 arcsec, so that a small field has many edges. */
  private static Stream<Site> sites() {
    return LongStream.iterate(1, seed -> seed + 1)
        .mapToObj(
            seed ->
                new Site(
                    new Timeline(seed),
                    map ->
                        Placement.found(
                            new Charter(13, 2, 12, map.charter().replicas()), map.members())))
        .filter(site -> site.first.voters().size() >= 3 && site.maxBacklog > EXPOSURES);
  }

  private static Exposure exposure(long id, SplittableRandom random) {
    return exposure(id, random.nextInt(3), random);
  }

  /** Fields lie in a row, of which neighbours overlap. Each has a thin chip that may be off. */
  private static Exposure exposure(long id, int field, SplittableRandom random) {
    int off = random.nextInt(2);
    Exposure exposure = Exposure.blank(id, 61_000 + id / 100.0, Band.R, ROWS);
    for (int row = 0; row < exposure.size(); row++) {
      int chip = row / 70;
      double east = 160 * field + 10 * random.nextInt(20) + off * chip;
      exposure.keys()[row] = Ids.key(chip, row);
      exposure.ra()[row] = 45 + random.nextGaussian(east, 0.1) / 3600;
      exposure.dec()[row] = random.nextGaussian(2 * random.nextInt(5), 0.1) / 3600;
      exposure.fluxErr()[row] = 10;
    }
    return exposure;
  }

  private static final class Backlog {
    final Site site;
    final List<Call> calls = new ArrayList<>();
    long savedThrough;
    int guesses;
    LongToIntFunction fieldOf;
    private final List<Optional<DecisionHash>> expected = new ArrayList<>();

    private Backlog(Site site, MatchSizes sizes) {
      this.site = site;
      fieldOf = _ -> site.timeline.random.nextInt(3);
      site.matching = sizes;
      for (Machine machine : site.machines) {
        if (machine.life.isRunning()) {
          machine.life.kill();
          site.start(machine);
        }
      }
      site.timeline.rest(Duration.ofSeconds(20));
      site.links.onCall =
          (from, request) -> {
            CALLS.stream()
                .filter(name -> Links.isNamed(request, name))
                .forEach(name -> calls.add(new Call(from, name)));
            guesses += new String(request, ISO_8859_1).contains("orGuess" + CBOR_TRUE) ? 1 : 0;
          };
    }

    static <T> T of(Site site, Function<Backlog, T> story) {
      return of(site, new MatchSizes(0, ROWS), story);
    }

    static <T> T of(Site site, MatchSizes sizes, Function<Backlog, T> story) {
      try {
        return NodeLogs.heard(site.timeline, () -> story.apply(new Backlog(site, sizes)));
      } finally {
        site.close();
      }
    }

    Machine leader() {
      return site.machines.get(site.log.leader().orElseThrow());
    }

    long decidedThrough() {
      return leader().services.shards().register().end().exposureId();
    }

    long nanosUntilDecided(long id) {
      long start = site.timeline.now();
      await(() -> decidedThrough() == id);
      return site.timeline.now() - start;
    }

    Stream<Call> callsOf(String name) {
      return calls.stream().filter(call -> call.name().equals(name));
    }

    void send() {
      KnownObjects known = KnownObjects.NONE;
      for (long id = 1; id <= EXPOSURES; id++) {
        Exposure exposure = exposure(id, fieldOf.applyAsInt(id), site.timeline.random);
        Decision decision = Association.prepare(exposure, 2, Recipe.NEWEST).decide(known);
        known = known.plus(KnownObjects.addedBy(exposure, decision));
        expected.add(Optional.of(DecisionHash.of(exposure, decision)));
        site.timeline.after(id * MILLI, () -> send(exposure));
      }
    }

    void send(Exposure exposure) {
      site.insist(
          node -> node.ledger().save(exposure, exposure.id() - 1, false),
          answer -> {
            if (answer instanceof Admission.Saved || answer instanceof Admission.AlreadySaved) {
              savedThrough = Math.max(savedThrough, exposure.id());
            } else {
              site.timeline.after(MILLI, () -> send(exposure));
            }
          });
    }

    void verify() {
      await(() -> site.log.leader().isPresent() && decidedThrough() == EXPOSURES);
      List<ExposureRecord> decided = new ArrayList<>();
      site.insist(node -> node.ledger().exposures(1, 0, EXPOSURES), decided::addAll);
      await(() -> !decided.isEmpty());
      assertThat(decided)
          .as(site.timeline::story)
          .map(ExposureRecord::decision)
          .isEqualTo(expected);
      assertThat(site.timeline.story().lines())
          .as("the log")
          .noneMatch(it -> it.endsWith(": null"));
    }

    void await(BooleanSupplier condition) {
      assertThat(site.timeline.runUntil(condition, Duration.ofMinutes(1)))
          .as(site.timeline::story)
          .isTrue();
    }
  }
}
