package skytile.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import org.apache.commons.lang3.reflect.FieldUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skytile.exposure.ExposureFile;
import skytile.save.access.ClusterStatus;
import skytile.save.files.FileName;
import skytile.save.files.FileRelay;
import skytile.save.files.LocalFiles;
import skytile.save.files.QuorumWrites;
import skytile.save.files.Receipt;
import skytile.save.ledger.Admission;
import skytile.simulation.Site.Machine;
import skytile.world.BoundedCache;
import skytile.world.Futures;

/** Nodes are dealt to three sites that are 150 ms apart, and the first is the lead zone. */
class ThreeSitesTest {
  private static final byte[] FILE = new byte[2 << 20];
  private static final FileName NAME = FileName.of(FileName.Kind.DECISIONS, 1, FILE);

  @Test
  void everyPromiseHoldsUnderFaults() {
    long from = Long.getLong("simulation.from", 5000);
    long seeds = Long.getLong("simulation.seeds", 100);
    assertThat(
            LongStream.range(from, from + seeds)
                .parallel()
                .mapToObj(Simulation::runSpread)
                .toList())
        .allMatch(outcome -> outcome.alerts() > 0);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2, 5})
  void aFileCrossesOnceForEachOtherSiteAndReachesEveryVoter(int sender) {
    try (Drill drill = spread(6)) {
      long before = drill.site.links.crossedBytes;
      assertThat(write(drill, sender)).isLessThan(Site.ROUND_TRIP.multipliedBy(2));
      drill.rest(1);

      assertThat(drill.site.links.crossedBytes - before)
          .isBetween(2L * FILE.length, 22L * FILE.length / 10);
      assertThat(holders(drill)).isEqualTo(drill.site.first.voters());
    }
  }

  /** Site a is lost, so both voters of b are needed. A node of release 3 passes nothing on. */
  @Test
  void aVoterThatPassesNothingOnKeepsTheFileFromNoOther() {
    try (Drill drill = spread(6)) {
      cutOff(drill, 0);
      for (Machine machine : drill.site.machines) {
        machine.services.peers().handle(FileRelay.PassFile.class, _ -> Futures.unavailable("no"));
      }

      assertThat(write(drill, 2)).isLessThan(Site.ROUND_TRIP.multipliedBy(3));
      assertThat(holders(drill)).containsExactly(1, 2, 4);
    }
  }

  /** The leader may still answer a long poll, at any time within a second. */
  @ParameterizedTest
  @ValueSource(ints = {0, 350, 700})
  void norDoVotersThatHaveJustFallenSilent(int laterMillis) {
    try (Drill drill = spread(6)) {
      drill.site.timeline.rest(Duration.ofMillis(laterMillis));
      drill.site.links.dropsCalls = (_, to) -> to < 2;

      assertThat(write(drill, 2)).isLessThan(Duration.ofMillis(1200));
      assertThat(holders(drill)).containsExactly(2, 3, 4);
    }
  }

  /** A lagging voter is asked late, and by then later files may have filled the cache. */
  @Test
  void aFileThatIsStillBeingWrittenIsPassedOnAtOnce() throws IllegalAccessException {
    try (Drill drill = spread(6)) {
      Machine gate = drill.site.machines.get(1);
      Object files = FieldUtils.readField(gate.services, "files", true);
      ((BoundedCache<?, ?>) FieldUtils.readField(files, "recent", true)).resize(FILE.length);
      gate.life.slowFiles(3 * Timeline.SECOND);
      for (FileName name : List.of(NAME, FileName.of(FileName.Kind.DECISIONS, 2, FILE))) {
        var _ = gate.services.peers().call(1, new LocalFiles.PutFile(name, FILE, false));
        drill.site.timeline.rest(Duration.ofMillis(100));
      }
      long startNanos = drill.site.timeline.now();

      var pass = new FileRelay.PassFile(NAME, false, 4, 10_000);
      assertThat(drill.ask(node -> node.peers().call(1, pass))).isEqualTo(true);

      assertThat(drill.site.timeline.now() - startNanos).isLessThan(Timeline.SECOND);
      assertThat(holders(drill)).contains(4);
    }
  }

  /** The lost leader may have saved the first exposure, and no other node knows that. */
  @Test
  void filesCrossWithoutALeaderBehindOneThatTheLastLeaderSent() {
    try (Drill drill = spread(3)) {
      byte[] rows = ExposureFile.encode(Drill.small(1));
      var put = new LocalFiles.PutFile(FileName.of(FileName.Kind.ROWS, 1, rows), rows, false);
      assertThat(drill.ask(node -> node.peers().call(1, put))).isEqualTo(true);
      drill.site.links.dropsCalls = (_, to) -> to == 0;

      drill.site.ask(
          drill.site.machines.get(1),
          node -> node.ledger().save(Drill.small(2), 1, false),
          _ -> {},
          _ -> {});
      drill.rest(1);

      byte[] next = ExposureFile.encode(Drill.small(2));
      assertThat(drill.site.machines.get(2).exposures.list())
          .contains(FileName.of(FileName.Kind.ROWS, 2, next) + ".0");
    }
  }

  /** At two round trips for each file, this took two minutes. */
  @Test
  void aSiteThatReturnsFetchesItsFilesInAFewRoundTrips() {
    try (Drill drill = spread(3)) {
      cutOff(drill, 2);
      for (long id = 1; id <= 200; id++) {
        drill.save(id);
      }
      drill.rest(5);
      drill.site.links.heal();
      drill.site.timeline.rest(Duration.ofMillis(600));
      assertThat(drill.status().nodes().get(2).reachable()).isFalse();

      drill.rest(12);
      assertThat(drill.status().nodes()).allMatch(ClusterStatus.Node::reachable);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 6})
  void theLeadReturnsToItsZoneAndStays(int nodes) {
    try (Drill drill = spread(nodes)) {
      assertThat(leadingSite(drill)).isZero();
      cutOff(drill, 0);
      drill.rest(10);
      assertThat(leadingSite(drill)).isNotZero();

      drill.site.links.heal();
      drill.rest(15);
      assertThat(leadingSite(drill)).isZero();
      long terms = drill.site.log.terms();
      drill.rest(120);
      assertThat(drill.site.log.terms()).isEqualTo(terms);
    }
  }

  @Test
  void butNotWhileThatZoneIsBehind() {
    try (Drill drill = spread(3)) {
      cutOff(drill, 0);
      drill.rest(10);
      drill.client = drill.site.machines.get(1);
      assertThat(drill.ask(node -> node.ledger().save(Telescope.oneMebibyte(1), 0, false)))
          .isInstanceOf(Admission.Saved.class);
      drill.rest(10);
      long terms = drill.site.log.terms();
      drill.site.links.heal();
      drill.site.links.narrow(0);
      drill.rest(60);
      assertThat(drill.site.log.terms()).isEqualTo(terms);

      drill.site.links.widen();
      drill.rest(60);
      assertThat(leadingSite(drill)).isZero();
    }
  }

  /** As when its disk is too slow to lead, which only the log sees. */
  @Test
  void aZoneThatKeepsLosingTheLeadIsOfferedItEverMoreRarely() {
    try (Drill drill = spread(3)) {
      int offers = 0;
      for (int second = 0; second < 600; second++) {
        if (leadingSite(drill) == 0) {
          offers++;
          drill.site.log.makeLeader(1);
        }
        drill.rest(1);
      }
      assertThat(offers).isBetween(5, 10);
    }
  }

  @Test
  void nodesThatEachNameTheirOwnZoneLeaveTheLeadWhereItIs() {
    try (Drill drill = spread(3)) {
      drill.site.isInLeadZone = node -> node < 2;
      drill.site.restartAll();
      drill.rest(30);
      long terms = drill.site.log.terms();
      drill.rest(120);

      assertThat(leadingSite(drill)).isLessThan(2);
      assertThat(drill.site.log.terms()).isEqualTo(terms);
    }
  }

  private static Drill spread(int nodes) {
    Drill drill =
        new Drill(
            nodes,
            it ->
                it.machines.size() == nodes && it.hasThreeZones() && it.deadAfter.toMinutes() > 5);
    drill.site.spread();
    drill.rest(30);
    drill.client = drill.site.machines.getFirst();
    return drill;
  }

  private static int leadingSite(Drill drill) {
    return drill.site.log.leader().orElseThrow() % 3;
  }

  private static void cutOff(Drill drill, int site) {
    int nodes = drill.site.machines.size();
    for (int inside = site; inside < nodes; inside += 3) {
      for (int other = 0; other < nodes; other++) {
        drill.site.links.cut(inside, other);
        drill.site.links.cut(other, inside);
      }
    }
  }

  /** The time until a majority has synced the file. */
  private static Duration write(Drill drill, int sender) {
    Machine machine = drill.site.machines.get(sender);
    QuorumWrites writes = new QuorumWrites(machine.life.world(), machine.services.peers());
    List<Receipt> voters =
        drill.site.first.voters().stream().map(it -> new Receipt(it, 0)).toList();
    drill.client = machine;
    long startNanos = drill.site.timeline.now();
    assertThat(drill.ask(_ -> writes.write(NAME, FILE, voters, Optional.empty())))
        .isInstanceOf(QuorumWrites.Synced.class);
    return Duration.ofNanos(drill.site.timeline.now() - startNanos);
  }

  private static List<Integer> holders(Drill drill) {
    return drill.site.machines.stream()
        .filter(machine -> machine.exposures.list().contains(NAME + ".0"))
        .map(machine -> machine.member.id())
        .toList();
  }
}
