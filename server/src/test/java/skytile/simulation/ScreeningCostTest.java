package skytile.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skytile.catalog.CatalogShelf;
import skytile.cluster.ByShard;
import skytile.cluster.Peers;
import skytile.exposure.Band;
import skytile.exposure.Exposure;
import skytile.exposure.Ids;
import skytile.filter.Where;
import skytile.node.Services;
import skytile.owner.AlertKeys;
import skytile.owner.LongCurves;
import skytile.owner.PageSource;
import skytile.owner.Screener;
import skytile.owner.StreamPart;
import skytile.publish.range.Selection;
import skytile.world.Futures;

/** What a screened replay has listed and built. Every exposure sees the same stars. */
class ScreeningCostTest {
  private static final int EXPOSURES = 100;
  private static final int STARS = 20;

  private final Site site =
      Site.where(each -> each.machines.size() == 1 && each.first.charter().shards() > 8);
  private final Site.Machine machine = site.machines.getFirst();

  /** How many alerts each screening listed, of those that were not given up. */
  private final List<Integer> listed = new ArrayList<>();

  private int givenUp;
  private int built;

  @BeforeEach
  void observe() {
    for (int id = 1; id <= EXPOSURES; id++) {
      Exposure exposure = Exposure.blank(id, 61_000.0 + id, Band.R, STARS);
      Arrays.setAll(exposure.keys(), row -> row);
      Arrays.setAll(exposure.ra(), row -> 10 + row);
      Arrays.fill(exposure.flux(), (float) id);
      site.insist(node -> node.ledger().save(exposure, exposure.id() - 1, false), _ -> {});
      site.timeline.rest(Duration.ofSeconds(id == 1 || id == EXPOSURES ? 30 : 1));
    }
    Peers peers = machine.services.peers();
    Peers owner = new Peers(peers.self(), List.of(), machine.life, new Unplugged());
    Services node = machine.services;
    new Screener(
        machine.life.world(),
        owner,
        node.ledger(),
        node.shards(),
        node.heads(),
        new LongCurves(),
        CatalogShelf.EMPTY);
    peers.handle(
        Screener.ScreenAlerts.class,
        request -> owner.call(owner.self(), request).thenApply(this::note));
    peers.handleWhileWanted(
        PageSource.ReadHeadPages.class,
        (request, asker) ->
            node.pages()
                .read(request, asker)
                .thenApply(
                    reply -> {
                      reply.answers().forEach(page -> built += page.rows());
                      return reply;
                    }));
  }

  @AfterEach
  void close() {
    site.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"flux = 70", "nHistory = 69", "nNights = 70"})
  void onlyWhatPassesIsListedAndBuiltAndInFewCalls(String condition) {
    assertThat(replay(condition + " AND ra = 15")).containsExactly(Ids.alertId(70, 5));
    assertThat(listed).hasSizeBetween(2, 4).containsOnly(0, 1);
    assertThat(built).isOne();
  }

  @Test
  void exposuresOfOtherBandsAndTimesAreNotRead() {
    assertThat(replay("(band = 'g' AND flux > 0) OR NOT mjd > 61000")).isEmpty();
    assertThat(listed).isEmpty();
    assertThat(built).isZero();
  }

  /** Each draw that is skipped gives the calls another timing. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5})
  void aLongSpanIsGivenUpWhenEverythingBeginsToPass(int skippedDraws) {
    site.timeline.random.longs(skippedDraws).forEach(_ -> {});

    assertThat(replay("flux > 50")).hasSize(50 * STARS).doesNotHaveDuplicates();
    assertThat(givenUp).isBetween(1, 4);
    assertThat(listed).allMatch(alerts -> alerts <= 5 * STARS);
  }

  private ByShard<Screener.Screened> note(ByShard<Screener.Screened> reply) {
    List<AlertKeys> lists = reply.answers().stream().flatMap(it -> it.alerts().stream()).toList();
    if (lists.size() < reply.answers().size()) {
      givenUp++;
    } else {
      listed.add(lists.stream().mapToInt(AlertKeys::size).sum());
    }
    return reply;
  }

  private List<Long> replay(String condition) {
    var selection =
        new Selection(
            Selection.Bounds.between(1, EXPOSURES),
            StreamPart.WHOLE,
            Optional.of(Where.parse(condition)),
            false);
    Taker taker = new Taker(new ArrayList<>());
    CompletableFuture<Object> ended = new CompletableFuture<>();
    site.insist(
        node -> node.streams().open(selection),
        stream -> {
          stream.deliverTo(taker, machine.life);
          Futures.whenDone(stream.closed(), () -> ended.complete(true));
        });
    assertThat(site.timeline.runUntil(ended::isDone, Duration.ofMinutes(5))).isTrue();
    return taker.alertIds();
  }
}
