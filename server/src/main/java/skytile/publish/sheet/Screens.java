package skytile.publish.sheet;

import java.util.HashMap;
import java.util.HexFormat;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import skytile.exposure.ContentHash;
import skytile.filter.Screen;
import skytile.publish.range.StreamRange;
import skytile.wire.Wire;
import skytile.world.Unavailable;

/**
 * The screens of a node's open streams. Caches and waiting work know one only by its name, and so
 * keep no watchlist of a stream that has left. Any thread may use it.
 */
public final class Screens {
  /** If more come back after the same break, they all share the heads of all alerts instead. */
  private static final int MOST_APART = 16;

  /** The heads of fewer usual exposures fit in the cache, where they serve the next filter too. */
  private static final int LEAST_EXPOSURES = 16;

  /** Equal screens have the same name. */
  public record Named(String name, Screen screen) {
    public Named(Screen screen) {
      this(hash(Wire.encode(Screen.class, screen)), screen);
    }
  }

  private record Held(Screen screen, int holds) {}

  private final Map<String, Held> byName = new HashMap<>();

  /** How many streams that are on their way to the present are at each exposure. */
  private final NavigableMap<Long, Integer> returning = new TreeMap<>();

  /** One stream's use of a screen. */
  public final class Use {
    private final String name;
    private final boolean isReturning;

    /** Streams within so many ids are near it. Ids may have gaps. */
    private final long nearIds;

    private final Runnable release;
    private long position;
    private volatile boolean isBehind = true;

    private Use(Named named, StreamRange range, boolean isReplay) {
      name = named.name;
      release = hold(named);
      isReturning = !isReplay || range.until() > range.lastPublished();
      position = range.ahead().getFirst();
      nearIds = Math.max(StreamRange.REPLAY_EXPOSURES, range.ahead().getLast() - position);
    }

    /** Present while new spans are to be screened. */
    public Optional<String> name() {
      return Optional.of(name).filter(_ -> isBehind && !(isReturning && isInACrowd()));
    }

    /** Notes where its stream is. */
    public void reach(long exposureId) {
      synchronized (Screens.this) {
        count(-1);
        position = exposureId;
        count(1);
      }
    }

    /** The screen stays, for the rest of the span that the stream is in. */
    public void caughtUp() {
      synchronized (Screens.this) {
        count(-1);
        isBehind = false;
      }
    }

    private void count(int change) {
      if (isBehind && isReturning) {
        returning.merge(position, change, Integer::sum);
        returning.remove(position, 0);
      }
    }

    private boolean isInACrowd() {
      synchronized (Screens.this) {
        int near = 0;
        for (var place : returning.tailMap(position - nearIds).entrySet()) {
          if (near > MOST_APART || place.getKey() - position > nearIds) {
            break;
          }
          near += place.getValue();
        }
        return near > MOST_APART;
      }
    }

    /** Called once. */
    public void end() {
      caughtUp();
      release.run();
    }
  }

  /** For a stream that begins behind. Empty if it is better served without. */
  public synchronized Optional<Use> use(Named screen, StreamRange range, boolean isReplay) {
    if (range.ahead().stream().filter(id -> id <= range.until()).count() < LEAST_EXPOSURES) {
      return Optional.empty();
    }
    Use use = new Use(screen, range, isReplay);
    use.count(1);
    return Optional.of(use);
  }

  /** Makes a screen known by its name, and gives what undoes that. */
  public synchronized Runnable hold(Named named) {
    byName.merge(
        named.name, new Held(named.screen, 1), (old, _) -> new Held(old.screen, old.holds + 1));
    String name = named.name;
    return () -> release(name);
  }

  private synchronized void release(String name) {
    byName.computeIfPresent(
        name, (_, it) -> it.holds > 1 ? new Held(it.screen, it.holds - 1) : null);
  }

  public synchronized Screen named(String name) {
    return Optional.ofNullable(byName.get(name))
        .map(Held::screen)
        .orElseThrow(() -> new Unavailable("its subscribers have left"));
  }

  static String hash(byte[] bytes) {
    return HexFormat.of().formatHex(ContentHash.sha256().digest(bytes));
  }
}
