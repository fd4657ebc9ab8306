package skytile.client;

import java.util.Map;
import java.util.TreeMap;

/** How far a subscriber has got, and so what it must ask for after a cut. */
public final class Bookmark {
  private final Subscription subscription;
  private long afterAlert;
  private long fromExposure;

  public Bookmark(Subscription subscription) {
    this.subscription = subscription;
    this.afterAlert = Long.parseLong(subscription.parameters().getOrDefault("after", "0"));
    this.fromExposure = Long.parseLong(subscription.parameters().getOrDefault("from", "0"));
  }

  /** Pins a live stream's start, so that a cut before its first event loses nothing. */
  public void startsAt(long exposureId) {
    if (afterAlert == 0 && !subscription.parameters().containsKey("fromMjd")) {
      fromExposure = Math.max(fromExposure, exposureId);
    }
  }

  public void pass(StreamEvent event) {
    switch (event) {
      case StreamEvent.Alert alert -> afterAlert = alert.alertId();
      case StreamEvent.Progress(long through) -> {
        // A heartbeat inside an exposure must not take the position back to that exposure's start,
        // nor one before a start that is given as a time lose that start.
        boolean started = afterAlert != 0 || !subscription.parameters().containsKey("fromMjd");
        if (started && through >= afterAlert >>> 28) {
          afterAlert = 0;
          fromExposure = Math.max(fromExposure, through + 1);
        }
      }
    }
  }

  /** Whether every exposure up to {@code until} is known to be complete. */
  boolean isPastUntil() {
    String until = subscription.parameters().get("until");
    return until != null && afterAlert == 0 && fromExposure > Long.parseLong(until);
  }

  /** The path and query of the rest of the stream. */
  public String target() {
    Map<String, String> query = new TreeMap<>(subscription.parameters());
    query.put("progress", "true");
    if (afterAlert != 0 || fromExposure != 0) {
      query.keySet().removeIf(name -> name.matches("from|fromMjd|after"));
      query.put(
          afterAlert != 0 ? "after" : "from", "" + (afterAlert != 0 ? afterAlert : fromExposure));
    }
    return "/v1/alerts?" + QueryString.encode(query);
  }
}
