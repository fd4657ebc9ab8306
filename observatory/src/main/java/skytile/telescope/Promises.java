package skytile.telescope;

import java.time.Duration;
import java.util.Optional;

/**
 * What the operator says of a watched folder's writers. A seal needs none of it.
 *
 * @param markers that an empty {@code NAME.done} is made only once all of NAME is in the folder
 * @param renames that a file or subfolder gets its final name only once it is whole
 * @param settle that no writer pauses for this long
 * @param chipDeadline that they write straight into the folder, so that a chip that is not sealed
 *     after this long a silence has failed
 * @param coverage whether every entry has coverage
 */
public record Promises(
    boolean markers,
    boolean renames,
    Optional<Duration> settle,
    Optional<Duration> chipDeadline,
    Optional<Boolean> coverage) {
  boolean countsTime() {
    return markers || renames || settle.isPresent() || chipDeadline.isPresent();
  }
}
