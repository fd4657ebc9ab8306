package skytile.publish.pull;

import java.util.List;
import skytile.exposure.DecidedExposure;

/**
 * How many alerts of an exposure pass a filter.
 *
 * @param byPart the count of part I of N at index I
 */
public record PartCounts(DecidedExposure exposure, List<Integer> byPart) {}
