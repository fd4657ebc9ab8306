package skytile.mirror;

import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skytile.world.Futures;
import skytile.world.World;

/** Repeats a write until the disk takes it, so a full or failing disk only holds a mirror back. */
final class DiskWrites {
  private static final Logger LOG = LoggerFactory.getLogger(DiskWrites.class);
  private static final Duration PAUSE = Duration.ofSeconds(1);

  private final World world;
  private final Map<Runnable, String> refusals = new ConcurrentHashMap<>();

  DiskWrites(World world) {
    this.world = world;
  }

  /** Why a write is waiting, if one is. Any thread may ask. */
  Optional<String> refusal() {
    return refusals.values().stream().min(Comparator.naturalOrder());
  }

  /**
   * Completes on the control thread.
   *
   * @param write blocks, and writes whole files, since a failed sync must not be tried again
   */
  CompletableFuture<Void> persist(Runnable write) {
    CompletableFuture<Void> done = new CompletableFuture<>();
    attempt(write, done);
    return done;
  }

  private void attempt(Runnable write, CompletableFuture<Void> done) {
    Futures.listen(
        world.loop(),
        CompletableFuture.runAsync(write, world.files()),
        _ -> {
          refusals.remove(write);
          done.complete(null);
        },
        failure -> {
          if (!(failure instanceof UncheckedIOException)) {
            throw new IllegalStateException("a write failed, and not for the disk", failure);
          }
          if (refusals.put(write, String.valueOf(failure.getMessage())) == null) {
            LOG.warn("the disk refuses a write, and the mirror waits: {}", failure.getMessage());
          }
          world.loop().schedule(PAUSE, () -> attempt(write, done));
        });
  }
}
