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
  /** If more come back after the same break, they all share the heads of all alerts instead. */
  private static final int MOST_APART = 16;

  /** The heads of fewer usual exposures fit in the cache, where they serve the next filter too. */
  private static final int LEAST_EXPOSURES = 16;

  /** Equal screens have the same name. */
  record Named(String name, Screen screen) {
    Named(Screen screen) {
      this(hash(Wire.encode(Screen.class, screen)), screen);
    }
  }

  private final Map<String, SequencedSet<Use>> uses = new HashMap<>();

  /** Those of streams that are on their way to the present. */
  private final SequencedSet<Use> returning = new LinkedHashSet<>();

  private final SequencedSet<Use> returningScreened = new LinkedHashSet<>();

  /** One stream's use of a screen. */
  final class Use {
    private final String name;
    private final long firstId;
    private final long lastNearId;
    private @Nullable Screen screen;
    private volatile boolean isScreening = true;

    private Use(Named named, StreamRange range) {
      name = named.name;
      screen = named.screen;
      firstId = range.ahead().getFirst();
      lastNearId = range.ahead().getLast();
    }

    /** Present while new spans are to be screened. */
    Optional<String> name() {
      return Optional.of(name).filter(_ -> isScreening);
    }

    /** The screen stays, for the rest of the span that the stream is in. */
    void caughtUp() {
      synchronized (Screens.this) {
        returning.remove(this);
        stopScreening();
      }
    }

    private void stopScreening() {
      returningScreened.remove(this);
      isScreening = false;
    }

    private boolean isNear(Use other) {
      return firstId <= other.lastNearId && other.firstId <= lastNearId;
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
    if (range.ahead().stream().filter(id -> id <= range.until()).count() < LEAST_EXPOSURES) {
      return Optional.empty();
    }
    Use use = new Use(screen, range);
    uses.computeIfAbsent(use.name, _ -> new LinkedHashSet<>()).add(use);
    if (!isReplay || range.until() > range.lastPublished()) {
      returning.add(use);
      returningScreened.add(use);
      if (returning.reversed().stream()
          .filter(use::isNear)
          .skip(MOST_APART)
          .findAny()
          .isPresent()) {
        returningScreened.stream().filter(use::isNear).toList().forEach(Use::stopScreening);
      }
    }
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
