package skytile.verify;

import java.util.Set;

/**
 * An exposure's declared columns.
 *
 * @param values by row, as {@link DetectionDigest#ofColumns} gives them
 * @param inHistory the same for just the columns that histories have
 */
public record SentColumns(Set<String> names, long[] values, long[] inHistory) {}
