package skytile.publish.stream;

import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Knows which exposures a node's streams have yet to send. Any thread may use it. */
final class Stragglers {
  /** A replay counts only within so many ids. The files hold about that many usual exposures. */
  private static final int REPLAYS_REACH = 400;

  private final Set<OpenStream> streams = ConcurrentHashMap.newKeySet();

  /** It counts until it stops. */
  void add(OpenStream stream) {
    streams.add(stream);
    stream.whenStopped(() -> streams.remove(stream));
  }

  boolean want(Span.Key span) {
    return streams.stream()
        .anyMatch(
            it ->
                it.completeThrough() < Math.min(span.last(), it.start().until())
                    && span.first() <= it.start().until()
                    && (!it.isReplay() || span.first() - it.completeThrough() < REPLAYS_REACH));
  }
}
