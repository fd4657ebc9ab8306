package skytile.faults;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.LongStream;
import org.apache.commons.lang3.StringUtils;
import org.slf4j.LoggerFactory;
import skytile.client.Client;
import skytile.client.Endpoints;
import skytile.client.Outcome;
import skytile.client.Upload;
import skytile.survey.SimulatedSurvey;
import skytile.survey.SurveyPlan;
import skytile.telescope.Uploads;

/**
 * Puts a new cluster under a full-size load while somebody else deals it faults, and judges the
 * record. One exposure in twelve is crowded. The arguments are the cluster's folder, a folder for
 * the record, a seed, and the milliseconds between exposures. A fifth, the nodes' addresses, adds a
 * Kafka consumer. It ends once the record's folder has a file named {@code stop}. While it has one
 * named {@code hold}, the telescope queues its exposures. While it has one named {@code
 * mirror-fault}, the minute does not run for faulty mirrors.
 *
 * <p>Its filtered subscribers include cones, watchlists and a region, some of which touch an
 * exposure only at its outermost detection. Each must get exactly what its filter selects from the
 * full stream. A filter that selects nothing fails, so run it for seven minutes or more. Ten
 * minutes at one exposure every 2,500 ms leave a record of about 12 GB.
 *
 * <ul>
 *   <li>{@code -Dskytile.past=900} adds long histories. That many exposures of 400 stars come
 *       first, and then one in six is of that field. Old ones are sent again throughout, and must
 *       get 200, or 409 with other rows.
 *   <li>{@code -Dskytile.unevenReaders=true} adds slow and returning subscribers, and a last replay
 *       from each node.
 *   <li>{@code -Dskytile.watcher=true} sends through the watcher, which is killed every 5 to 25 s.
 *   <li>{@code -Dskytile.python=PYTHON} adds the Python package with a position file, killed as
 *       often. With Kafka, that also adds stock consumers of Java and librdkafka that restart. They
 *       need {@code kafka-topics=share: objectId % 16 = 15}, and {@code kafka-from} just after the
 *       past.
 *   <li>{@code -Dskytile.mirrors=URL,URL} judges mirrors too. Each one's whole stream must have the
 *       same bytes, within the same minute, and its look-ups must be right.
 *   <li>{@code -Dskytile.faultyMirrors} names those that you make fail instead. For late, lost,
 *       damaged and stale slices, run {@code scripts/run-class skytile.faults.FaultyRelay DIR PORT
 *       SEED} beside a mirror, and let that follow the URLs that it prints.
 *   <li>{@code -Dskytile.queued=223} begins with a backlog at the telescope.
 *   <li>{@code -Dskytile.filterNodes=2} reserves the last two nodes for the filtered subscribers.
 * </ul>
 */
public final class Soak {
  private static final int PAST = Integer.getInteger("skytile.past", 0);

  private Soak() {}

  public static void main(String[] arguments) {
    List<String> broken = List.of("no verdict");
    try {
      broken = run(arguments);
    } catch (Exception | AssertionError e) {
      LoggerFactory.getLogger(Soak.class).error("the run ended early", e);
    }
    System.out.println("broken: " + broken);
    System.exit(broken.isEmpty() ? 0 : 1);
  }

  private static List<String> run(String[] arguments) throws Exception {
    Path cluster = Path.of(arguments[0]);
    Endpoints endpoints = Endpoints.ofDirectory(cluster);
    Path record = Files.createDirectories(Path.of(arguments[1]));
    SimulatedSurvey survey =
        new SimulatedSurvey(
            new SurveyPlan(Long.parseLong(arguments[2]), 40_000, 24, 2, 24, 3, false));
    Programme programme = new Programme(survey, PAST);
    Duration cadence = Duration.ofMillis(Long.parseLong(arguments[3]));
    Optional<String> brokers = Arrays.stream(arguments).skip(4).findFirst();
    Optional<KafkaWitness> kafka = brokers.map(KafkaWitness::new);
    List<String> broken = new ArrayList<>();
    FaultyMinute minute = new FaultyMinute(Instant.now());
    Observatory.Verdict verdict;
    try (WatchedFolder folder =
            Boolean.getBoolean("skytile.watcher") ? new WatchedFolder(cluster, record) : null;
        Witnesses witnesses = new Witnesses(endpoints, record, PAST + 1);
        Observatory observatory =
            new Observatory(
                endpoints,
                audience(endpoints, survey),
                record,
                telescope(programme, record, Optional.ofNullable(folder)),
                new Observatory.Schedule(PAST, Integer.getInteger("skytile.queued", 0), cadence))) {
      addMirrors(observatory, witnesses, endpoints);
      if (Boolean.getBoolean("skytile.unevenReaders")) {
        witnesses.addUnevenReaders();
      }
      witnesses.addPrograms(Optional.ofNullable(System.getProperty("skytile.python")), brokers);
      while (!Files.exists(record.resolve("stop"))) {
        if (observatory.acknowledged() > PAST && PAST > 0) { // throws if the telescope has failed
          sendAgain(observatory, programme).ifPresent(broken::add);
        }
        Thread.sleep(500);
        minute.observe(Instant.now(), Files.exists(record.resolve("mirror-fault")));
      }
      witnesses.hurry();
      verdict = observatory.finish();
      broken.addAll(verdict.broken());
      broken.addAll(witnesses.mistakes());
      broken.addAll(witnesses.lateMirrors(minute, verdict.receipts()));
      witnesses.stories().forEach(System.out::println);
      if (folder != null) {
        System.out.println("the watcher: " + folder.restarts() + " restarts");
      }
    }
    if (kafka.isPresent()) {
      broken.addAll(kafka.get().mistakes(Selections.file(record, Selections.FULL)));
    }
    print(verdict, kafka);
    return broken;
  }

  private static void addMirrors(Observatory observatory, Witnesses witnesses, Endpoints cluster) {
    List<Endpoints> sound = mirrors("skytile.mirrors", cluster);
    for (Endpoints mirror : sound) {
      observatory.listenTo("mirror-" + sound.indexOf(mirror), new Client(mirror));
      observatory.lookUpOn(mirror);
    }
    for (Endpoints mirror : mirrors("skytile.faultyMirrors", cluster)) {
      witnesses.addMirror(mirror);
      observatory.lookUpOn(mirror);
    }
  }

  private static List<Endpoints> mirrors(String property, Endpoints cluster) {
    return Arrays.stream(StringUtils.split(System.getProperty(property, ""), ','))
        .map(url -> new Endpoints(List.of(URI.create(url)), Optional.empty(), cluster.ca()))
        .toList();
  }

  /** An old exposure must be known again, and other content under its id refused. */
  private static Optional<String> sendAgain(Observatory observatory, Programme programme)
      throws IOException, InterruptedException {
    long id = ThreadLocalRandom.current().nextLong(1, PAST);
    Upload old = Uploads.avro(programme.exposure(id));
    Upload next = Uploads.avro(programme.exposure(id + 1));
    Outcome same = observatory.send(old);
    Outcome other =
        observatory.send(new Upload(id, old.mjd(), old.band(), next.contentType(), next.body()));
    return same instanceof Outcome.Saved saved
            && saved.repeat()
            && other instanceof Outcome.Refused refused
            && refused.status() == 409
        ? Optional.empty()
        : Optional.of("exposure %s again gave %s, and other content %s".formatted(id, same, other));
  }

  private static void print(Observatory.Verdict verdict, Optional<KafkaWitness> kafka) {
    System.out.println("exposure,sentMillis,savedMillis,waitSeconds,kafkaWaitSeconds");
    for (Observatory.Receipt receipt : verdict.receipts()) {
      System.out.printf(
          "%d,%d,%d,%s,%s%n",
          receipt.exposureId(),
          receipt.sent().toEpochMilli(),
          receipt.saved().toEpochMilli(),
          verdict.audit().waitSeconds().get(receipt.exposureId()),
          kafka.map(it -> "" + it.waitSeconds(receipt)).orElse(""));
    }
    System.out.printf(
        "%s%n%,d look-ups answered, %,d alerts read from Kafka%n",
        verdict.audit(), verdict.lookUps(), kafka.map(KafkaWitness::alerts).orElse(0L));
  }

  private static Observatory.Audience audience(Endpoints all, SimulatedSurvey survey) {
    List<Selections.Choice> choices = choices(survey);
    int nodes = all.nodes().size();
    int first = nodes - Integer.getInteger("skytile.filterNodes", 0);
    return first == nodes
        ? new Observatory.Audience(all, all, choices)
        : new Observatory.Audience(some(all, 0, first), some(all, first, nodes), choices);
  }

  /** The usual conditions, a watchlist with one target in each field, and {@link SkySelections}. */
  static List<Selections.Choice> choices(SimulatedSurvey survey) {
    List<Wish.Facts> targets =
        LongStream.rangeClosed(1, survey.fieldCount())
            .mapToObj(id -> survey.observe(id).exposure())
            .map(
                seen ->
                    new Wish.Facts(
                        0,
                        0,
                        true,
                        seen.ra()[seen.ra().length / 2],
                        seen.dec()[seen.dec().length / 2],
                        0))
            .toList();
    List<Selections.Choice> choices = new ArrayList<>(Selections.CHOICES);
    choices.add(new Selections.Choice("watchlist", Wish.watchlist(targets, 600)));
    choices.addAll(SkySelections.choices(survey));
    return choices;
  }

  private static Endpoints some(Endpoints all, int from, int until) {
    return new Endpoints(all.nodes().subList(from, until), all.token(), all.ca());
  }

  private static Observatory.Telescope telescope(
      Programme programme, Path record, Optional<WatchedFolder> folder) {
    var direct = Observatory.Telescope.uploading(id -> Uploads.avro(programme.exposure(id)));
    return id -> {
      while (Files.exists(record.resolve("hold"))) {
        LockSupport.parkNanos(Duration.ofMillis(50).toNanos());
      }
      return folder.isPresent() && id > PAST
          ? folder.get().sending(programme.exposure(id))
          : direct.observe(id);
    };
  }
}
