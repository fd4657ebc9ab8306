package skytile.bench;

import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.joining;

import java.util.Arrays;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import skytile.bench.ReferenceField.Shape;
import skytile.sky.Position;
import skytile.survey.Seeds;
import skytile.world.BadInput;

/** What can be timed, each with its default subscribers and number of timed exposures. */
public enum Case {
  ORDINARY(1, 0, 5),
  CROWDED(1, 0, 5),
  DEEP(1, 0, 5),
  YEAR_TEN(1, 0, 5),
  CROWDED_YEAR_TEN(1, 0, 5),
  /** A field of 1,000 visits with its junk, in a store that has merged between the nights. */
  AGED(1, 0, 3),
  CROWDED_AGED(1, 0, 3),
  /** Crowded, to 300 full subscribers. */
  FAN_OUT(300, 0, 3),
  /** Exposures of many fields, every tenth crowded, all sent at once, and new ones behind. */
  BACKLOG(1, 0, 40),
  SUSTAINED(1, 0, 100),
  NIGHT(20, 280, 1200),
  /** Long histories, to one fast subscriber beside filtered ones on slow links. */
  SLOW_READERS(1, 280, 10),
  /** Crowded, to JSON streams on one node, whose filters all differ and pass nearly everything. */
  JSON(0, 16, 3),
  /** Filtered subscribers miss some crowded exposures, and then all come back at once. */
  RETURNING(1, 280, 4),
  /** One object's alerts, from a small field that has been visited very often. */
  OBJECT_REPLAY(0, 1, 3),
  /** Narrow filters over all the nights of a month. */
  SCAN(0, 1, 5),
  /** Long histories at a fixed pace, to a stream in parts and an uneven population. */
  PACED(0, 5000, 0),
  /** Short histories as fast as they are taken: once until published, and once until delivered. */
  RATE(0, 0, 0),
  /** Readers leave a steady night, each at its own exposure, and then all come back at once. */
  SCATTERED(7, 280, 0);

  final int full;
  final int filtered;
  private final int exposures;

  Case(int full, int filtered, int exposures) {
    this.full = full;
    this.filtered = filtered;
    this.exposures = exposures;
  }

  public static Case named(String name) {
    return Arrays.stream(values())
        .filter(each -> each.toString().equals(name))
        .findAny()
        .orElseThrow(
            () ->
                new BadInput(
                    "no case '%s'; there are %s"
                        .formatted(
                            name,
                            Arrays.stream(values()).map(Case::toString).collect(joining(", ")))));
  }

  /** Whether exposures follow each other without waiting for the subscribers. */
  boolean isContinuous(BenchOptions options) {
    return this == BACKLOG || this == SUSTAINED || this == RETURNING || isPaced(options);
  }

  /** Whether each exposure of a continuous run sets out an interval after the last. */
  boolean isPaced(BenchOptions options) {
    return this == NIGHT
        || this == SLOW_READERS
        || (options.ageSeconds > 0 && hasOneKindOfWait() && !isAged());
  }

  /** Whether every exposure is alike, and is timed alone. */
  boolean hasOneKindOfWait() {
    return compareTo(FAN_OUT) <= 0 || this == JSON;
  }

  boolean isAged() {
    return this == AGED || this == CROWDED_AGED;
  }

  boolean isStare() {
    return this == PACED || this == RATE;
  }

  /** Whether its subscribers stay through one run, and are then checked block by block. */
  boolean isFollowed() {
    return isStare() || this == SCATTERED;
  }

  /** Those of a new cluster. An aged store's days are short, so that it merges between nights. */
  public Map<String, String> settings(Map<String, String> given) {
    Map<String, String> all = new HashMap<>(given);
    if (isAged()) {
      all.putIfAbsent("flush-seconds", "2");
    }
    return all;
  }

  /** How many are timed. */
  int exposures(BenchOptions options) {
    return requireNonNullElse(
        options.exposures,
        switch (this) {
          case PACED -> (int) Math.ceil(options.pace.seconds * options.pace.perSecond);
          case RATE -> Math.min(4000, 16_000_000 / options.pace.detections(this));
          case SCATTERED -> (int) Math.ceil(ScatteredRun.SECONDS / options.intervalSeconds);
          default -> exposures;
        });
  }

  int stareFields(BenchOptions options) {
    return requireNonNullElse(
        options.fields,
        switch (this) {
          case PACED -> 1;
          case SCATTERED -> 20;
          default -> Math.clamp(1_600_000 / options.pace.detections(this), 1, 40);
        });
  }

  Workload workload(BenchOptions options) {
    long seed = Seeds.of(options.seed, options.afterExposure());
    if (isStare()) {
      int history = options.pace.meanHistory(this);
      return new Stare(
          seed,
          Math.max(10, options.scaled(options.pace.detections(this))),
          stareFields(options),
          options.pace.overlap,
          history,
          requireNonNullElse(options.pace.busiest, 10 * history),
          options.allHistories());
    }
    BadInput.require(requireNonNullElse(options.fields, 2) >= 2, "--fields must be at least 2");
    if (this == SCATTERED) {
      // A detection's object was seen in about three of five visits.
      int visits = options.pace.meanHistory(this) * 5 / 3;
      return Night.uncrowded(
          seed, options.scaled(options.pace.detections(this)), stareFields(options), visits);
    }
    if (isAged()) {
      return new AgedWorkload(
          seed,
          this == AGED ? 40_000 : 400_000,
          options.scale,
          requireNonNullElse(options.visits, AgedWorkload.VISITS));
    }
    int ordinary = options.scaled(Night.DETECTIONS);
    if (this == SCAN) {
      return Night.uncrowded(
          seed, ordinary, requireNonNullElse(options.fields, 20), ScanRun.VISITS);
    }
    if (this == NIGHT) {
      return new Night(seed, ordinary, requireNonNullElse(options.fields, 20), options.pastVisits);
    }
    if (this == BACKLOG) {
      return Night.inTurn(
          seed, ordinary, requireNonNullElse(options.fields, 40), options.pastVisits);
    }
    int detections =
        options.scaled(
            EnumSet.of(CROWDED, CROWDED_YEAR_TEN, FAN_OUT, SLOW_READERS, JSON, RETURNING)
                    .contains(this)
                ? 400_000
                : 40_000);
    Shape shape =
        switch (this) {
          case DEEP -> new Shape(detections / 2, detections / 2, detections / 2, 900, true, 180);
          case YEAR_TEN, CROWDED_YEAR_TEN ->
              new Shape(5 * detections, detections, detections * 4 / 5, 320, false, 3650);
          case SLOW_READERS -> new Shape(detections, detections, detections, 300, true, 180);
          case OBJECT_REPLAY ->
              new Shape(
                  options.scaled(5000),
                  options.scaled(5000),
                  options.scaled(5000),
                  options.replayVisits(),
                  true,
                  3650);
          default -> new Shape(5 * detections, detections, detections * 4 / 5, 60, false, 180);
        };
    double across = Seeds.uniform(seed, 0);
    double up = Seeds.uniform(seed, 1);
    // What comes before may be a loaded grid of stars, which reaches these two base cells last.
    Position centre =
        options.afterExposure() == 0
            ? new Position(360 * across, 90 * up - 45)
            : new Position(200 + 100 * across + (across < 0.5 ? 0 : 40), 19 * up - 49);
    return new ReferenceField(seed, centre, shape, options.allHistories());
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
