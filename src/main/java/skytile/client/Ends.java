package skytile.client;

import org.jspecify.annotations.Nullable;

/**
 * Tells a stream's end from a cut that a proxy has passed on as one, where no mark vouches for it.
 * It is believed once a second connection has ended in the same place, unless that one held only
 * heartbeats: a node sends those while it waits for more.
 */
final class Ends {
  private String endedBefore = "";
  private @Nullable StreamEvent opening;
  private int heartbeats;
  private boolean hasMoved;

  void connected() {
    opening = null;
    heartbeats = 0;
    hasMoved = false;
  }

  void pass(StreamEvent event) {
    if (opening == null) {
      opening = event;
    } else if (opening.equals(event)) {
      heartbeats++;
    } else {
      hasMoved = true;
    }
  }

  /** Notes that the connection has ended in this place, and says whether the stream has too. */
  boolean isFinal(String place) {
    boolean isSecond = place.equals(endedBefore);
    endedBefore = place;
    return isSecond && (hasMoved || heartbeats == 0);
  }
}
