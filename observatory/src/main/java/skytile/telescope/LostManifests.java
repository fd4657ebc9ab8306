package skytile.telescope;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import skytile.telescope.Delivery.Destination;
import skytile.world.BadInput;

/**
 * Chooses the manifests with which a lost exposure goes again. One that was never acknowledged may
 * have come too late, or be another sender's that was brought here. The receipt decides that for a
 * whole exposure. For some chips only the cluster can, so each way is offered in its turn.
 */
final class LostManifests {
  private static final Duration TURN = Duration.ofSeconds(15);

  interface Reader {
    Delivery read(List<ExposureManifest> some) throws IOException, InterruptedException;
  }

  private LostManifests() {}

  /** It goes by the time of day, so that all senders of an exposure try the same way at once. */
  static long turnNow() {
    return System.currentTimeMillis() / TURN.toMillis();
  }

  /** Empty unless the exposure is lost, and has other manifests too. */
  static Optional<List<ExposureManifest>> acknowledgedAmong(
      List<ExposureManifest> all, Destination to) {
    return all.getFirst().id() > to.lastSaved()
        ? to.receipts().acknowledgedAmong(all)
        : Optional.empty();
  }

  static Delivery read(List<ExposureManifest> all, Destination to, Reader reader)
      throws IOException, InterruptedException {
    Optional<List<ExposureManifest>> acknowledged = acknowledgedAmong(all, to);
    if (acknowledged.isEmpty()) {
      return reader.read(all);
    }
    List<List<ExposureManifest>> ways = List.of(all, acknowledged.get());
    List<List<ExposureManifest>> parts = new ArrayList<>();
    for (List<ExposureManifest> way : ways) {
      Delivery next;
      try {
        next = reader.read(way);
      } catch (BadInput notThose) {
        continue;
      }
      boolean isLost = Resends.newsIn(next.plan(), to.receipts()).isEmpty();
      if (isLost ? !next.plan().all().getFirst().group().isAPart : way.equals(all)) {
        return next;
      } else if (isLost) {
        parts.add(way);
      }
      next.close();
    }
    if (parts.isEmpty()) {
      return reader.read(all);
    }
    // Each statement of units has had its turn before the manifests change.
    long round = to.turn() / (1 + to.columns().units().earlier().size());
    Delivery chosen = reader.read(parts.get(Math.floorMod(round, parts.size())));
    chosen.plan().all().getFirst().group().isAGuess = true;
    return chosen;
  }
}
