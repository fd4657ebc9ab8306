package skytile.client;

import java.util.Map;
import java.util.TreeMap;
import org.apache.commons.lang3.StringUtils;
import org.apache.commons.lang3.math.NumberUtils;

/**
 * How far a subscriber has got, and so what it must ask for after a cut. It carries its timeline
 * and the digest of the survey's history up to there, and names no cluster: any copy of that
 * history accepts it, and any other refuses it.
 */
public final class StreamPosition {
  private final Map<String, String> parameters;
  private long afterAlert;
  private long fromExposure;
  private String digest;
  private String timeline;

  /** That of the connection. It is the position's once a mark has come on it. */
  private String servedTimeline;

  private boolean isAtEnd;

  public StreamPosition(Subscription subscription) {
    this(subscription.parameters());
  }

  StreamPosition(Map<String, String> query) {
    parameters = new TreeMap<>(query);
    afterAlert = Long.parseLong(parameters.getOrDefault("after", "0"));
    fromExposure = Long.parseLong(parameters.getOrDefault("from", "0"));
    digest = parameters.getOrDefault("digest", "");
    timeline = parameters.getOrDefault("timeline", "");
    servedTimeline = timeline;
    if (fromExposure > afterAlert >>> 28) {
      afterAlert = 0; // of several starts, the latest counts
    }
  }

  /** Pins a live stream's start, so that a cut before its first event loses nothing. */
  public void startsAt(long exposureId) {
    if (afterAlert == 0) {
      fromExposure = Math.max(fromExposure, exposureId);
    }
  }

  /** Nodes of release 4.1 refuse the parameter, and their surveys' timeline is all zeros. */
  void isServedIn(String named) {
    servedTimeline = named.matches("0*") ? "" : named;
  }

  /** Pins the end that {@code follow=false} stood for, so that a resumed stream keeps it. */
  void endsAt(long exposureId) {
    parameters.remove("follow");
    parameters.put("until", Long.toString(exposureId));
  }

  /** The last exposure that the stream may have, by its id alone. */
  long until() {
    return NumberUtils.toLong(parameters.get("until"), Long.MAX_VALUE);
  }

  public void pass(StreamEvent event) {
    switch (event) {
      case StreamEvent.Alert alert -> afterAlert = alert.alertId();
      case StreamEvent.Progress mark -> pass(mark);
    }
  }

  private void pass(StreamEvent.Progress mark) {
    long through = mark.completeThrough();
    // A heartbeat inside an exposure must not take the position back to that exposure's start.
    boolean isBehind = afterAlert == 0 ? through + 1 < fromExposure : through < afterAlert >>> 28;
    if (!isBehind) {
      afterAlert = 0;
      fromExposure = through + 1;
    }
    if (!isBehind || digest.isEmpty()) {
      digest = mark.digest();
    }
    timeline = servedTimeline;
    isAtEnd = mark.isLast();
  }

  boolean isInsideAnExposure() {
    return afterAlert != 0;
  }

  /** The mark before an exposure's first alert has that exposure's digest. */
  boolean hasBegunAnExposure() {
    return isInsideAnExposure() || digestAsOf() >= fromExposure;
  }

  private long digestAsOf() {
    return NumberUtils.toLong(StringUtils.substringBefore(digest, '-'), -1);
  }

  /** Whether a mark has said that nothing is left. A connection's end proves nothing. */
  boolean isAtEnd() {
    return isAtEnd;
  }

  /** The parameters that continue the same selection from here. None before any start is known. */
  public Map<String, String> resumption() {
    Map<String, String> start = new TreeMap<>();
    if (afterAlert != 0) {
      start.put("after", Long.toString(afterAlert));
    } else if (fromExposure != 0) {
      start.put("from", Long.toString(fromExposure));
    }
    if (!digest.isEmpty()) {
      start.put("digest", digest);
    }
    // With a timeline, a start in the future would claim to have read all before it.
    boolean isAhead = afterAlert == 0 && !digest.isEmpty() && digestAsOf() < fromExposure - 1;
    if (!timeline.isEmpty() && !isAhead) {
      start.put("timeline", timeline);
    }
    return start;
  }

  /** The path and query of the rest of the stream. */
  public String target() {
    Map<String, String> query = new TreeMap<>(parameters);
    query.remove("progress");
    query.remove("timeline");
    query.put("checkpoints", "true");
    if (afterAlert != 0 || fromExposure != 0) {
      query.remove("from");
      query.remove("after");
    }
    query.putAll(resumption());
    return "/v1/alerts?" + QueryString.encode(query);
  }
}
