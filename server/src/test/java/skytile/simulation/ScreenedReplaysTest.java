package skytile.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import skytile.alert.AlertColumns;
import skytile.alert.AlertField;
import skytile.alert.HeadReader;
import skytile.alert.Recipe;
import skytile.catalog.CatalogShelf;
import skytile.cluster.Peers;
import skytile.exposure.Exposure;
import skytile.exposure.ExposureRecord;
import skytile.exposure.HistoryDigest;
import skytile.exposure.Ids;
import skytile.exposure.RandomColumns;
import skytile.exposure.Rider;
import skytile.exposure.UploadReceipt;
import skytile.heads.HeadLog;
import skytile.node.Services;
import skytile.owner.LongCurves;
import skytile.owner.Screener;
import skytile.owner.StreamPart;
import skytile.publish.chunk.ChunkBytes;
import skytile.publish.range.Selection;
import skytile.publish.stream.OpenStream;
import skytile.publish.stream.Subscriber;
import skytile.save.ledger.Admission;
import skytile.save.ledger.Terms;

/**
 * Filtered streams that begin behind, and so are screened by the replicas, must get just what their
 * filter passes of the plain live stream. They pause, resume, are rewound and become live, while
 * columns are declared, exposures are withdrawn, and a node restarts.
 */
class ScreenedReplaysTest {
  private static final int READERS = 12;

  private record Alert(long id, long objectId, int hash) {}

  static LongStream seeds() {
    long from = Long.getLong("simulation.from", 0);
    return LongStream.range(from, from + Integer.getInteger("simulation.screenSeeds", 4));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void eachGetsWhatItsFilterPassesOfTheLiveStream(long seed) {
    Survey survey = new Survey(new Site(new Timeline(seed)), seed % 4 == 0 ? 160 : 50);
    survey.firstRecipe = seed % 3 == 1 ? 2 : Recipe.NEWEST;
    survey.observe(survey.exposures.size() - 8);
    for (int wave = 0; wave < 4; wave++) {
      survey.replay(2);
    }
    assertThat(survey.await(node -> node.ledger().exposures(1, 0, 1)).getFirst().recipe())
        .isEqualTo(survey.firstRecipe);
    assertThat(survey.screened).as("requests to screen").isGreaterThan(READERS);
    survey.site.close();
  }

  private static final class Survey {
    final Site site;
    final SplittableRandom random;
    final List<Exposure> exposures;
    final RandomColumns columns;
    final Reader whole = new Reader();
    final Reader light = new Reader();
    final List<AlertColumns> fields = new ArrayList<>();
    final List<Throwable> failures = new ArrayList<>();

    /** It decides which objects a part has. */
    int firstRecipe;

    int saved;
    int screened;

    Survey(Site site, int count) {
      this.site = site;
      random = site.timeline.random.split();
      exposures = new Telescope(site, count).exposures;
      columns = new RandomColumns(random.nextLong());
      site.machines.forEach(this::countScreenings);
      site.timeline.rest(Duration.ofSeconds(30));
      whole.history = true;
      whole.open();
      light.open();
    }

    private void countScreenings(Site.Machine machine) {
      Peers peers = machine.services.peers();
      Peers inner = new Peers(peers.self(), List.of(), machine.life, new Unplugged());
      Services node = machine.services;
      // A replica that has no heads must list the same from its store.
      HeadLog none =
          new HeadLog(machine.headLog(), _ -> false, () -> 0, 1 << 20, machine.life, machine.life);
      HeadLog log = random.nextBoolean() ? node.heads() : none;
      new Screener(
          machine.life.world(),
          inner,
          node.ledger(),
          node.shards(),
          log,
          new LongCurves(),
          CatalogShelf.EMPTY);
      peers.handle(
          Screener.ScreenAlerts.class,
          request -> {
            screened++;
            return inner.call(inner.self(), request);
          });
    }

    void observe(int count) {
      for (int end = saved + count; saved < end; saved++) {
        Exposure plain = exposures.get(saved);
        Arrays.setAll(plain.flags(), _ -> random.nextInt(4) == 0 ? random.nextInt() : 0);
        boolean isOld = saved == 0 && firstRecipe < Recipe.NEWEST;
        Exposure next = isOld ? plain : withRiders(plain);
        long previous = saved == 0 ? 0 : exposures.get(saved - 1).id();
        Terms terms =
            new Terms(
                columns.declared(),
                Optional.of(next).filter(_ -> isOld).map(this::oldReceipt),
                Optional.empty());
        Admission answer;
        do {
          answer = await(node -> node.ledger().save(next, previous, false, terms));
          site.timeline.rest(Duration.ofMillis(random.nextInt(1500)));
        } while (answer instanceof Admission.Backlogged);
        assertThat(answer).isInstanceOfAny(Admission.Saved.class, Admission.AlreadySaved.class);
      }
    }

    /** A resend gets the recipe that its receipt names. */
    private UploadReceipt oldReceipt(Exposure first) {
      var past = HistoryDigest.origin(site.first.charter().matchRadiusArcsec());
      return UploadReceipt.of(ExposureRecord.of(first, firstRecipe), past);
    }

    private Exposure withRiders(Exposure plain) {
      int known = columns.declared().size();
      Exposure next =
          known < 12
              ? columns.next(plain)
              : plain.with(columns.extras(columns.values(plain.size())));
      columns.declared().stream()
          .skip(known)
          .forEach(column -> await(node -> node.ledger().add(new Rider.NewColumn(column))));
      if (saved > 0 && random.nextInt(12) == 0) {
        for (ExposureRecord bad : await(node -> node.ledger().latestPublished(1))) {
          var rider =
              new Rider.Withdrawal(bad.id(), bad.hash(), bad.footprint(), List.of(), "clouds");
          await(node -> node.ledger().add(rider));
        }
      }
      return next;
    }

    /** Some streams begin behind, and so many more exposures come while they read. */
    void replay(int more) {
      site.timeline.rest(Duration.ofSeconds(25));
      var filters = new RandomFilters(random, fields, columns.declared());
      List<Reader> readers =
          Stream.generate(() -> anyReader(filters.next(), saved + more)).limit(READERS).toList();
      readers.forEach(Reader::open);
      if (random.nextInt(3) == 0) {
        site.timeline.rest(Duration.ofMillis(random.nextInt(500)));
        Site.Machine victim = site.any();
        victim.life.kill();
        site.start(victim);
        countScreenings(victim);
        Stream.concat(readers.stream(), Stream.of(whole, light)).forEach(it -> it.leave(victim));
      }
      observe(more);
      long last = exposures.get(saved - 1).id();
      BooleanSupplier areDone =
          () ->
              readers.stream().allMatch(it -> it.hasEnded)
                  && Math.min(whole.complete, light.complete) == last;
      site.timeline.runUntil(areDone, Duration.ofMinutes(10));
      failures.forEach(Site::expectPassing);
      assertThat(List.of(whole.complete, light.complete))
          .as("after %s", failures)
          .containsOnly(last);
      assertThat(fields).hasSize(exposures.stream().limit(saved).mapToInt(Exposure::size).sum());
      readers.forEach(Reader::check);
    }

    private Reader anyReader(RandomFilters.Described filter, int known) {
      Reader reader = new Reader();
      int first = random.nextBoolean() ? 0 : random.nextInt(saved);
      reader.filter = Optional.of(filter);
      reader.history = random.nextInt(4) == 0;
      reader.from = exposures.get(first).id();
      reader.until =
          exposures.get(random.nextBoolean() ? known - 1 : random.nextInt(first, known)).id();
      reader.part = random.nextInt(4) == 0 ? new StreamPart(random.nextInt(2), 2) : reader.part;
      if (random.nextInt(5) == 0) {
        reader.fromMjd = exposures.get(first).mjd() + random.nextInt(5);
        reader.untilMjd = reader.fromMjd + random.nextInt(40);
      }
      return reader;
    }

    <T> T await(Function<Services, CompletableFuture<T>> request) {
      CompletableFuture<T> answer = new CompletableFuture<>();
      site.insist(request, answer::complete);
      assertThat(site.timeline.runUntil(answer::isDone, Duration.ofMinutes(5))).isTrue();
      return answer.join();
    }

    private final class Reader implements Subscriber {
      final List<Alert> alerts = new ArrayList<>();
      Optional<RandomFilters.Described> filter = Optional.empty();
      StreamPart part = StreamPart.WHOLE;
      boolean history;
      long from = 1;
      long until = Long.MAX_VALUE;
      double fromMjd;
      double untilMjd = Double.POSITIVE_INFINITY;

      Site.Machine server;
      OpenStream stream;
      CompletableFuture<?> room;
      long complete;
      int takenAtOpening;
      int keptByRewind;
      boolean hasEnded;

      void open() {
        var bounds =
            new Selection.Bounds(
                Optional.of(from),
                Optional.of(fromMjd).filter(mjd -> mjd > 0),
                alerts.isEmpty() ? Optional.empty() : Optional.of(alerts.getLast().id),
                Optional.empty(),
                until,
                untilMjd,
                true);
        var selection = new Selection(bounds, part, filter.map(it -> it.filter()), history);
        Site.Machine machine = site.any();
        takenAtOpening = alerts.size();
        server = null;
        room = new CompletableFuture<>();
        site.ask(
            machine,
            node -> node.streams().open(selection),
            opened -> {
              server = machine;
              stream = opened;
              room = CompletableFuture.completedFuture(true);
              opened.deliverTo(this, machine.life);
            },
            this::failed);
      }

      void leave(Site.Machine dead) {
        if (dead.equals(server) && !hasEnded) {
          open();
        }
      }

      void check() {
        assertThat(hasEnded)
            .as("%s ends, after %s", filter.orElseThrow().text(), failures)
            .isTrue();
        List<Alert> all = history ? whole.alerts : light.alerts;
        assertThat(alerts)
            .as(filter.orElseThrow().text())
            .isEqualTo(
                IntStream.range(0, all.size())
                    .filter(row -> wants(fields.get(row)))
                    .mapToObj(all::get)
                    .toList());
      }

      private boolean wants(AlertColumns alert) {
        long exposure = alert.longs(AlertField.EXPOSURE_ID)[0];
        double mjd = alert.doubles(AlertField.MJD)[0];
        return exposure >= from
            && exposure <= until
            && mjd >= fromMjd
            && mjd <= untilMjd
            && part.inSurveyFrom(firstRecipe).holds(alert.longs(AlertField.OBJECT_ID)[0])
            && filter.orElseThrow().filter().passing(alert).get(0);
      }

      @Override
      public CompletableFuture<?> room() {
        return room;
      }

      @Override
      public int take(ChunkBytes chunk, int row, int to) {
        assertThat(Ids.exposureOf(chunk.alertId(row))).isGreaterThan(complete);
        byte[] bytes = chunk.bytes(row);
        alerts.add(new Alert(chunk.alertId(row), chunk.objectId(row), Arrays.hashCode(bytes)));
        if (equals(light)) {
          fields.add(HeadReader.decode(chunk.schema(), bytes, 1));
        } else if (filter.isPresent()) {
          misbehave(random.nextInt(30 + 3 * alerts.size()));
        }
        return row + 1;
      }

      private void misbehave(int draw) {
        if (draw == 0) {
          stream.close();
          open();
        } else if (draw == 1) {
          keptByRewind = Math.max(takenAtOpening, alerts.size() - random.nextInt(1, 10));
          room = new CompletableFuture<>();
          stream.rewind(alerts.get(keptByRewind).objectId, alerts.get(keptByRewind).id);
        } else if (draw == 2) {
          CompletableFuture<?> pause = new CompletableFuture<>();
          site.timeline.after(random.nextLong(3 * Timeline.SECOND), () -> pause.complete(null));
          room = pause;
        }
      }

      @Override
      public void rewound() {
        alerts.subList(keptByRewind, alerts.size()).clear();
        complete = 0;
        room = CompletableFuture.completedFuture(true);
      }

      @Override
      public void completed(long exposureId) {
        complete = exposureId;
      }

      @Override
      public void ended() {
        hasEnded = true;
      }

      @Override
      public void failed(Throwable why) {
        server = null;
        failures.add(why);
        site.timeline.after(200 * Timeline.MILLI, this::open);
      }
    }
  }
}
