package skytile.coverage;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import skytile.coverage.ChipPattern.Outline;
import skytile.coverage.ChipPattern.Pose;
import skytile.exposure.Coverage;
import skytile.world.BoundedCache;

/** Keeps exposures as poses of a few cameras, which it learns as it goes. For any thread. */
final class Poses {
  private static final int MAX_CAMERAS = 4;

  /** A pattern costs about as much as this many tests, and a camera that warps fits none. */
  private static final int MISFITS_A_CAMERA = 64;

  private final BoundedCache<Long, Pose> byExposure;
  private volatile List<ChipPattern> cameras = List.of();
  private long misfits;

  Poses(long bytes) {
    byExposure = new BoundedCache<>(bytes);
  }

  @Nullable Pose of(long exposureId) {
    return byExposure.get(exposureId);
  }

  /** Keeps the exposure's pose, if it has one. */
  void learn(long exposureId, Coverage coverage) {
    List<Outline> chips = Outline.allOf(coverage);
    Optional<Pose> pose = cameras.stream().flatMap(it -> it.fit(chips).stream()).findFirst();
    if (pose.isPresent()) {
      byExposure.put(exposureId, pose.get(), pose.get().bytes());
    } else {
      // Poses keep their pattern's map alive, so the first is charged for it.
      newCamera(coverage, chips)
          .flatMap(it -> it.fit(chips))
          .ifPresent(it -> byExposure.put(exposureId, it, it.bytes() + it.pattern().bytes()));
    }
  }

  private synchronized Optional<ChipPattern> newCamera(Coverage coverage, List<Outline> chips) {
    Optional<ChipPattern> camera =
        misfits++ % MISFITS_A_CAMERA == 0 ? ChipPattern.of(coverage, chips) : Optional.empty();
    cameras = Stream.concat(camera.stream(), cameras.stream()).limit(MAX_CAMERAS).toList();
    return camera;
  }
}
