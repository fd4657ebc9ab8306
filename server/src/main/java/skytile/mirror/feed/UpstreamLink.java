package skytile.mirror.feed;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import skytile.cluster.Charter;
import skytile.cluster.Timeouts;
import skytile.publish.feed.FeedNews;
import skytile.save.access.QuorumContact;
import skytile.world.Futures;
import skytile.world.Scheduler;

/**
 * The connections to one upstream: one that polls for news, and those that carry slices. The
 * control thread owns this.
 */
final class UpstreamLink {
  /** What a link tells its news to. */
  interface Reader {
    /** The last exposure that has been heard of. */
    long heardOf();

    /** Whether the next poll would ask for more exposures. */
    boolean hasRoom();

    FeedNews.Poll nextPoll(boolean atOnce);

    CompletableFuture<Void> meet(Charter charter);

    /** The word's age includes its time on the way. */
    void take(UpstreamLink link, FeedNews.Poll poll, FeedNews news, Optional<QuorumContact> word);

    /** Its news cannot be had. */
    void failed(UpstreamLink link, Throwable why);

    /** Some slices cannot be had. */
    void trouble(UpstreamLink link, String why);

    /** A request for slices has begun or ended. */
    void advance();
  }

  /** After a failure, or a poll that ended early with nothing. */
  static final Duration PAUSE = Duration.ofMillis(250);

  /** With fewer connections than this for each mirror, a sender's uplink is the limit. */
  private static final int UNCROWDED_CONNECTIONS = 8;

  final String url;
  private final Scheduler loop;
  private final FeedSources sources;
  private final Reader reader;
  private final FeedSources.Connection newsConnection;
  private final List<DataConnection> connections = new ArrayList<>();
  private Optional<Charter> charter = Optional.empty();
  private Optional<String> lag = Optional.empty();
  private int allowed = 1;
  private long roundTripNanos = Timeouts.LATE.toNanos();
  private long toldOf;
  private long wordAgeMillis;
  private long askedNanos;
  private long currentNanos;
  private long movedNanos;
  private long failedNanos;
  private boolean isPolling;
  private boolean isClosed;

  UpstreamLink(Scheduler loop, FeedSources sources, String url, Reader reader) {
    this.loop = loop;
    this.sources = sources;
    this.url = url;
    this.reader = reader;
    newsConnection = sources.connect(url);
    currentNanos = loop.nanoTime();
    movedNanos = currentNanos;
    failedNanos = currentNanos - PAUSE.toNanos();
  }

  void poll() {
    if (isClosed) {
      return;
    }
    FeedNews.Poll poll = reader.nextPoll(!isGreeted());
    long heardOf = reader.heardOf();
    askedNanos = loop.nanoTime();
    isPolling = true;
    Futures.listen(loop, newsConnection.news(poll), news -> meet(poll, heardOf, news), this::fail);
  }

  private void meet(FeedNews.Poll poll, long heardOf, FeedNews news) {
    isPolling = false;
    if (isClosed) {
      return;
    }
    if (charter.equals(Optional.of(news.charter()))) {
      take(poll, heardOf, news);
      return;
    }
    Futures.listen(
        loop,
        reader.meet(news.charter()),
        _ -> {
          charter = Optional.of(news.charter());
          take(poll, heardOf, news);
        },
        this::fail);
  }

  private void take(FeedNews.Poll poll, long heardOf, FeedNews news) {
    if (isClosed) {
      return;
    }
    long awayNanos =
        Math.max(0, loop.nanoTime() - askedNanos - MILLISECONDS.toNanos(news.heldMillis()));
    // A lost packet lengthens one sample, so the estimate falls at once and rises slowly.
    roundTripNanos = Math.min(awayNanos, roundTripNanos + (awayNanos - roundTripNanos) / 16);
    allowed = Math.clamp(news.connections(), 1, FeedNews.MAX_CONNECTIONS);
    Optional<QuorumContact> word =
        news.word()
            .map(
                it ->
                    new QuorumContact(
                        it.decided(), it.ageMillis() + NANOSECONDS.toMillis(awayNanos) + 1));
    lag = lagOf(news, word, heardOf);
    toldOf = word.map(it -> it.decided().exposureId()).orElse(0L);
    if (lag.isEmpty()) {
      currentNanos = loop.nanoTime();
      wordAgeMillis = word.orElseThrow().ageMillis();
    }
    reader.take(this, poll, news, word);
    if (poll.atOnce() || !news.decided().isEmpty() || loop.hasPassed(PAUSE, askedNanos)) {
      pollWithRoom();
    } else {
      loop.schedule(PAUSE, this::poll);
    }
  }

  /** A poll for no exposures is held for a second, in which a first copy would run dry. */
  private void pollWithRoom() {
    if (reader.hasRoom() || loop.hasPassed(PAUSE, askedNanos)) {
      poll();
    } else {
      loop.schedule(PAUSE.dividedBy(25), this::pollWithRoom);
    }
  }

  private Optional<String> lagOf(FeedNews news, Optional<QuorumContact> word, long heardOf) {
    if (word.filter(it -> it.ageMillis() < Timeouts.SLOW.toMillis()).isEmpty()) {
      return Optional.of("it has no news from a quorum");
    }
    if (news.last() < heardOf) {
      return Optional.of("it is behind this mirror");
    }
    // A mirror whose disk is full still passes on the word, which then names more than it has.
    return news.last() < toldOf ? Optional.of("it is behind the cluster") : Optional.empty();
  }

  private void fail(Throwable why) {
    if (!isClosed) {
      reader.failed(this, why);
    }
  }

  /** The earliest that the news which it has just taken can have been sent. */
  long sentNanos(FeedNews news) {
    return Math.min(loop.nanoTime(), askedNanos + MILLISECONDS.toNanos(news.heldMillis()));
  }

  boolean isGreeted() {
    return charter.isPresent();
  }

  /** Whether it has lately had news from a quorum, and all that this mirror had heard of. */
  boolean isCurrent() {
    return wordAgeMillis > 0 && !loop.hasPassed(Timeouts.SILENT, currentNanos);
  }

  Optional<String> lag() {
    return lag;
  }

  /** Why it has not been current for longer than an election takes. */
  Optional<String> lastingLag() {
    return lag.filter(_ -> loop.hasPassed(Timeouts.ANSWER, currentNanos));
  }

  /** On a full link the news may stall while slices still come, and that is not death. */
  boolean isSilent() {
    return isPolling
        && loop.hasPassed(Timeouts.ANSWER, askedNanos)
        && (loop.hasPassed(Timeouts.ANSWER, movedNanos)
            || loop.hasPassed(Timeouts.SLOW, askedNanos));
  }

  /** Each mirror that passes a word on adds to its age, so this says how far the cluster is. */
  long wordAgeMillis() {
    return wordAgeMillis;
  }

  long roundTripNanos() {
    return roundTripNanos;
  }

  /** When any of its data connections last brought bytes. */
  long movedNanos() {
    return movedNanos;
  }

  /** How many times longer than usual its answers may take, because many mirrors share it. */
  int crowding() {
    return Math.max(1, UNCROWDED_CONNECTIONS / allowed);
  }

  /** Its data connections, up to this many. It has none for a moment after one has failed. */
  List<DataConnection> connections(int most) {
    if (!loop.hasPassed(PAUSE, failedNanos)) {
      return List.of();
    }
    int count = Math.min(most, allowed);
    while (connections.size() < count) {
      connections.add(new DataConnection(loop, this, sources.connect(url)));
    }
    while (connections.size() > count && connections.getLast().isIdle()) {
      connections.removeLast().close();
    }
    return List.copyOf(connections.subList(0, count));
  }

  void closeStalledConnections() {
    connections.stream()
        .filter(DataConnection::isStalled)
        .toList()
        .forEach(stalled -> drop(stalled, "it does not send the slices that it was asked for"));
  }

  void moved() {
    movedNanos = loop.nanoTime();
  }

  void advance() {
    reader.advance();
  }

  void drop(DataConnection connection, String why) {
    if (connection.isWanted()) {
      failedNanos = loop.nanoTime();
      reader.trouble(this, why);
    }
    connection.blameUpstream();
    replace(connection);
  }

  /** Closes a connection. Its successor is made when slices are next dealt. */
  void replace(DataConnection connection) {
    connections.remove(connection);
    connection.close();
  }

  void close() {
    isClosed = true;
    newsConnection.close();
    connections.forEach(DataConnection::close);
    connections.clear();
  }
}
