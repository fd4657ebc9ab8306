package skytile.coverage;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import skytile.coverage.ChipPattern.Outline;
import skytile.coverage.ChipPattern.Pose;
import skytile.exposure.Coverage;
import skytile.world.BoundedCache;

/**
 * Keeps exposures as poses of a few cameras, which it learns as it goes. Once its memory is full it
 * also puts them on a shelf, so a field may have any number of visits. For any thread.
 */
final class Poses {
  private static final int MAX_CAMERAS = 4;

  /** A pattern costs about as much as this many tests, and a camera that warps fits none. */
  private static final int MISFITS_A_CAMERA = 64;

  /** Its number is the misfit that it was made from. */
  private record Camera(long number, ChipPattern pattern) {
    Optional<Posed> fit(List<Outline> chips) {
      return pattern.fit(chips).map(it -> new Posed(this, it));
    }
  }

  private record Posed(Camera camera, Pose pose) {}

  private final BoundedCache<Long, Posed> byExposure;
  private final PoseShelf shelf;

  /** Those of the poses on the shelf, by number. */
  private final BoundedCache<Long, ChipPattern> shelvedPatterns;

  private volatile List<Camera> cameras = List.of();
  private long misfits;

  /** Until this is used up, no pose has been dropped, and none is shelved. */
  private volatile long roomBytes;

  Poses(PoseShelf shelf, long bytes) {
    this.shelf = shelf;
    roomBytes = bytes - bytes / 8;
    byExposure = new BoundedCache<>(roomBytes);
    shelvedPatterns = new BoundedCache<>(bytes / 8);
  }

  @Nullable Pose inMemory(long exposureId) {
    Posed posed = byExposure.get(exposureId);
    return posed == null ? null : posed.pose;
  }

  /** It stays there, since a search through more than fit would only push out others. */
  @Nullable Pose shelved(long exposureId) {
    ByteBuffer packed = roomBytes < 0 ? shelf.get(exposureId) : null;
    if (packed == null) {
      return null;
    }
    ChipPattern pattern = shelvedPatterns.get(packed.getLong());
    return pattern == null ? null : pattern.readPose(packed);
  }

  /** Keeps the exposure's pose, if it has one. */
  void learn(long exposureId, Coverage coverage) {
    List<Outline> chips = Outline.allOf(coverage);
    Optional<Posed> posed = cameras.stream().flatMap(it -> it.fit(chips).stream()).findFirst();
    if (posed.isPresent()) {
      keep(exposureId, posed.get(), 0);
    } else {
      // Poses keep their pattern alive, so the first is charged for it.
      newCamera(coverage, chips)
          .flatMap(it -> it.fit(chips))
          .ifPresent(it -> keep(exposureId, it, it.camera.pattern.bytes()));
    }
  }

  private synchronized void keep(long exposureId, Posed posed, long moreBytes) {
    long bytes = posed.pose.bytes() + moreBytes;
    if (roomBytes >= 0 && roomBytes < bytes) {
      byExposure.entries().forEach(it -> shelve(it.getKey(), it.getValue()));
    }
    if (roomBytes < bytes) {
      shelve(exposureId, posed);
    }
    roomBytes = Math.max(-1, roomBytes - bytes);
    byExposure.put(exposureId, posed, bytes);
  }

  private void shelve(long exposureId, Posed posed) {
    Camera camera = posed.camera;
    shelvedPatterns.put(camera.number, camera.pattern, camera.pattern.bytes());
    ByteBuffer packed = ByteBuffer.allocate(PoseShelf.BYTES).putLong(camera.number);
    posed.pose.writeTo(packed);
    shelf.put(exposureId, packed.clear());
  }

  private synchronized Optional<Camera> newCamera(Coverage coverage, List<Outline> chips) {
    Optional<Camera> camera =
        misfits++ % MISFITS_A_CAMERA == 0
            ? ChipPattern.of(coverage, chips).map(it -> new Camera(misfits, it))
            : Optional.empty();
    cameras = Stream.concat(camera.stream(), cameras.stream()).limit(MAX_CAMERAS).toList();
    return camera;
  }
}
