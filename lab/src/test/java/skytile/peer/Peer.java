package skytile.peer;

import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import skytile.alert.Recipe;
import skytile.association.Association;
import skytile.bench.Bench;
import skytile.bench.BenchFilter;
import skytile.exposure.Exposure;

/** The running peer, through which exposures are played. */
record Peer(
    PeerOptions options,
    Servers postgres,
    Servers kafka,
    Database database,
    Brokers brokers,
    PeerCatalog catalog) {
  private static final int LOADED_AT_ONCE = 2000;
  private static final int PAUSE_MILLIS = 250;
  private static final int MAX_PAUSES = 12;
  private static final double QUIET_CORE_SECONDS = 0.15;
  private static final int REHEARSED_ON_A_TOPIC = 200_000;

  /** Core-seconds, without those of the subscribers. */
  record Usage(double postgres, double kafka, double driver) {
    Usage since(Usage before) {
      return new Usage(postgres - before.postgres, kafka - before.kafka, driver - before.driver);
    }

    double total() {
      return postgres + kafka + driver;
    }
  }

  /** Times run from when the driver has the exposure in memory. */
  record Timing(
      double waitSeconds,
      double handedOverSeconds,
      double committedSeconds,
      Usage usage,
      Check.Outcome outcome) {}

  /** A run of exposures, from when the driver has all in memory until the subscriber has them. */
  record Run(double seconds, Usage usage, List<Check.Outcome> outcomes) {}

  /** The past is matched by skytile's rule, so that both sides start from the same catalog. */
  void load(Bench.Past past) throws SQLException, InterruptedException, ExecutionException {
    record Prepared(Exposure exposure, Association association) {}
    LongStream.rangeClosed(1, past.last())
        .mapToObj(id -> id)
        .gather(Gatherers.mapConcurrent(8, past.exposure()::apply))
        .gather(
            Gatherers.mapConcurrent(
                4,
                each ->
                    new Prepared(
                        each,
                        Association.prepare(each, DatabaseSession.RADIUS_ARCSEC, Recipe.NEWEST))))
        .forEachOrdered(each -> catalog.add(each.exposure, catalog.associate(each.association)));
    long[] ids = catalog.objectIds();
    database.any().createTables();
    database.share(
        ids.length,
        LOADED_AT_ONCE,
        (session, from, to) ->
            session.insert(
                Arrays.stream(ids, from, to)
                    .mapToObj(id -> catalog.pieces(id, options.spanBytes))
                    .flatMap(List::stream)
                    .toList()));
    database.any().createIndexes();
    database.any().checkpoint();
  }

  /**
   * Sends one exposure's alerts again and again and saves nothing, so that the JVMs have compiled
   * their code, as skytile's nodes have by their own rehearsal.
   */
  void rehearse(Exposure exposure) throws IOException, InterruptedException, ExecutionException {
    for (int left = options.rehearsalAlerts; left > 0; ) {
      try (PeerDelivery delivery = new PeerDelivery(brokers, options, 1, 1, List.of())) {
        for (int i = 0; i < REHEARSED_ON_A_TOPIC && left > 0; i += exposure.size()) {
          new Pipeline(exposure, database, delivery.producers()).alert(options.chunk);
          delivery.awaitNanos();
          left -= exposure.size();
        }
      }
    }
  }

  Timing play(Exposure exposure, int full, List<BenchFilter> filters)
      throws SQLException, IOException, InterruptedException, ExecutionException {
    try (PeerDelivery delivery = new PeerDelivery(brokers, options, 1, full, filters)) {
      database.any().vacuum();
      if (options.checkpoint) {
        database.any().checkpoint();
      }
      System.gc();
      awaitQuiet(List.of(delivery));

      Usage before = usage(List.of(delivery));
      long startNanos = System.nanoTime();
      Pipeline pipeline = new Pipeline(exposure, database, delivery.producers());
      pipeline.alert(options.chunk);
      long handedOverNanos = System.nanoTime();
      long heldNanos = delivery.awaitNanos();
      pipeline.append();
      long committedNanos = System.nanoTime();
      Usage used = usage(List.of(delivery)).since(before);

      Check check = new Check(exposure, catalog);
      delivery.replayTo(check);
      return new Timing(
          (heldNanos - startNanos) / 1e9,
          (handedOverNanos - startNanos) / 1e9,
          (committedNanos - startNanos) / 1e9,
          used,
          check.finish(filters, delivery.selected()));
    }
  }

  /**
   * Plays exposures as fast as it can. They are dealt to lanes, which must share no sky. Each lane
   * has a topic and keeps no order with the others, so one's commits overlap another's matching.
   */
  Run sustain(List<Exposure> exposures)
      throws SQLException, InterruptedException, ExecutionException {
    int lanes = options.lanes;
    List<PeerDelivery> deliveries = new ArrayList<>();
    try (ExecutorService threads = Executors.newFixedThreadPool(lanes)) {
      List<Callable<Long>> work = new ArrayList<>();
      for (int lane = 0; lane < lanes; lane++) {
        PeerDelivery delivery = new PeerDelivery(brokers, options, lanes, 1, List.of());
        deliveries.add(delivery);
        Database share = database.lane(lane, lanes);
        List<Exposure> own =
            IntStream.iterate(lane, i -> i < exposures.size(), i -> i + lanes)
                .mapToObj(exposures::get)
                .toList();
        work.add(() -> heldNanos(own, share, delivery));
      }
      database.any().vacuum();
      System.gc();
      awaitQuiet(deliveries);

      Usage before = usage(deliveries);
      long startNanos = System.nanoTime();
      long nanos = 0;
      for (Future<Long> lane : threads.invokeAll(work)) {
        nanos = Math.max(nanos, lane.get() - startNanos);
      }
      Usage used = usage(deliveries).since(before);

      List<Check.Outcome> outcomes = new ArrayList<>();
      for (Exposure exposure : exposures) {
        Check check = new Check(exposure, catalog);
        deliveries.get(outcomes.size() % lanes).replayTo(check);
        outcomes.add(check.finish(List.of(), new long[0]));
      }
      return new Run(nanos / 1e9, used, outcomes);
    } finally {
      deliveries.forEach(PeerDelivery::close);
    }
  }

  /** Nothing waits for Kafka until the end, and the last commit comes after the clock. */
  private long heldNanos(List<Exposure> exposures, Database share, PeerDelivery delivery)
      throws IOException, InterruptedException, ExecutionException {
    long heldNanos = System.nanoTime();
    for (Exposure exposure : exposures) {
      Pipeline pipeline = new Pipeline(exposure, share, delivery.producers());
      pipeline.alert(options.chunk);
      if (exposure.id() == exposures.getLast().id()) {
        heldNanos = delivery.awaitNanos();
      }
      pipeline.append();
    }
    return heldNanos;
  }

  /** So that making and deleting topics, which is the benchmark's doing, is not counted. */
  private void awaitQuiet(List<PeerDelivery> deliveries) throws InterruptedException {
    for (int i = 0; i < MAX_PAUSES; i++) {
      Usage before = usage(deliveries);
      Thread.sleep(PAUSE_MILLIS);
      if (usage(deliveries).since(before).total() < QUIET_CORE_SECONDS) {
        return;
      }
    }
  }

  private Usage usage(List<PeerDelivery> deliveries) {
    return new Usage(
        postgres.coreSeconds(),
        kafka.coreSeconds(),
        Servers.coreSeconds(ProcessHandle.current())
            - deliveries.stream().mapToDouble(PeerDelivery::subscriberCoreSeconds).sum());
  }
}
