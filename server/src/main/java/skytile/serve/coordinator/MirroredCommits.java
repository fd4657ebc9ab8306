package skytile.serve.coordinator;

import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skytile.world.Disk;

/**
 * Keeps a mirror's copy of the survey's commits, for its promotion, its backups and the mirrors
 * that follow it. Its own consumers never see that copy.
 */
public final class MirroredCommits implements Supplier<Optional<CommitCopy>> {
  private static final Logger LOG = LoggerFactory.getLogger(MirroredCommits.class);

  private static final Duration PAUSE = Duration.ofMillis(500);
  private static final Duration PAUSE_AFTER_FAILURE = Duration.ofSeconds(2);

  /** A large copy is fetched less often, so that it takes little of the link. */
  private static final long BYTES_A_SECOND = 128 << 10;

  private final Disk folder;
  private final Function<String, byte[]> upstream;
  private final Supplier<Optional<Long>> timeline;

  /** Begins empty, so that a damaged file is replaced. */
  private String target = CommitRoutes.targetUnless(new byte[0]);

  /**
   * It fetches nothing until it is started.
   *
   * @param upstream blocks, and gives what a backup would get from a path
   * @param timeline the one that the mirror follows, once it knows
   */
  public MirroredCommits(
      Disk folder, Function<String, byte[]> upstream, Supplier<Optional<Long>> timeline) {
    this.folder = folder;
    this.upstream = upstream;
    this.timeline = timeline;
  }

  public void start() {
    Thread.ofPlatform().name("commits").daemon().start(this::run);
  }

  @Override
  public Optional<CommitCopy> get() {
    return CommitCopy.read(folder);
  }

  /** Takes nothing from an upstream of another timeline. It gives the bytes that it has fetched. */
  int fetch() {
    byte[] answer = upstream.apply(target);
    if (CommitRoutes.decode(answer)
        .filter(it -> timeline.get().equals(Optional.of(it.timeline())))
        .isPresent()) {
      folder.write(CommitCopy.FILE, answer);
      target = CommitRoutes.targetUnless(answer);
    }
    return answer.length;
  }

  private void run() {
    for (boolean hasFailed = false; ; ) {
      Duration pause = PAUSE_AFTER_FAILURE;
      try {
        pause = PAUSE.plusMillis(1000L * fetch() / BYTES_A_SECOND);
        hasFailed = false;
      } catch (RuntimeException e) {
        if (!hasFailed) {
          LOG.info("the commits of Kafka's consumers are not fetched for now: {}", e.getMessage());
        }
        hasFailed = true;
      }
      LockSupport.parkNanos(pause.toNanos());
    }
  }
}
