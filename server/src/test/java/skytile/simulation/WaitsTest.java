package skytile.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalDouble;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import skytile.exposure.Band;
import skytile.exposure.Exposure;
import skytile.exposure.ExposureRecord;
import skytile.node.Services;

/** The recorded wait is the true one, whoever publishes the exposure and whatever follows. */
class WaitsTest {
  private static final Duration HELD = Duration.ofSeconds(97);
  private static final Duration HOUR = Duration.ofHours(1);

  /** Runs one story on a site, from an exposure that has waited {@link #HELD} so far. */
  private static final class Story {
    final Site site;
    final long acknowledgedNanos;

    Story(Site site) {
      this(site, HELD);
    }

    Story(Site site, Duration held) {
      this.site = site;
      site.timeline.rest(Duration.ofSeconds(20));
      site.machines.forEach(machine -> machine.life.hangReads());
      save(1);
      acknowledgedNanos = site.timeline.now();
      site.timeline.rest(held);
      assertThat(ask(node -> node.ledger().status()).watermarks().backlog()).isEqualTo(1);
    }

    void save(long id) {
      ask(node -> node.ledger().save(Exposure.blank(id, 61_000, Band.R, 1), id - 1, false));
    }

    void restart(List<Site.Machine> machines) {
      machines.forEach(machine -> machine.life.kill());
      machines.forEach(site::start);
    }

    /** Gives the true wait, to within the time that a poll takes. */
    double awaitPublished() {
      while (ask(node -> node.ledger().status()).watermarks().backlog() > 0) {
        site.timeline.rest(Duration.ofMillis(100));
      }
      return (site.timeline.now() - acknowledgedNanos) / 1e9;
    }

    OptionalDouble recorded() {
      ExposureRecord first = ask(node -> node.ledger().exposures(1, 0, 1)).getFirst();
      return first.waitSeconds();
    }

    <T> T ask(Function<Services, CompletableFuture<T>> request) {
      List<T> answer = new ArrayList<>();
      site.insist(request, answer::add);
      assertThat(site.timeline.runUntil(() -> !answer.isEmpty(), HOUR)).isTrue();
      return answer.getFirst();
    }
  }

  @Test
  void aNewLeaderRecordsTheWholeWaitThoughItsClockIsAnHourOut() {
    stories()
        .forEach(
            story -> {
              Site site = story.site;
              Site.Machine leader = site.machines.get(site.log.leader().orElseThrow());
              site.machines.forEach(machine -> machine.life.stepWallClock(HOUR));
              story.restart(List.of(leader));

              double truth = story.awaitPublished();

              assertThat(story.recorded().orElseThrow()).isBetween(97.0, truth + 1);
              site.close();
            });
  }

  @Test
  void aWaitSpansARestartOfEveryNodeAndOutlivesTrimmingAndReplay() {
    stories()
        .forEach(
            story -> {
              Site site = story.site;
              story.restart(site.machines);
              double truth = story.awaitPublished();
              OptionalDouble recorded = story.recorded();
              assertThat(recorded.orElseThrow()).isBetween(97.0, truth + 1);

              story.restart(site.machines);
              assertThat(story.recorded()).isEqualTo(recorded);

              int trims = site.log.trims();
              for (long id = 2; site.log.trims() < trims + 2 * site.machines.size(); id++) {
                story.save(id);
                story.awaitPublished();
              }
              story.restart(site.machines);
              assertThat(story.recorded()).isEqualTo(recorded);
              site.close();
            });
  }

  @Test
  void aWaitThatOnlyAWrongTimeOfDayCouldGiveIsNotKnown() {
    Story story = stories().findFirst().orElseThrow();
    story.restart(story.site.machines);
    story.site.machines.forEach(machine -> machine.life.stepWallClock(HOUR.negated()));

    story.awaitPublished();

    assertThat(story.recorded()).isEmpty();
    story.site.close();
  }

  /** It may have been acknowledged just before the outage, or not at all. */
  @Test
  void anOutageBeforeTheCommitIsNeverCountedAsAWait() {
    assertThat(waitOfAnUploadThatAnOutageCaught(ModelLog::commit)).isEmpty();
  }

  @Test
  void anOutageJustAfterTheAcknowledgmentIsCountedInFull() {
    sites()
        .limit(5)
        .forEach(
            site -> {
              Story story = new Story(site, Duration.ofMillis(500));
              site.machines.forEach(machine -> machine.life.kill());
              site.timeline.rest(HELD);
              site.machines.forEach(site::start);
              double truth = story.awaitPublished();
              assertThat(story.recorded().orElseThrow()).isBetween(97.0, truth + 1);
              site.close();
            });
  }

  @Test
  void aLaterLeaderCountsFromALateCommitAndNotFromTheAppend() {
    Site site = sites().findFirst().orElseThrow();
    site.timeline.rest(Duration.ofSeconds(20));
    site.machines.forEach(machine -> machine.life.hangReads());
    site.log.stallsEntries = true;
    var _ = site.any().services.ledger().save(Exposure.blank(1, 61_000, Band.R, 1), 0, false);
    site.timeline.rest(Duration.ofSeconds(8));
    site.log.stallsEntries = false;
    long committedNanos = site.timeline.now();
    site.timeline.rest(Duration.ofSeconds(10));
    site.restartAll();

    List<ExposureRecord> published = new ArrayList<>();
    while (published.isEmpty()) {
      site.insist(node -> node.ledger().latestPublished(1), published::addAll);
      site.timeline.rest(Duration.ofMillis(100));
    }
    assertThat(published.getFirst().waitSeconds().orElseThrow())
        .isBetween(9.0, (site.timeline.now() - committedNanos) / 1e9);
    site.close();
  }

  @Test
  void aRestartedLeaderThatKnowsThatItAcknowledgedNothingCountsNoOutage() {
    assertThat(waitOfAnUploadThatAnOutageCaught(ModelLog::commitAsOwn).orElseThrow())
        .isLessThan(30);
  }

  private static OptionalDouble waitOfAnUploadThatAnOutageCaught(
      BiConsumer<ModelLog, byte[]> commit) {
    Site site = sites().findFirst().orElseThrow();
    site.timeline.rest(Duration.ofSeconds(20));
    site.log.stallsEntries = true;
    var _ = site.any().services.ledger().save(Exposure.blank(1, 61_000, Band.R, 1), 0, false);
    site.timeline.rest(Duration.ofSeconds(2));
    List<byte[]> left = site.log.uncommitted();
    site.machines.forEach(machine -> machine.life.kill());
    site.timeline.rest(HELD);
    site.log.stallsEntries = false;
    site.machines.forEach(site::start);
    site.timeline.runUntil(() -> site.log.leader().isPresent(), HOUR);
    left.forEach(entry -> commit.accept(site.log, entry));
    site.timeline.rest(Duration.ofSeconds(30));

    List<ExposureRecord> register = new ArrayList<>();
    site.insist(node -> node.ledger().exposures(1, 0, 1), register::addAll);
    site.timeline.rest(Duration.ofSeconds(5));
    site.close();
    return register.getFirst().waitSeconds();
  }

  private static Stream<Story> stories() {
    return sites().limit(5).map(Story::new);
  }

  private static Stream<Site> sites() {
    return Site.allWhere(site -> site.machines.size() == 3 && site.first.voters().size() == 3);
  }
}
