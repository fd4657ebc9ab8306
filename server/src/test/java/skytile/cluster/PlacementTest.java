package skytile.cluster;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import skytile.owner.StreamPart;
import skytile.sky.Healpix;

class PlacementTest {
  private static final Charter CHARTER = new Charter(10, 2, 256, 3);

  private static List<Member> members(int count, int zones) {
    return IntStream.range(0, count)
        .mapToObj(
            id -> new Member(id, "host" + id, 7400, zones == 0 ? "" : "zone" + id % zones, true))
        .toList();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 7, 12, 100})
  void shardsAreSpreadEvenlyAndEveryTwoVotersShareOne(int nodes) {
    ClusterMap map = Placement.found(CHARTER, members(nodes, 0));

    assertThat(map.voters()).hasSize(nodes >= 5 ? 5 : Math.min(3, nodes));
    assertThat(map.replicas())
        .allSatisfy(
            replicas -> assertThat(replicas).hasSize(Math.min(3, nodes)).doesNotHaveDuplicates());
    IntSummaryStatistics load =
        IntStream.range(0, nodes).map(node -> map.shardsOf(node).size()).summaryStatistics();
    assertThat(load.getMax() - load.getMin()).isLessThanOrEqualTo(1);
    for (int one : map.voters()) {
      for (int other : map.voters()) {
        assertThat(map.shardsOf(one)).containsAnyElementsOf(map.shardsOf(other));
      }
    }
  }

  @Test
  void justThoseLayoutsOfThreeZonesAreRefusedInWhichOneHasMostVotes() {
    Random random = new Random(1);
    int refused = 0;
    for (int layout = 0; layout < 500; layout++) {
      List<Member> members =
          IntStream.range(0, random.nextInt(1, 10))
              .mapToObj(
                  id ->
                      new Member(
                          id,
                          "host" + id,
                          7400,
                          List.of("", "a", "b", "c", "c", "c").get(random.nextInt(6)),
                          id == 0 || random.nextInt(8) > 0))
              .toList();
      List<String> places = members.stream().filter(Member::holdsTiles).map(Member::place).toList();
      Charter charter = new Charter(10, 2, 16, Math.min(3, places.size()));
      List<String> votes =
          Placement.found(charter, members).voters().stream()
              .map(id -> members.get(id).place())
              .toList();
      boolean oneHasMost =
          votes.stream().anyMatch(it -> 2 * Collections.frequency(votes, it) > votes.size());
      boolean isRefused = Placement.objection(members, charter).isPresent();

      assertThat(isRefused)
          .as("%s", places)
          .isEqualTo(oneHasMost && Set.copyOf(places).size() >= 3);
      refused += isRefused ? 1 : 0;
    }
    assertThat(refused).isBetween(20, 200);
  }

  private static List<Member> inZones(String zones) {
    return IntStream.range(0, zones.length())
        .mapToObj(id -> new Member(id, "host" + id, 7400, zones.substring(id, id + 1), true))
        .toList();
  }

  /** Four and not three, with which two lost disks could lose an exposure. */
  @ParameterizedTest
  @CsvSource({
    "abccc,3,abcc",
    "abbcccc,7,abbcc",
    "abccccc,7,abcc",
    "aabbccc,7,aabbccc",
    "abbbb,3,abbbb"
  })
  void votesThatCannotBeSpreadOverThreeZonesAreFewer(String zones, int replicas, String votes) {
    List<Member> members = inZones(zones);
    List<Integer> all = members.stream().map(Member::id).toList();

    List<Integer> voters = new Placement(members).voters(all, replicas, _ -> true);

    assertThat(voters).map(id -> members.get(id).zone()).containsExactly(votes.split(""));
  }

  @Test
  void unevenVotesAreMendedWithoutANewcomerThatIsDown() {
    assertThat(new Placement(inZones("abcccb")).voters(List.of(0, 1, 2, 3, 4), 3, it -> it != 5))
        .containsExactly(0, 1, 2, 3);
  }

  @Test
  void everyReleaseFoundsAnUnevenPlanWithTheSameVoters() {
    assertThat(Placement.found(CHARTER, inZones("abccc")).voters()).containsExactly(0, 1, 2, 3, 4);
  }

  @Test
  void noDeathAdditionRemovalOrRaiseGivesOneOfThreeZonesMostVotes() {
    int keptByTheDead = 0;
    for (int seed = 0; seed < 500; seed++) {
      Random random = new Random(seed);
      List<Member> all = new ArrayList<>();
      Set<Member> dead = new HashSet<>();
      List<Integer> voters = List.of();
      int replicas = random.nextInt(1, 4);
      for (int step = 0, founders = random.nextInt(1, 9); step < 40; step++) {
        switch (step < founders || all.size() == 1 ? 0 : random.nextInt(6)) {
          case 0 -> {
            String zone =
                List.of("", "a", "a", "b", "b", "c", "c", "c", "c").get(random.nextInt(9));
            all.add(new Member(step, "host" + step, 7400, zone, true));
          }
          case 1 -> all.remove(random.nextInt(all.size()));
          case 2 -> dead.remove(all.get(random.nextInt(all.size())));
          case 3 -> replicas = Math.max(replicas, Math.min(all.size(), random.nextInt(8)));
          default -> dead.add(all.get(random.nextInt(all.size())));
        }
        List<Member> living = all.stream().filter(it -> !dead.contains(it)).toList();
        List<Member> holders = living.size() >= Math.max(3, replicas) ? living : all;
        List<Integer> holderIds = holders.stream().map(Member::id).toList();
        Placement placement = new Placement(holders, all);
        IntPredicate isUp = node -> living.stream().anyMatch(it -> it.id() == node);

        List<Integer> next = placement.voters(voters, replicas, isUp);

        String what = "seed %s, step %s".formatted(seed, step);
        List<String> votes =
            all.stream().filter(it -> next.contains(it.id())).map(Member::place).toList();
        assertThat(votes).as(what).hasSameSizeAs(next);
        assertThat(next).as(what).hasSizeGreaterThanOrEqualTo(Math.min(3, all.size()));
        IntPredicate isAtHand = isUp.or(voters::contains);
        if (!new Zones(
                all.stream().filter(it -> holders.contains(it) || isAtHand.test(it.id())).toList())
            .areThreeOrMore()) {
          assertThat(next)
              .as(what + ": an absent zone changes nothing")
              .isEqualTo(new Placement(holders).voters(voters, replicas, isUp));
        } else {
          // So no death alone can end the spread.
          assertThat(Set.copyOf(votes)).as(what).hasSizeGreaterThanOrEqualTo(3);
          assertThat(new Zones(all).spread(next)).as(what).isTrue();
        }
        if (new Zones(all.stream().filter(it -> isAtHand.test(it.id())).toList())
            .areThreeOrMore()) {
          assertThat(votes)
              .as(what)
              .allMatch(it -> 2 * Collections.frequency(votes, it) <= votes.size());
          if (!new Zones(all).spread(voters)) {
            assertThat(next).as(what + ": it waits for no newcomer").allMatch(isAtHand::test);
          }
        }
        if (holders.stream().map(Member::place).distinct().count() >= 2) {
          assertThat(2 * next.stream().filter(holderIds::contains).count())
              .as(what)
              .isGreaterThan(next.size());
        }
        List<Integer> settled = placement.voters(next, replicas, isUp);
        assertThat(placement.voters(settled, replicas, isUp)).as(what).isEqualTo(settled);
        if (!settled.equals(next)) {
          // A second step is only for the newcomers that the first did not wait for.
          assertThat(new Zones(all).spread(voters)).as(what).isFalse();
          assertThat(new Zones(all).spread(settled)).as(what).isTrue();
          assertThat(settled).as(what).anyMatch(node -> !isAtHand.test(node));
        }
        assertThat(
                placement.replicas(
                    new Charter(10, 2, 10, replicas), next, Collections.nCopies(10, List.of())))
            .as(what)
            .allMatch(holderIds::containsAll);
        keptByTheDead += holderIds.containsAll(next) ? 0 : 1;
        voters = next;
      }
    }
    assertThat(keptByTheDead).isGreaterThan(100);
  }

  @Test
  void losingAZoneLeavesEveryShardAReplicaAndTheLogItsMajority() {
    ClusterMap map = Placement.found(CHARTER, members(12, 3));

    List<Long> zonesOfShards =
        map.replicas().stream()
            .map(nodes -> nodes.stream().map(node -> node % 3).distinct().count())
            .toList();
    assertThat(zonesOfShards).containsOnly(3L);
    for (int zone : List.of(0, 1, 2)) {
      assertThat(map.voters()).filteredOn(node -> node % 3 != zone).hasSizeGreaterThanOrEqualTo(3);
    }
  }

  /** The map that a cluster settles on. */
  private static ClusterMap settled(ClusterMap map, List<Member> members) {
    Placement placement = new Placement(members);
    List<Integer> voters = placement.voters(map.voters(), map.charter().replicas(), _ -> true);
    return map.withMembers(members)
        .withPlacement(voters, placement.replicas(map.charter(), voters, map.replicas()));
  }

  private static List<ClusterMap> smallClusters(int zones) {
    List<ClusterMap> maps = new ArrayList<>();
    for (int nodes = 1; nodes <= 9; nodes++) {
      for (int replicas = 1; replicas <= Math.min(7, nodes); replicas++) {
        for (int shards : List.of(1, 2, 3, 5, 9, 10, 20)) {
          List<Member> members = members(nodes, zones);
          maps.add(
              settled(Placement.found(new Charter(10, 2, shards, replicas), members), members));
        }
      }
    }
    return maps;
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3, 4, 5})
  void everyShardIsInAsManyZonesAsItCanBe(int zones) {
    for (ClusterMap map : smallClusters(zones)) {
      for (List<Integer> nodes : map.replicas()) {
        assertThat(nodes.stream().map(node -> node % zones).distinct())
            .as("%s", map)
            .hasSize(Math.min(zones, map.charter().replicas()));
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3, 4})
  void whileEveryShardHasItsMajoritySoHasTheLog(int zones) {
    for (ClusterMap map : smallClusters(zones)) {
      if (map.charter().shards() * map.charter().replicas() < map.voters().size()) {
        continue; // some voter can have no replica at all
      }
      for (int up = 0; up < 1 << map.members().size(); up++) {
        int mask = up;
        Predicate<List<Integer>> hasMajority =
            nodes ->
                2 * nodes.stream().filter(node -> (mask >> node & 1) == 1).count() > nodes.size();
        if (map.replicas().stream().allMatch(hasMajority)) {
          assertThat(map.voters())
              .as("nodes %s of %s", Integer.toBinaryString(up), map)
              .matches(voters -> hasMajority.test(List.copyOf(voters)));
        }
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 9})
  void aZoneThatReturnsGetsItsVotesAndReplicasBack(int nodes) {
    List<Member> all = members(nodes, 3);
    ClusterMap without =
        settled(
            Placement.found(CHARTER, all), all.stream().filter(it -> it.id() % 3 != 1).toList());

    ClusterMap map = settled(without, all);

    for (int zone : List.of(0, 1, 2)) {
      assertThat(2 * map.voters().stream().filter(node -> node % 3 == zone).count())
          .isLessThan(map.voters().size());
      assertThat(map.replicas())
          .allMatch(holders -> holders.stream().anyMatch(node -> node % 3 == zone));
    }
    assertThat(settled(map, all).voters()).isEqualTo(map.voters());
  }

  @ParameterizedTest
  @CsvSource({"3,3,0", "6,6,0", "12,12,0", "12,12,3", "3,12,0", "3,12,3", "11,12,0", "12,7,0"})
  void aPartLiesOnOneNodeAndEachNodeIsPreferredAsOften(int founders, int nodes, int zones) {
    ClusterMap map =
        settled(Placement.found(CHARTER, members(founders, zones)), members(nodes, zones));

    int together = 0;
    for (long tile = 0; tile < 10_000; tile++) {
      long id = Healpix.firstId(10, tile);
      int part = new StreamPart(0, nodes, true).partOf(id);
      together += map.firstReplica(CHARTER.shardOf(id)) == part ? 1 : 0;
    }
    // One more node moves only its own share, which leaves some shards with other nodes.
    assertThat(together).isGreaterThan(founders == 11 || founders > nodes ? 5000 : 9000);
    assertThat(map.allShards().stream().collect(groupingBy(map::firstReplica, counting())).values())
        .hasSize(nodes)
        .allMatch(count -> Math.abs(count * nodes - 256) <= 256 / 6);
    assertThat(settled(map, members(nodes, zones)).replicas()).isEqualTo(map.replicas());
  }

  @Test
  void aNewNodeTakesItsShareAndNothingElseMoves() {
    ClusterMap map = Placement.found(CHARTER, members(11, 0));
    Placement placement = new Placement(members(12, 0));

    List<List<Integer>> next =
        placement.replicas(CHARTER, placement.voters(map.voters()), map.replicas());

    assertThat(placement.voters(map.voters())).isEqualTo(map.voters());
    assertThat(
            map.allShards().stream()
                .flatMap(
                    shard ->
                        next.get(shard).stream()
                            .filter(node -> !map.replicas().get(shard).contains(node))))
        .containsOnly(11)
        .hasSize(256 * 3 / 12);
    assertThat(placement.replicas(CHARTER, map.voters(), next)).isEqualTo(next);
  }
}
