package skytile.tile;

import java.time.Duration;

/**
 * How a node looks after its replicas. The log makes exposures safe, so flushing only bounds
 * memory, the log's length and the work of a restart.
 *
 * @param flushBytes replicas are flushed at this much unflushed data, and wait at three times it
 * @param flushPeriod they are flushed at least this often
 */
public record TileSettings(long flushBytes, Duration flushPeriod, long scrubBytesPerSecond) {}
