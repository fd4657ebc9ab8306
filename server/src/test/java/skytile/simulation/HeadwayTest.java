package skytile.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static skytile.simulation.Timeline.MILLI;
import static skytile.simulation.Timeline.SECOND;

import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skytile.save.ledger.Admission;

/** A leader under whom nothing is published gives way, and a slow cluster keeps its leader. */
class HeadwayTest {
  private static final long NEVER = 3600 * SECOND;

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aLeaderWhoseCallsForMatchingAreLostHandsOver(boolean isShared) {
    try (Drill drill = sixNodes(isShared)) {
      long terms = drill.site.log.terms();
      drill.site.links.heldNanos =
          (from, _, request) -> from == drill.leader.member.id() && matches(request) ? NEVER : 0;

      save(drill, 1);

      assertThat(drill.publishesWithin(1, 15)).isTrue();
      drill.rest(100);
      assertThat(drill.site.log.terms()).isEqualTo(terms + 1);
    }
  }

  @Test
  void aLeaderThatAShardsReplicasCannotCallHandsOver() {
    try (Drill drill = sixNodes(true)) {
      int leader = drill.leader.member.id();
      List<Integer> walled = drill.replicasWithFewestVotes(Set.of(leader));
      drill.client = drill.leader;
      drill.site.links.dropsCalls = (from, to) -> to == leader && walled.contains(from);

      save(drill, 1);

      assertThat(drill.publishesWithin(1, 15)).isTrue();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {8, 14, 28})
  void theLeadSettlesWhereMatchingIsSlowForEverybody(int seconds) {
    try (Drill drill = sixNodes(false)) {
      long terms = drill.site.log.terms();
      drill.site.links.heldNanos = (_, _, request) -> matches(request) ? seconds * SECOND : 0;

      for (long id = 1; id <= 10; id++) {
        save(drill, id);
        assertThat(drill.publishesWithin(id, seconds + (id == 1 ? 15 : 2))).as("%s", id).isTrue();
        drill.rest(30);
      }

      assertThat(drill.site.log.terms()).isEqualTo(terms + (seconds < 10 ? 0 : 1));
    }
  }

  /** Exposures wait over 10 s for a slow link, though publishing never stands still for 12. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aLeaderWhoseLinkHoldsUpABacklogHandsOverIfOthersAreQuicker(boolean isAlone) {
    try (Drill drill = sixNodes(false)) {
      long terms = drill.site.log.terms();
      drill.site.links.heldNanos =
          (from, _, request) -> {
            boolean isBulk = matches(request) || Links.isNamed(request, "TrialBytes");
            return isBulk && (!isAlone || from == drill.leader.member.id()) ? 7 * SECOND : 0;
          };

      for (long id = 1; id <= 60; id++) {
        drill.rest(1);
        save(drill, id);
      }

      assertThat(drill.publishesWithin(60, 2)).isEqualTo(isAlone);
      assertThat(drill.publishesWithin(60, 15)).isTrue();
      assertThat(drill.site.log.terms()).isEqualTo(terms + (isAlone ? 1 : 0));
    }
  }

  @Test
  void aFaultyLeaderThatFollowsALongOutageHandsOverWithinTheMinute() {
    try (Drill drill = sixNodes(false)) {
      drill.site.links.heldNanos = (_, _, request) -> matches(request) ? NEVER : 0;
      save(drill, 1);
      for (int link = 0; link < 6 * 6; link++) {
        drill.site.links.cut(link / 6, link % 6);
      }
      drill.rest(3 * 60);
      long terms = drill.site.log.terms();
      drill.site.links.heal();
      drill.site.timeline.runUntil(() -> drill.site.log.terms() > terms, Duration.ofMinutes(1));
      int faulty = drill.site.log.leader().orElseThrow();
      drill.site.links.heldNanos =
          (from, _, request) -> from == faulty && matches(request) ? NEVER : 0;

      assertThat(drill.publishesWithin(1, 50)).isTrue();
    }
  }

  @Test
  void aStepThatTakesMinutesAnywhereStillEnds() {
    try (Drill drill = sixNodes(false)) {
      long[] termAndStart = {-1, 0};
      drill.site.links.heldNanos =
          (_, _, request) -> {
            long now = drill.site.timeline.now();
            if (termAndStart[0] != drill.site.log.terms()) {
              termAndStart[0] = drill.site.log.terms();
              termAndStart[1] = now;
            }
            return matches(request) ? Math.max(0, termAndStart[1] + 120 * SECOND - now) : 0;
          };
      save(drill, 1);

      assertThat(drill.publishesWithin(1, 360)).isTrue();
    }
  }

  /** Under steady uploads, any voter may lack the newest file for a moment. */
  @Test
  void theLeadStaysInABacklogThoughItsNewestRowsAreStillOnTheirWay() {
    try (Drill drill = sixNodes(false)) {
      long terms = drill.site.log.terms();
      drill.site.links.heldNanos =
          (_, to, request) -> {
            if (Links.isNamed(request, "PutFile") && to == drill.site.log.leader().orElse(-1)) {
              return 150 * MILLI;
            }
            return matches(request) ? 7 * SECOND : 0;
          };

      for (long id = 1; id <= 60; id++) {
        save(drill, id);
        drill.site.timeline.rest(Duration.ofMillis(250));
      }

      assertThat(drill.publishesWithin(60, 15)).isTrue();
      assertThat(drill.site.log.terms()).isEqualTo(terms);
    }
  }

  @Test
  void theLeadStaysWhileAnExposureWaitsForADeadShard() {
    try (Drill drill = sixNodes(true)) {
      long terms = drill.site.log.terms();
      drill.client = drill.leader;
      drill
          .replicasWithFewestVotes(Set.of(drill.leader.member.id()))
          .forEach(node -> drill.site.machines.get(node).life.kill());

      save(drill, 1);

      assertThat(drill.publishesWithin(1, 100)).isFalse();
      assertThat(drill.site.log.terms()).isEqualTo(terms);
    }
  }

  private static Drill sixNodes(boolean isShared) {
    int fromRows = isShared ? 0 : Integer.MAX_VALUE;
    return new Drill(
        6,
        0,
        24,
        it ->
            it.deadAfter.toMinutes() > 1
                && it.matching.sharedFromRows() == fromRows
                && it.first.members().getFirst().zone().isEmpty());
  }

  private static boolean matches(byte[] request) {
    return Links.isNamed(request, "Propose");
  }

  private static void save(Drill drill, long id) {
    assertThat(drill.ask(node -> node.ledger().save(Drill.allSky(id, 200), id - 1, false)))
        .isInstanceOf(Admission.Saved.class);
  }
}
