package skytile.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import skytile.cluster.Peers;
import skytile.exposure.Band;
import skytile.exposure.Exposure;
import skytile.exposure.Ids;
import skytile.filter.Filter;
import skytile.filter.Where;
import skytile.owner.AlertSource;
import skytile.owner.AlertSource.BuildAlerts;
import skytile.owner.StreamPart;
import skytile.publish.stream.Selection;

/** What node 0, which lacks some tiles, has built for its filters. A row's flux is its number. */
class PushdownTest {
  private static final int ROWS = 100;

  private final Site site =
      Site.where(
          it ->
              it.first.members().size() == 6
                  && it.first.charter().replicas() == 3
                  && it.first.charter().shards() > 2
                  && it.first.shardsOf(0).size() < it.first.charter().shards());
  private final List<Long> built = new ArrayList<>();

  @BeforeEach
  void observe() {
    site.timeline.rest(Duration.ofSeconds(30));
    for (Site.Machine machine : site.machines) {
      Peers peers = machine.services.peers();
      Peers owner = new Peers(peers.self(), List.of(), machine.life, new Unplugged());
      new AlertSource(machine.life.world(), owner, machine.services.shards());
      peers.handle(
          BuildAlerts.class,
          request -> {
            request.orders().forEach(it -> LongStream.of(it.rows().alertIds()).forEach(built::add));
            return owner.call(owner.self(), request);
          });
    }
  }

  @AfterEach
  void close() {
    site.close();
  }

  @Test
  void onlyWhatSomeFilterPassesComesToTheNode() {
    List<Long> low = subscribe("flux < 10");
    List<Long> overlapping = subscribe("flux BETWEEN 5 AND 19");
    List<Long> none = subscribe("flux < 0");
    expose();
    assertThat(low).containsExactlyInAnyOrderElementsOf(ids(0, 10));
    assertThat(overlapping).containsExactlyInAnyOrderElementsOf(ids(5, 20));
    assertThat(none).isEmpty();
    assertThat(built).hasSameElementsAs(ids(0, 20));
  }

  @Test
  void aLatecomerGetsWhatThePushdownLeftOut() {
    subscribe("flux < 10");
    expose();
    assertThat(subscribe("flux >= 5")).containsExactlyInAnyOrderElementsOf(ids(5, ROWS));
  }

  @Test
  void aStreamResumesFromAnAlertThatThePushdownLeftOut() {
    List<Long> all = subscribe(Selection.Bounds.between(1, 1), Optional.empty());
    expose();
    int at = IntStream.range(20, ROWS).filter(i -> all.get(i) >= id(50)).findFirst().orElseThrow();
    built.clear();
    assertThat(
            subscribe(Selection.Bounds.after(all.get(at)), Optional.of(Where.parse("flux < 50"))))
        .isNotEmpty()
        .isEqualTo(all.subList(at, ROWS).stream().filter(id -> id < id(50)).toList());
    assertThat(built).isNotEmpty().isSubsetOf(ids(0, 50));
  }

  @Test
  void anotherReplicaStandsInForAFirstThatIsDead() {
    List<Long> low = subscribe("flux < 50");
    int first =
        site.first.allShards().stream()
            .map(site.first::firstReplica)
            .filter(node -> node != 0)
            .findFirst()
            .orElseThrow();
    site.machines.get(first).life.kill();
    expose();
    assertThat(low).containsExactlyInAnyOrderElementsOf(ids(0, 50));
  }

  private void expose() {
    Exposure exposure = Exposure.blank(1, 61_000, Band.R, ROWS);
    for (int row = 0; row < ROWS; row++) {
      exposure.keys()[row] = row;
      exposure.ra()[row] = row * 37 % ROWS * 3.0;
      exposure.flux()[row] = row;
    }
    site.insist(node -> node.ledger().save(exposure, 0, false), _ -> {});
    site.timeline.rest(Duration.ofSeconds(30));
  }

  private List<Long> subscribe(String condition) {
    return subscribe(Selection.Bounds.between(1, 1), Optional.of(Where.parse(condition)));
  }

  private List<Long> subscribe(Selection.Bounds bounds, Optional<Filter> filter) {
    Taker taker = new Taker(new ArrayList<>());
    Site.Machine machine = site.machines.getFirst();
    site.ask(
        machine,
        node -> node.streams().open(new Selection(bounds, StreamPart.WHOLE, filter, true)),
        it -> it.deliverTo(taker, machine.life),
        taker::failed);
    site.timeline.rest(Duration.ofSeconds(5));
    return taker.alertIds();
  }

  private static long id(int row) {
    return Ids.alertId(1, row);
  }

  private static List<Long> ids(int from, int to) {
    return IntStream.range(from, to).mapToObj(PushdownTest::id).toList();
  }
}
