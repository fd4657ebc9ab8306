package skytile.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.commons.lang3.reflect.FieldUtils;
import org.junit.jupiter.api.Test;
import skytile.cluster.Member;
import skytile.cluster.Replication;
import skytile.save.ledger.Admission;
import skytile.save.ledger.Command;
import skytile.save.ledger.LedgerStateMachine;

/** Of three zones, none acknowledges an upload by itself. */
class ZoneVotesTest {
  @Test
  void aDeadNodeLosesItsShardsAndKeepsItsVoteUntilItIsReplaced() throws Exception {
    try (Drill drill = inZones("abcbcc", true)) {
      drill.site.machines.get(3).life.kill();
      drill.rest(60);
      assertThat(drill.map().shardsOf(3)).isEmpty();
      assertThat(votes(drill)).isEqualTo("abbcc");
      drill.save(1);
      assertThat(drill.publishesWithin(1, 10)).isTrue();

      put(drill, member(6, 'b', true));
      put(drill, member(3, 'b', false));
      drill.rest(60);
      assertThat(drill.ask(node -> node.ledger().dropMember(3))).isEqualTo(true);
      assertThatZoneCAloneSavesNothing(drill, 2);
    }
  }

  @Test
  void aNodeIsRemovedWhileOneOfAnotherSmallZoneIsDown() throws Exception {
    try (Drill drill = inZones("abcabcc", false)) {
      drill.site.machines.get(3).life.kill();
      drill.rest(40);
      put(drill, member(4, 'b', false));
      drill.rest(60);

      assertThat(drill.ask(node -> node.ledger().dropMember(4))).isEqualTo(true);
      assertThat(votes(drill)).isEqualTo("aabcc");
      drill.save(1);
      assertThatZoneCAloneSavesNothing(drill, 2);
    }
  }

  @Test
  void sevenReplicasKeepFiveVoters() throws Exception {
    try (Drill drill = inZones("abcbccc", false)) {
      drill.site.replication = Replication.of(7);
      drill.site.restartAll();
      drill.rest(60);

      assertThat(drill.map().replicas()).allMatch(nodes -> nodes.size() == 7);
      assertThat(votes(drill)).isEqualTo("abbcc");
      assertThat(drill.status().problems()).isEmpty();
      drill.save(1);
      assertThatZoneCAloneSavesNothing(drill, 2);
    }
  }

  @Test
  void theTwoZonesThatOutliveAThirdStillNeedEachOther() throws Exception {
    try (Drill drill = inZones("cbcaba", true)) {
      List.of(3, 5).forEach(id -> drill.site.machines.get(id).life.kill());
      drill.rest(60);

      assertThat(votes(drill)).isEqualTo("abbcc");
      drill.save(1);
      assertThatZoneCAloneSavesNothing(drill, 2);
    }
  }

  /** The log goes on in all zones here, so only the file holds the upload back. */
  @Test
  void anUploadsFileIsInTwoZonesBeforeItIsAcknowledged() throws Exception {
    try (Drill drill = inZones("abcccc", false)) {
      assertThat(votes(drill)).isEqualTo("abcc");
      drill.site.machines.subList(0, 2).forEach(it -> it.exposures.fillUp(0));
      assertThat(drill.send(1)).isNotInstanceOf(Admission.Saved.class);

      drill.site.machines.getFirst().exposures.heal();
      drill.rest(20);
      drill.save(1);
    }
  }

  /** Laid out past the refusal, as release 4.0 would have let an operator do. Node 2 is asked. */
  private static Drill inZones(String zones, boolean givesUpSoon) throws IllegalAccessException {
    Drill drill = new Drill(6, 7, 10, it -> (it.deadAfter.toMinutes() < 1) == givesUpSoon);
    List<Member> members =
        IntStream.range(0, zones.length())
            .mapToObj(id -> member(id, zones.charAt(id), true))
            .toList();
    var log =
        (LedgerStateMachine) FieldUtils.readField(drill.leader.services, "stateMachine", true);
    var _ = log.record(new Command.Remap(drill.map().withMembers(members)));
    drill.client = drill.site.machines.get(2);
    drill.rest(40);
    return drill;
  }

  private static Member member(int id, char zone, boolean holdsTiles) {
    return new Member(id, String.valueOf(id), 7400, String.valueOf(zone), holdsTiles);
  }

  private static void put(Drill drill, Member member) {
    drill.rest(5);
    assertThat(drill.ask(node -> node.ledger().putMember(member))).isEqualTo(true);
  }

  private static String votes(Drill drill) {
    var map = drill.map();
    return map.voters().stream()
        .map(id -> map.member(id).orElseThrow().zone())
        .sorted()
        .collect(Collectors.joining());
  }

  private static void assertThatZoneCAloneSavesNothing(Drill drill, long id) {
    drill.map().members().stream()
        .filter(it -> !it.zone().equals("c"))
        .forEach(it -> drill.site.machines.get(it.id()).life.kill());
    drill.rest(60);
    assertThat(drill.send(id)).isNotInstanceOf(Admission.Saved.class);
  }
}
