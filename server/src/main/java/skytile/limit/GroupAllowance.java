package skytile.limit;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import skytile.world.Unavailable;

/**
 * What one declared group may take of this node, over HTTP and Kafka together. In every other limit
 * the group counts as one client, from whatever addresses it comes. Any thread may use it.
 */
public final class GroupAllowance {
  private final String name;
  private final Set<Holder> streams = new LinkedHashSet<>();
  private int maxStreams;
  private volatile Optional<BytePace> pace = Optional.empty();
  private volatile boolean isRevoked;

  /** It allows no stream until it has its {@link #limit}. */
  public GroupAllowance(String name) {
    this.name = name;
  }

  public String name() {
    return name;
  }

  public Origin origin() {
    return new Origin("group " + name, "");
  }

  /** Cuts the newest streams past the new limit. A second's bytes may come at once. */
  public void limit(int mostStreams, Optional<Double> bytesASecond) {
    pace = bytesASecond.map(rate -> new BytePace(rate, rate.longValue()));
    List<Holder> surplus;
    synchronized (this) {
      maxStreams = mostStreams;
      surplus = streams.stream().skip(mostStreams).toList();
    }
    surplus.forEach(Holder::evict);
  }

  /** For when its token is no longer valid. */
  public void revoke() {
    isRevoked = true;
    limit(0, Optional.empty());
  }

  public boolean isRevoked() {
    return isRevoked;
  }

  /** Counts a stream until it is closed, or throws {@link Unavailable}. A repeat does nothing. */
  public synchronized void openStream(Holder stream) {
    if (!streams.contains(stream) && streams.size() >= maxStreams) {
      throw new Unavailable(
          "the group %s may have %s streams on this node".formatted(name, maxStreams));
    }
    streams.add(stream);
  }

  public synchronized void closeStream(Holder stream) {
    streams.remove(stream);
  }

  /** Of the alerts that it is sent, if they are limited. */
  public Optional<BytePace> pace() {
    return pace;
  }
}
