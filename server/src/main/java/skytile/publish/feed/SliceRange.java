package skytile.publish.feed;

import java.time.Duration;
import skytile.world.BadInput;

/**
 * Names some of the equal slices that every file of the feed is cut into. The name needs neither
 * the exposure's id nor its size, so a mirror can ask before the exposure exists.
 *
 * @param after the file belongs to the first exposure past this one
 * @param to the first slice that is not wanted
 * @param tag means nothing to a sender. A new one leads past a stale copy in a relay's cache
 */
public record SliceRange(long after, Kind kind, int from, int to, String tag) {
  public static final int SLICES = 72;

  /** An exposure's two files. */
  public enum Kind {
    /** Held for less than the minute after which caches and proxies give up. */
    ROWS(Duration.ofSeconds(45)),
    /** Held briefly, since it is asked for behind the rows, and delays what is asked behind it. */
    DECISION(Duration.ofSeconds(1));

    private final long holdMillis;

    Kind(Duration hold) {
      holdMillis = hold.toMillis();
    }

    /** How long a sender holds a request for a file that does not exist yet. */
    public Duration hold() {
      return Duration.ofMillis(holdMillis);
    }
  }

  public SliceRange {
    BadInput.require(
        from >= 0 && from < to && to <= SLICES,
        "a file has the slices 0 to " + (SLICES - 1) + ", and 'to' must be past 'from'");
  }

  /** The offset at which a slice begins, in a file of so many bytes. */
  public static int offset(int slice, long fileBytes) {
    return (int) (fileBytes * slice / SLICES);
  }
}
