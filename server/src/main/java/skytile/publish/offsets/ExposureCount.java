package skytile.publish.offsets;

import java.util.List;

/**
 * How many of an exposure's alerts a topic has.
 *
 * @param millis when the exposure was taken
 */
public record ExposureCount(long exposureId, long millis, List<Integer> byPart) {}
