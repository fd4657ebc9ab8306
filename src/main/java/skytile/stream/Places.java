package skytile.stream;

import skytile.filter.Filter;
import skytile.world.Unavailable;

/** Counts a node's open streams against its limits. Any thread may use it. */
final class Places {
  /** An hour of exposures, so that subscribers who merely reconnect are never refused as replays. */
  private static final int REPLAY_EXPOSURES = 120;

  private final StreamLimits limits;
  private int streams;
  private int replays;
  private long filterBytes;

  Places(StreamLimits limits) {
    this.limits = limits;
  }

  synchronized int streams() {
    return streams;
  }

  /** Gives a place, or throws {@link Unavailable}. */
  synchronized Place enter(Selection selection, Start start) {
    Place place =
        new Place(
            selection.filter().map(Filter::memoryBytes).orElse(0L),
            start.from() < start.lastPublished() - REPLAY_EXPOSURES);
    refuseIf(streams == limits.streams(), limits.streams() + " open streams");
    refuseIf(place.isReplay && replays == limits.replays(), limits.replays() + " replays");
    refuseIf(
        filterBytes + place.bytes > limits.filterBytes(),
        limits.filterBytes() + " bytes of watchlists and regions");
    streams++;
    replays += place.isReplay ? 1 : 0;
    filterBytes += place.bytes;
    return place;
  }

  private static void refuseIf(boolean isFull, String limit) {
    if (isFull) {
      throw new Unavailable("this node is at its limit of " + limit + "; try another, or later");
    }
  }

  final class Place {
    private final long bytes;
    private boolean isReplay;

    private Place(long bytes, boolean isReplay) {
      this.bytes = bytes;
      this.isReplay = isReplay;
    }

    void caughtUp() {
      synchronized (Places.this) {
        replays -= isReplay ? 1 : 0;
        isReplay = false;
      }
    }

    /** Called once. */
    void leave() {
      synchronized (Places.this) {
        caughtUp();
        streams--;
        filterBytes -= bytes;
      }
    }
  }
}
