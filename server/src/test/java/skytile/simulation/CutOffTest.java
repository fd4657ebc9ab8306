package skytile.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import skytile.simulation.Site.Machine;

/** What nodes tell subscribers who ask, and mirrors, while one of them is cut off. */
class CutOffTest {
  static Stream<Arguments> cases() {
    return Stream.of(3, 4, 5, 6)
        .flatMap(nodes -> Stream.of(Arguments.of(nodes, true), Arguments.of(nodes, false)));
  }

  @ParameterizedTest
  @MethodSource("cases")
  void itSaysSoAfterASecondAndNoOtherEverDoes(int nodes, boolean isLeader) {
    Site site = Site.where(it -> it.machines.size() == nodes && it.first.members().size() == nodes);
    site.timeline.rest(Duration.ofSeconds(20));
    int lost = (site.log.leader().orElseThrow() + (isLeader ? 0 : nodes - 1)) % nodes;
    List<Machine> others = site.machines.stream().filter(it -> it.member.id() != lost).toList();
    for (Machine other : others) {
      site.links.cut(lost, other.member.id());
      site.links.cut(other.member.id(), lost);
    }

    assertThat(anyIsCutOffWithin(site, others, Duration.ofMillis(1010))).isFalse();
    assertThat(site.machines.get(lost).services.ledger().isCutOff()).isTrue();
    assertThat(site.machines.get(lost).services.ledger().lastWord()).isEmpty();
    assertThat(anyIsCutOffWithin(site, others, Duration.ofSeconds(20))).isFalse();
    site.close();
  }

  private static boolean anyIsCutOffWithin(Site site, List<Machine> nodes, Duration time) {
    return site.timeline.runUntil(
        () -> nodes.stream().anyMatch(it -> it.services.ledger().isCutOff()), time);
  }
}
