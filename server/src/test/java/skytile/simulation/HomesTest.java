package skytile.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static skytile.simulation.Timeline.MILLI;
import static skytile.simulation.Timeline.SECOND;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import skytile.cluster.ClusterMap;
import skytile.cluster.Member;
import skytile.match.MatchSizes;
import skytile.save.access.ClusterStatus;
import skytile.save.files.FileName;
import skytile.save.files.FileSettings;
import skytile.save.files.Rotation;
import skytile.save.ledger.Admission;
import skytile.save.ledger.Payload;
import skytile.simulation.Site.Machine;

/** Twelve nodes in three zones, to which exposures come as a backlog. No file is deleted. */
class HomesTest {
  private static final int NODES = 12;

  private final Site site =
      LongStream.iterate(1, seed -> seed + 1)
          .mapToObj(seed -> new Site(new Timeline(seed), NODES, NODES, 48))
          .filter(it -> it.hasThreeZones() && it.maxBacklog > 100 && it.deadAfter.toSeconds() < 60)
          .findFirst()
          .orElseThrow();
  private FileAudit audit;
  private long lastId;

  @BeforeEach
  void settle() {
    site.files = new FileSettings(0, 0, 1 << 30, 200, 1 << 20, new Rotation.Settings(0, SECOND));
    site.restartAll();
    audit = new FileAudit(site);
    rest(20);
  }

  @AfterEach
  void close() {
    site.close();
  }

  @Test
  void eachFileIsOnThreeDisksInThreeZonesAndEveryNodeKeepsItsShare() {
    send(96);
    awaitPublished();

    assertThat(homed())
        .hasSizeGreaterThan(96 * 5 / 4)
        .allSatisfy(
            file ->
                assertThat(holders(file))
                    .hasSize(3)
                    .extracting(it -> it.member.zone())
                    .doesNotHaveDuplicates());
    List<Payload.InFile> rows =
        homed().stream().filter(file -> file.name().kind() == FileName.Kind.ROWS).toList();
    assertThat(rows).as("all but the first").hasSize(95);
    int mean = 3 * rows.size() / NODES;
    assertThat(site.machines.subList(0, NODES))
        .extracting(it -> (int) rows.stream().filter(file -> holders(file).contains(it)).count())
        .allSatisfy(count -> assertThat(count).isBetween(mean / 2, mean * 3 / 2));
  }

  @Test
  void aBacklogsDecisionsDoNotPassTheLeader() {
    site.matching = new MatchSizes(0, 1);
    site.restartAll();
    rest(20);
    int leader = leader().member.id();
    boolean[] isPut = {false};
    List<Integer> senders = new ArrayList<>();
    site.links.onCall = (_, request) -> isPut[0] = Links.isNamed(request, "PutFile");
    site.links.dropsCalls =
        (from, _) -> {
          if (isPut[0]) {
            senders.add(from);
          }
          return false;
        };
    Machine uploader = withoutVote();
    while (lastId < 48) {
      long id = ++lastId;
      site.ask(
          uploader,
          node -> node.ledger().save(Drill.allSky(id, 20), id - 1, false),
          _ -> {},
          Site::expectPassing);
    }
    awaitPublished();

    senders.removeIf(node -> node == uploader.member.id());
    assertThat(Set.copyOf(senders)).hasSize(NODES - 1);
    assertThat(senders).filteredOn(node -> node == leader).hasSizeLessThan(senders.size() / 3);
  }

  @Test
  void aLoneExposureGoesToTheVoters() {
    for (int exposure = 0; exposure < 3; exposure++) {
      send(1);
      rest(3);
    }
    assertThat(audit.logged()).hasSize(6);
    assertThat(homed()).isEmpty();
  }

  @Test
  void aNodeThatFreezesHoldsUpNoUploadForLong() {
    send(5);
    withoutVote().life.pause(true);

    assertThat(send(48)).allMatch(nanos -> nanos < SECOND);
    awaitPublished();
  }

  @Test
  void aNodeWithASlowDiskHoldsUpFewUploads() {
    send(5);
    withoutVote().life.slowDisk(3 * SECOND);

    List<Long> waits = send(48);
    assertThat(waits).allMatch(nanos -> nanos < SECOND);
    assertThat(waits).filteredOn(nanos -> nanos > 200 * MILLI).hasSizeLessThanOrEqualTo(3);
  }

  @Test
  void aWipedNodeIsNotReachableUntilItHasItsFilesAgain() {
    send(48);
    awaitPublished();
    Machine wiped = withoutVote();
    List<String> before = wiped.exposures.list();
    audit.excuse(wiped::equals);
    wiped.life.kill();
    wiped.exposures.wipe();
    wiped.exposures.failAfter(1); // it can open its folder, and write nothing
    site.start(wiped);
    rest(4);
    assertThat(status().nodes().get(wiped.member.id()).waitingFor())
        .contains("lacks " + before.size() + " exposure files");

    wiped.exposures.heal();
    rest(10);
    assertThat(status().nodes()).allMatch(ClusterStatus.Node::reachable);
    assertThat(wiped.exposures.list()).isNotEmpty().containsAll(before);
  }

  @Test
  void aLostDecisionIsWorkedOutAgainForAHomeWithoutAVoter() {
    send(96);
    awaitPublished();
    Payload.InFile lost =
        homed().stream()
            .filter(file -> file.name().kind() == FileName.Kind.DECISIONS)
            .filter(file -> Collections.disjoint(file.keepers(map()), map().voters()))
            .findFirst()
            .orElseThrow();
    List<Machine> keepers = holders(lost);
    audit.excuse(keepers::contains);
    for (Machine keeper : keepers) {
      keeper.life.kill();
      keeper.disk.fillUp(0); // or it would flush, and the watermark could pass the file
      keeper.exposures.list().stream()
          .filter(name -> name.startsWith(lost.name().toString()))
          .forEach(keeper.exposures::delete);
    }
    site.restartAll();
    rest(20);

    assertThat(holders(lost)).isEqualTo(keepers);
  }

  @Test
  void filesMoveWithTheirShardsWhenAllOfAHomeIsDrained() {
    send(48);
    awaitPublished();
    List<Integer> drained = homed().getLast().keepers(map());
    for (int node : drained) {
      Member old = site.machines.get(node).member;
      Member next = new Member(node, old.host(), old.port(), old.zone(), false);
      site.insist(services -> services.ledger().putMember(next), _ -> {});
    }
    awaitNoShardOn(drained);
  }

  @Test
  void andWhenTwoOfItsNodesAreDestroyed() {
    send(48);
    awaitPublished();
    List<Integer> destroyed = homed().getLast().keepers(map()).subList(0, 2);
    destroyed.forEach(node -> site.machines.get(node).life.kill());
    awaitNoShardOn(destroyed);
  }

  private void awaitNoShardOn(List<Integer> nodes) {
    assertThat(
            site.timeline.runUntil(
                () -> nodes.stream().allMatch(node -> map().shardsOf(node).isEmpty()),
                Duration.ofMinutes(2)))
        .isTrue();
    assertThat(homed())
        .isNotEmpty()
        .allSatisfy(
            file ->
                assertThat(holders(file))
                    .extracting(it -> it.member.id())
                    .containsAll(file.keepers(map())));
  }

  /** One after another, through the leader. It gives the wait of each. */
  private List<Long> send(int count) {
    List<Long> waits = new ArrayList<>();
    for (int left = count; left > 0; left--) {
      long id = ++lastId;
      long startNanos = site.timeline.now();
      List<Object> answers = new ArrayList<>();
      site.ask(
          leader(),
          node -> node.ledger().save(Drill.allSky(id, 20), id - 1, false),
          answers::add,
          answers::add);
      site.timeline.runUntil(() -> !answers.isEmpty(), Duration.ofSeconds(15));
      assertThat(answers).singleElement().isInstanceOf(Admission.Saved.class);
      waits.add(site.timeline.now() - startNanos);
    }
    return waits;
  }

  private void awaitPublished() {
    assertThat(
            site.timeline.runUntil(
                () -> audit.ledger().lastPublished() == lastId, Duration.ofSeconds(20)))
        .isTrue();
    rest(2);
  }

  private List<Payload.InFile> homed() {
    return audit.ledger().custody().files().filter(file -> file.home().isPresent()).toList();
  }

  private List<Machine> holders(Payload.InFile file) {
    return site.machines.stream().filter(it -> FileAudit.holds(it, file.name())).toList();
  }

  private Machine leader() {
    return site.machines.get(site.log.leader().orElseThrow());
  }

  private Machine withoutVote() {
    return site.machines.stream()
        .filter(it -> !map().voters().contains(it.member.id()))
        .findFirst()
        .orElseThrow();
  }

  private ClusterMap map() {
    return audit.ledger().map().orElseThrow();
  }

  private ClusterStatus status() {
    List<ClusterStatus> answers = new ArrayList<>();
    site.insist(node -> node.ledger().status(), answers::add);
    site.timeline.runUntil(() -> !answers.isEmpty(), Duration.ofSeconds(15));
    return answers.getFirst();
  }

  private void rest(int seconds) {
    site.timeline.rest(Duration.ofSeconds(seconds));
  }
}
