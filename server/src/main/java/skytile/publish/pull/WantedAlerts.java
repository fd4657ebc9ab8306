package skytile.publish.pull;

import java.util.Optional;
import skytile.filter.Filter;
import skytile.owner.StreamPart;

/**
 * Which alerts somebody wants, wherever it starts.
 *
 * @param part as a subscriber names it
 * @param history false for light alerts
 */
public record WantedAlerts(Optional<Filter> filter, StreamPart part, boolean history) {}
