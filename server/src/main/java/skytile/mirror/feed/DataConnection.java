package skytile.mirror.feed;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import skytile.cluster.Timeouts;
import skytile.publish.feed.FileHead;
import skytile.publish.feed.SliceRange;
import skytile.world.Futures;
import skytile.world.Scheduler;

/**
 * One connection that carries slices, with the requests that it still owes. Between files it is
 * silent: under BBR, one lost heartbeat would collapse the sender's estimate of its bandwidth. The
 * control thread owns this.
 */
final class DataConnection {
  /** A burst that took less than this says little about a connection's speed. */
  private static final double SHORTEST_NANOS = 20e6;

  /** A megabyte a second, until it has been measured. */
  private static final double FIRST_BYTES_PER_NANO = 1e-3;

  final UpstreamLink link;
  private final Scheduler loop;
  private final FeedSources.Connection connection;
  private final Deque<Request> owed = new ArrayDeque<>();
  private double bytesPerNano = FIRST_BYTES_PER_NANO;
  private long answeredNanos;
  private long movedNanos;

  /** A request for a range of one download's slices. */
  final class Request implements FeedSources.Receiver {
    final Download download;
    final SliceRange range;
    final boolean isHedge;
    final long askedNanos = loop.nanoTime();
    private int received;
    private boolean isOver;

    private Request(Download download, SliceRange range, boolean isHedge) {
      this.download = download;
      this.range = range;
      this.isHedge = isHedge;
    }

    DataConnection connection() {
      return DataConnection.this;
    }

    boolean isOver() {
      return isOver;
    }

    /** When its first byte could have come, if nothing was ahead of it. */
    long dueNanos() {
      return later(askedNanos + link.roundTripNanos(), download.dueNanos());
    }

    private long startNanos() {
      return later(dueNanos(), answeredNanos);
    }

    private int bytesBefore(int slice) {
      return download.offset(slice) - download.offset(range.from()) - received;
    }

    @Override
    public void begin(FileHead head) {
      onLoop(
          () -> {
            download.begin(this, head);
            link.advance();
          });
    }

    @Override
    public void take(byte[] bytes) {
      onLoop(
          () -> {
            download.take(range, received, bytes);
            received += bytes.length;
            if (download.isWhole()) {
              link.advance();
            }
          });
    }

    private void end(FeedSources.Ending ending) {
      if (!isOver) {
        if (received > 0 && range.kind() == SliceRange.Kind.ROWS) {
          bytesPerNano =
              received / Math.max((double) (loop.nanoTime() - startNanos()), SHORTEST_NANOS);
        }
        isOver = true;
        owed.remove(this);
        answeredNanos = loop.nanoTime();
        download.end(this, ending);
        if (isTrickling()) {
          link.replace(DataConnection.this);
        }
        link.advance();
      }
    }

    private void fail(Throwable why) {
      if (!isOver) {
        link.drop(DataConnection.this, String.valueOf(why.getMessage()));
        link.advance();
      }
    }

    private void onLoop(Runnable arrival) {
      loop.execute(
          () -> {
            if (!isOver) {
              movedNanos = loop.nanoTime();
              link.moved();
              arrival.run();
            }
          });
    }
  }

  DataConnection(Scheduler loop, UpstreamLink link, FeedSources.Connection connection) {
    this.loop = loop;
    this.link = link;
    this.connection = connection;
    answeredNanos = loop.nanoTime();
    movedNanos = answeredNanos;
  }

  Request ask(Download download, SliceRange range, boolean isHedge) {
    Request request = new Request(download, range, isHedge);
    owed.add(request);
    Futures.listen(loop, connection.slices(range, request), request::end, request::fail);
    return request;
  }

  boolean isIdle() {
    return owed.isEmpty();
  }

  /** Whether some download still waits for it. */
  boolean isWanted() {
    return owed.stream().anyMatch(request -> request.download.isOpen());
  }

  /** Whether a new request would wait behind one that nobody needs any more. */
  boolean hasBacklog() {
    return owed.stream().anyMatch(request -> !request.download.isOpen());
  }

  /**
   * Whether it has sent its own share of all files that exist, has room for a hedge, and is not
   * itself late with one.
   */
  boolean isSpare(int mostHedges, long lateNanos) {
    List<Request> due = owed.stream().filter(request -> request.download.isDue()).toList();
    return due.isEmpty()
        || (due.size() < mostHedges
            && due.stream().allMatch(request -> request.isHedge)
            && loop.nanoTime() - later(due.getFirst().startNanos(), movedNanos) < lateNanos);
  }

  int owedRequests() {
    return owed.size();
  }

  long owedBytes() {
    return owed.stream().mapToLong(request -> request.bytesBefore(request.range.to())).sum();
  }

  /** How long a new request for so many bytes would take, at the speed that it last had. */
  double nanosFor(int bytes) {
    return link.roundTripNanos() + (owedBytes() + bytes) / bytesPerNano;
  }

  /** How long until it has sent a slice that it owes, at its present speed; perhaps infinite. */
  double nanosUntil(Request request, int slice) {
    double bytes = request.bytesBefore(slice + 1);
    for (Request ahead : owed) {
      if (ahead.equals(request)) {
        break;
      }
      bytes += ahead.bytesBefore(ahead.range.to());
    }
    Request first = owed.getFirst();
    double sendingNanos = Math.max(1, loop.nanoTime() - first.startNanos());
    // It has had no time to show its speed if the request ahead has only just ended.
    boolean hasJustBegun = first.received == 0 && sendingNanos < SHORTEST_NANOS;
    return bytes / (hasJustBegun ? bytesPerNano : first.received / sendingNanos);
  }

  long movedNanos() {
    return movedNanos;
  }

  /**
   * Whether a new connection would serve better: this one has brought nothing for longer than its
   * first request could be held, or is still busy with a file that came long ago by other ways.
   */
  boolean isStalled() {
    Request first = owed.peekFirst();
    if (first == null) {
      return false;
    }
    Download download = first.download;
    if (!download.isOpen()) {
      return loop.hasPassed(Timeouts.SILENT, download.endedNanos());
    }
    Duration hold = download.isDue() ? Duration.ZERO : first.range.kind().hold();
    return loop.hasPassed(hold.plus(Timeouts.SLOW), later(first.startNanos(), movedNanos));
  }

  /**
   * Whether its next answer is long overdue. The fault may be this connection's alone, and there
   * may be no other to hedge on. This is asked only between two answers, where a new connection
   * loses nothing, so a link that is slow for all still gets every file across.
   */
  private boolean isTrickling() {
    Request next = owed.peekFirst();
    return next != null
        && next.download.isDue()
        && loop.hasPassed(Timeouts.SLOW.multipliedBy(link.crowding()), next.dueNanos());
  }

  /** Tells the downloads that it still owes to turn to other upstreams. */
  void blameUpstream() {
    owed.forEach(request -> request.download.failedAt(link));
  }

  void close() {
    connection.close();
    owed.forEach(request -> request.isOver = true);
    owed.clear();
  }

  private static long later(long aNanos, long bNanos) {
    return aNanos - bNanos > 0 ? aNanos : bNanos;
  }
}
