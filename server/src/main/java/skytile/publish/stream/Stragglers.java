package skytile.publish.stream;

import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Knows which exposures a node's streams have yet to send. Any thread may use it. */
final class Stragglers {
  private final Set<OpenStream> streams = ConcurrentHashMap.newKeySet();

  /** It counts until it stops. */
  void add(OpenStream stream) {
    streams.add(stream);
    stream.whenStopped(() -> streams.remove(stream));
  }

  /** Replays do not count, since they may take days to get there. */
  boolean want(Span.Key span) {
    return streams.stream()
        .anyMatch(
            it ->
                it.completeThrough() < Math.min(span.last(), it.start().until())
                    && span.first() <= it.start().until()
                    && !it.isReplay());
  }
}
