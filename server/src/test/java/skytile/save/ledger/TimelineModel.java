package skytile.save.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import skytile.save.ledger.SurveyTimeline.Cause;

/**
 * One seed's sequence of uploads, losses, mirrors and readers, with the product's {@link Timelines}
 * and nothing else of it. Old clusters keep running beside those that were restored from them, and
 * any mirror or reader may turn to any of them.
 */
final class TimelineModel {
  /** A rule that is left out, to show that the model needs it. */
  enum Weakening {
    NONE,
    IDS_ARE_COUNTED,
    ONLY_THE_LAST_FORK_COUNTS,
    AN_UNKNOWN_TIMELINE_IS_TRUSTED,
    A_FORK_LEAVES_THE_SURVEY_OPEN,
    A_REBOOT_IS_NO_FORK,
    A_STREAM_OUTLIVES_ITS_TIMELINE,
    A_MIRROR_TAKES_ANY_NEWS,
    A_MIRROR_IGNORES_THE_TIMELINES_OF_ROWS
  }

  /** What a run met, to show that the seeds reach what they are meant to. */
  enum Met {
    BACKUP_RESTORED_TWICE,
    PROMOTION,
    RESEND,
    REWIND,
    ROW_BEFORE_NEWS,
    CHAINED_MIRROR,
    RESUME_SERVED_ACROSS_A_FORK,
    RESUME_REFUSED,
    /** The stated limit of a reader that sends neither timeline nor digest. */
    BARE_READER_JOINED
  }

  /** Its digest names it and all before it. Its id is its place, from 1. */
  private record Row(long past, long digest, long savedIn) {}

  /** A cluster, a mirror or a backup. */
  private static final class Copy {
    final List<Row> rows;
    Timelines timelines;
    int restores;

    Copy(List<Row> rows, Timelines timelines) {
      this.rows = new ArrayList<>(rows);
      this.timelines = timelines;
    }

    Copy copy() {
      return new Copy(rows, timelines);
    }

    long digestAsOf(int id) {
      return id == 0 ? 0 : rows.get(id - 1).digest();
    }

    boolean has(int id, long digest) {
      return id <= rows.size() && digestAsOf(id) == digest;
    }

    long end() {
      return digestAsOf(rows.size());
    }

    long timeline() {
      return timelines.current().id();
    }
  }

  /** It has read through an exposure, on a stream whose header named the timeline. */
  private record Reader(Copy server, long timeline, int through, long digest) {}

  private static final int STEPS = 300;

  private final SplittableRandom random;
  private final Weakening weakening;
  private final boolean mayReopen;
  private final List<Copy> clusters = new ArrayList<>();
  private final List<Copy> mirrors = new ArrayList<>();
  private final List<Copy> backups = new ArrayList<>();
  private final List<Reader> readers = new ArrayList<>();
  private final List<Row> receipts = new ArrayList<>();
  private final Map<Integer, Long> firstDigests = new HashMap<>();
  private final Set<Met> met = EnumSet.noneOf(Met.class);
  private long millis;

  private TimelineModel(long seed, Weakening weakening) {
    random = new SplittableRandom(seed);
    this.weakening = weakening;
    mayReopen = random.nextInt(4) > 0;
    clusters.add(new Copy(List.of(), Timelines.founded(random.nextLong(), millis)));
    backups.add(clusters.getFirst().copy());
    for (int count = 0; count < 3; count++) {
      mirrors.add(clusters.getFirst().copy());
    }
  }

  static Set<Met> run(long seed, Weakening weakening) {
    TimelineModel model = new TimelineModel(seed, weakening);
    try {
      for (int step = 0; step < STEPS; step++) {
        model.step();
      }
    } catch (AssertionError broken) {
      throw new AssertionError("seed " + seed + ": " + broken.getMessage(), broken);
    }
    return model.met;
  }

  private void step() {
    millis += random.nextInt(-3, 10); // clocks differ
    Copy cluster = random.nextInt(4) == 0 ? any(clusters) : clusters.getLast();
    switch (random.nextInt(24)) {
      case 0 -> backups.add(cluster.copy());
      case 1 -> lose(cluster);
      case 2 -> cluster.timelines = mayReopen ? cluster.timelines.reopened() : cluster.timelines;
      case 3, 4, 5, 6 -> upload(cluster);
      case 7, 8 -> resend(cluster);
      case 9, 10, 11, 12, 13 -> pull(any(mirrors), anyServer());
      case 14, 15 -> hear(any(mirrors), anyServer());
      case 16 -> rewind(any(mirrors), anyServer());
      case 17, 18 -> subscribe(anyServer());
      case 19, 20, 21 -> readOn();
      default -> List.copyOf(readers).forEach(reader -> resume(reader, anyServer()));
    }
  }

  private void lose(Copy cluster) {
    switch (random.nextInt(5)) {
      case 0 -> {
        Copy backup = any(backups);
        if (++backup.restores == 2) {
          met.add(Met.BACKUP_RESTORED_TWICE);
        }
        clusters.add(forked(backup, backup.rows.size(), Cause.RESTORE));
      }
      case 1 -> {
        // Its tiles may trail its register.
        Copy mirror = any(mirrors);
        clusters.add(forked(mirror, shortOf(mirror), Cause.PROMOTION));
        met.add(Met.PROMOTION);
      }
      case 2 -> replace(cluster, forked(cluster, shortOf(cluster), Cause.GO_ON)); // a cut
      case 3 -> {
        Copy old = any(backups);
        replace(cluster, forked(old, old.rows.size(), Cause.GO_ON));
      }
      default -> {
        // Like a reopening, this lets a sender without receipts give a lost id other bytes.
        Copy folder = mayReopen && random.nextBoolean() ? any(backups) : cluster;
        replace(
            cluster,
            weakening == Weakening.A_REBOOT_IS_NO_FORK
                ? folder.copy()
                : forked(folder, folder.rows.size(), Cause.REBOOT));
      }
    }
  }

  private int shortOf(Copy copy) {
    return Math.max(0, copy.rows.size() - random.nextInt(4));
  }

  private void replace(Copy old, Copy next) {
    clusters.remove(old);
    clusters.add(next);
  }

  private Copy forked(Copy from, int kept, Cause cause) {
    long id =
        weakening == Weakening.IDS_ARE_COUNTED ? from.timelines.all().size() : random.nextLong();
    Timelines next = from.timelines.forked(id, cause, kept, millis);
    return new Copy(
        from.rows.subList(0, kept),
        weakening == Weakening.A_FORK_LEAVES_THE_SURVEY_OPEN ? next.reopened() : next);
  }

  private void upload(Copy cluster) {
    if (!cluster.timelines.awaitsReopen()) {
      save(cluster, random.nextLong());
      receipts.add(cluster.rows.getLast());
    }
  }

  private void resend(Copy cluster) {
    List<Row> fitting = receipts.stream().filter(it -> it.past() == cluster.end()).toList();
    if (!fitting.isEmpty()) {
      save(cluster, any(fitting).digest());
      met.add(Met.RESEND);
    }
  }

  private void save(Copy cluster, long digest) {
    cluster.rows.add(new Row(cluster.end(), digest, cluster.timeline()));
    long first = firstDigests.computeIfAbsent(cluster.rows.size(), _ -> digest);
    assertThat(mayReopen || first == digest).as("an id got other bytes").isTrue();
  }

  /** A mirror takes only a row whose digest continues its own. */
  private void pull(Copy mirror, Copy upstream) {
    int last = mirror.rows.size();
    if (upstream.rows.size() > last && upstream.has(last, mirror.end())) {
      Row next = upstream.rows.get(last);
      if (weakening != Weakening.A_MIRROR_IGNORES_THE_TIMELINES_OF_ROWS) {
        mirror.timelines = mirror.timelines.holding(last, last + 1, next.savedIn());
      }
      mirror.rows.add(next);
      if (mirror.timelines.current().cause() == Cause.UNHEARD) {
        met.add(Met.ROW_BEFORE_NEWS);
      }
      if (mirrors.contains(upstream)) {
        met.add(Met.CHAINED_MIRROR);
      }
    }
  }

  /** A real mirror passes over news that is older than its own. Here it takes that too. */
  private void hear(Copy mirror, Copy upstream) {
    if (upstream.has(mirror.rows.size(), mirror.end())
        || weakening == Weakening.A_MIRROR_TAKES_ANY_NEWS) {
      mirror.timelines = upstream.timelines;
    }
  }

  /** The mirror is stopped for this, which ends its streams. */
  private void rewind(Copy mirror, Copy upstream) {
    Copy next = mirror.copy();
    while (!upstream.has(next.rows.size(), next.end())) {
      next.rows.removeLast();
      met.add(Met.REWIND);
    }
    mirrors.set(mirrors.indexOf(mirror), next);
  }

  private void subscribe(Copy server) {
    int through = random.nextBoolean() ? server.rows.size() : shortOf(server);
    readers.add(new Reader(server, server.timeline(), through, server.digestAsOf(through)));
  }

  private void readOn() {
    readers.replaceAll(
        it -> {
          int last = it.server().rows.size();
          return it.timeline() == it.server().timeline()
                  || weakening == Weakening.A_STREAM_OUTLIVES_ITS_TIMELINE
              ? new Reader(it.server(), it.timeline(), last, it.server().digestAsOf(last))
              : it;
        });
  }

  private void resume(Reader reader, Copy server) {
    if (server.rows.size() < reader.through()) {
      return; // it is told to wait, or refused
    }
    boolean isSameHistory = server.has(reader.through(), reader.digest());
    Optional<SurveyTimeline> known = server.timelines.named(SurveyTimeline.text(reader.timeline()));
    boolean isServed =
        known.isPresent()
            ? !hasForkBefore(server, known, reader.through())
            : weakening == Weakening.AN_UNKNOWN_TIMELINE_IS_TRUSTED;
    assertThat(isSameHistory || !isServed).as("a reader joined two histories").isTrue();
    assertThat(isServed || reader.timeline() != server.timeline())
        .as("a reader is served within its timeline")
        .isTrue();
    if (reader.timeline() != server.timeline()) {
      met.add(isServed ? Met.RESUME_SERVED_ACROSS_A_FORK : Met.RESUME_REFUSED);
    }
    if (!isSameHistory && !hasForkBefore(server, Optional.empty(), reader.through())) {
      boolean hasRebooted =
          server.timelines.all().stream().anyMatch(it -> it.cause() == Cause.REBOOT);
      assertThat(mayReopen && (known.isEmpty() || hasRebooted))
          .as("a reader without a timeline joined two histories")
          .isTrue();
      met.add(Met.BARE_READER_JOINED);
    }
  }

  private boolean hasForkBefore(Copy server, Optional<SurveyTimeline> read, int through) {
    Timelines all = server.timelines;
    return all.forkBefore(read, through).isPresent()
        && (weakening != Weakening.ONLY_THE_LAST_FORK_COUNTS
            || all.current().forkedAfter() < through);
  }

  private Copy anyServer() {
    return switch (random.nextInt(4)) {
      case 0 -> any(clusters);
      case 1 -> any(mirrors);
      default -> clusters.getLast();
    };
  }

  private <T> T any(List<T> among) {
    return among.get(random.nextInt(among.size()));
  }
}
