package skytile.publish.stream;

import java.util.HashMap;
import java.util.HexFormat;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;
import skytile.exposure.ContentHash;
import skytile.filter.Screen;
import skytile.wire.Wire;
import skytile.world.Unavailable;

/**
 * The screens of a node's open streams. Caches and waiting work know one only by its name, and so
 * keep no watchlist of a stream that has left. Any thread may use it.
 */
final class Screens {
  /** Beyond these, a crowd that comes back after a break shares the heads of all alerts. */
  private static final int MOST_BESIDE_REPLAYS = 16;

  /** The heads of fewer usual exposures fit in the cache, where they serve the next filter too. */
  private static final int LEAST_EXPOSURES = 16;

  /** Equal screens have the same name. */
  record Named(String name, Screen screen) {
    Named(Screen screen) {
      this(hash(Wire.encode(Screen.class, screen)), screen);
    }
  }

  private final Map<String, SequencedSet<Use>> uses = new HashMap<>();
  private int besideReplays;

  /** One stream's use of a screen. */
  final class Use {
    private final String name;
    private final boolean isReplay;
    private @Nullable Screen screen;
    private volatile boolean isBehind = true;

    private Use(Named named, boolean isReplay) {
      name = named.name;
      screen = named.screen;
      this.isReplay = isReplay;
    }

    /** Present while new spans are to be screened. */
    Optional<String> name() {
      return Optional.of(name).filter(_ -> isBehind);
    }

    /** The screen stays, for the rest of the span that the stream is in. */
    void caughtUp() {
      synchronized (Screens.this) {
        besideReplays -= isBehind && !isReplay ? 1 : 0;
        isBehind = false;
      }
    }

    /** Called once. */
    void end() {
      synchronized (Screens.this) {
        caughtUp();
        screen = null;
        uses.computeIfPresent(name, (_, all) -> all.remove(this) && all.isEmpty() ? null : all);
      }
    }
  }

  /** For a stream that begins behind. Empty if it is better served without. */
  synchronized Optional<Use> use(Named screen, StreamRange range, boolean isReplay) {
    if (range.ahead().stream().filter(id -> id <= range.until()).count() < LEAST_EXPOSURES
        || (!isReplay && besideReplays == MOST_BESIDE_REPLAYS)) {
      return Optional.empty();
    }
    Use use = new Use(screen, isReplay);
    besideReplays += isReplay ? 0 : 1;
    uses.computeIfAbsent(use.name, _ -> new LinkedHashSet<>()).add(use);
    return Optional.of(use);
  }

  synchronized Screen named(String name) {
    return Optional.ofNullable(uses.get(name))
        .map(all -> all.getFirst().screen)
        .orElseThrow(() -> new Unavailable("its subscribers have left"));
  }

  static String hash(byte[] bytes) {
    return HexFormat.of().formatHex(ContentHash.sha256().digest(bytes));
  }
}
