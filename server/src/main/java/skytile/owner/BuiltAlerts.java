package skytile.owner;

import java.util.NavigableMap;
import skytile.alert.LongHistory;
import skytile.buffer.AlertBytes;

/**
 * Alerts that are ready to send. Whoever gets them releases their bytes.
 *
 * @param leftOut by row, the histories that are too long to build in. Those rows are light alerts
 */
public record BuiltAlerts(AlertBytes bytes, NavigableMap<Integer, LongHistory> leftOut) {}
