package skytile.simulation;

import static skytile.simulation.Timeline.MILLI;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import skytile.cluster.ReplicaCalls;
import skytile.mirror.Upstream;
import skytile.publish.feed.Feed;
import skytile.publish.feed.FeedNews;
import skytile.publish.feed.LastSaved;
import skytile.publish.feed.SliceRange;
import skytile.save.ledger.Lineage;
import skytile.save.register.RegisterSource;
import skytile.store.replica.ShardCopy;
import skytile.store.replica.ShardPages;
import skytile.store.replica.ShardRuns;
import skytile.world.Futures;
import skytile.world.Unavailable;

/** A mirror's link to the nodes and mirrors that it follows, for one run of its process. */
final class SimulatedUpstream implements Upstream {
  /** A node's or a mirror's present process. */
  record Sender(Site.Machine machine, Feed feed, ReplicaCalls replicas) {}

  private final Site site;
  private final Timeline timeline;
  private final Life life;
  private final List<Supplier<Sender>> senders;
  private final FeedPath path;
  private final Runnable onPage;
  private Optional<Integer> preferred = Optional.empty();
  private long pagesEndNanos;

  SimulatedUpstream(
      Site site, Life life, List<Supplier<Sender>> senders, FeedPath path, Runnable onPage) {
    this.path = path;
    this.onPage = onPage;
    this.site = site;
    this.timeline = site.timeline;
    this.life = life;
    this.senders = senders;
  }

  @Override
  public List<String> urls() {
    return IntStream.range(0, senders.size()).mapToObj(Integer::toString).toList();
  }

  @Override
  public Connection connect(String url) {
    path.connectionsMade++;
    path.connectedTo.add(Integer.valueOf(url));
    return new Pipe(Integer.parseInt(url));
  }

  @Override
  public void learn(String url, List<String> addresses) {}

  @Override
  public void prefer(List<String> best, List<String> others) {
    preferred = best.stream().findFirst().map(Integer::valueOf);
  }

  @Override
  public CompletableFuture<LastSaved> lastSaved() {
    return ask(sender -> sender.feed().lastSaved());
  }

  @Override
  public RegisterSource register() {
    return (after, within) ->
        ask(sender -> RegisterSource.from(sender.replicas()).rows(after, within));
  }

  @Override
  public ShardCopy.Source pages(LongFunction<CompletableFuture<Lineage>> history) {
    return new ShardCopy.Source() {
      @Override
      public CompletableFuture<Optional<ShardRuns.Offered>> offer(ShardRuns.OfferRuns wanted) {
        if (path.hasOnlyPages) {
          return ShardCopy.Source.super.offer(wanted);
        }
        if (path.losesOffers) {
          return Futures.unavailable("the offer did not come in time");
        }
        if (path.heldOffers.isPresent()) {
          path.heldOffers.get().add(wanted);
          return new CompletableFuture<>();
        }
        path.shardsAsked += wanted.shards().size();
        ShardRuns.OfferRuns taken = path.offering.apply(wanted);
        return counted(source -> source.offer(taken));
      }

      @Override
      public CompletableFuture<ShardRuns.RunBytes> read(int node, ShardRuns.ReadRuns wanted) {
        return counted(source -> source.read(node, wanted));
      }

      @Override
      public CompletableFuture<ShardPages.CurvePage> curves(ShardPages.CopyCurves page) {
        return counted(source -> source.curves(page));
      }

      @Override
      public CompletableFuture<ShardPages.VisitPage> visits(ShardPages.CopyVisits page) {
        return ask(sender -> ShardCopy.from(sender.replicas()).visits(page));
      }
    };
  }

  private <T> CompletableFuture<T> counted(
      Function<ShardCopy.Source, CompletableFuture<T>> request) {
    onPage.run();
    CompletableFuture<T> answer = ask(sender -> request.apply(ShardCopy.from(sender.replicas())));
    return path.pageNanos == 0 ? answer : pageTurn().thenCompose(_ -> answer);
  }

  private CompletableFuture<Void> pageTurn() {
    pagesEndNanos = Math.max(pagesEndNanos, timeline.now()) + path.pageNanos;
    CompletableFuture<Void> passed = new CompletableFuture<>();
    timeline.after(pagesEndNanos - timeline.now(), () -> life.execute(() -> passed.complete(null)));
    return passed;
  }

  private <T> CompletableFuture<T> ask(Function<Sender, CompletableFuture<T>> request) {
    if (preferred.isEmpty()) {
      return Futures.unavailable("none is connected");
    }
    Sender sender = senders.get(preferred.get()).get();
    CompletableFuture<T> answer = new CompletableFuture<>();
    site.ask(
        sender.machine(),
        _ -> path.isCut ? Futures.unavailable("the link is cut") : request.apply(sender),
        value -> life.execute(() -> answer.complete(value)),
        failure -> life.execute(() -> answer.completeExceptionally(failure)));
    return answer;
  }

  /**
   * A connection. It serves one request at a time and delivers in order. Once a packet is lost for
   * good, or the sender has died without a reset, it is silent.
   */
  private final class Pipe implements Connection {
    private final int upstream;
    private final Deque<Runnable> unserved = new ArrayDeque<>();
    private final Deque<CompletableFuture<?>> unanswered = new ArrayDeque<>();
    private Optional<Sender> sender = Optional.empty();
    private Life senderLife = life;
    private long clearNanos;
    private boolean isServing;
    private boolean isSilent;
    private boolean isClosed;

    Pipe(int upstream) {
      this.upstream = upstream;
    }

    @Override
    public CompletableFuture<FeedNews> news(FeedNews.Poll poll) {
      CompletableFuture<FeedNews> answer = new CompletableFuture<>();
      return request(
          answer,
          feed ->
              feed.news(poll, path.mirrors)
                  .thenAccept(
                      news -> {
                        FeedNews sent = path.tamperNews.apply(news);
                        send(0, () -> answer.complete(sent));
                      }));
    }

    @Override
    public CompletableFuture<Ending> slices(SliceRange range, Receiver receiver) {
      CompletableFuture<Ending> answer = new CompletableFuture<>();
      return request(
          answer,
          feed -> {
            Optional<FeedPath.Copy> stale = path.staleCopy(upstream, range);
            if (stale.isPresent()) {
              sendSlices(range, stale.get(), receiver, answer);
              return CompletableFuture.completedFuture(null);
            }
            return feed.file(
                    range, path.mirrors, path.forgetsWindows, () -> isClosed || life.isDead())
                .thenCompose(found -> sendAnswer(range, found, receiver, answer));
          });
    }

    private CompletableFuture<Void> sendAnswer(
        SliceRange range, Feed.Answer found, Receiver receiver, CompletableFuture<Ending> answer) {
      switch (found) {
        case Feed.Answer.NotYet _ -> {
          path.emptyAnswers++;
          send(0, () -> answer.complete(new Ending.NotYet()));
        }
        case Feed.Answer.Gone(long through) ->
            send(0, () -> answer.complete(new Ending.Gone(through)));
        case Feed.Answer.Found(var head, var _) when path.isGone.test(head.exposure().id()) ->
            send(0, () -> answer.complete(new Ending.Gone(head.exposure().id())));
        case Feed.Answer.Found(var head, var file) -> {
          return file.get()
              .thenAccept(
                  bytes ->
                      sendSlices(
                          range,
                          path.passed(upstream, range, new FeedPath.Copy(head, bytes)),
                          receiver,
                          answer));
        }
      }
      return CompletableFuture.completedFuture(null);
    }

    private void sendSlices(
        SliceRange range, FeedPath.Copy copy, Receiver receiver, CompletableFuture<Ending> answer) {
      int from = SliceRange.offset(range.from(), copy.bytes().length);
      int to = SliceRange.offset(range.to(), copy.bytes().length);
      int middle = timeline.random.nextInt(from, to + 1);
      path.sentSlices += range.to() - range.from();
      send(0, () -> receiver.begin(copy.head()));
      for (byte[] piece :
          List.of(
              Arrays.copyOfRange(copy.bytes(), from, middle),
              Arrays.copyOfRange(copy.bytes(), middle, to))) {
        isSilent |= path.losesPiece();
        send(path.delayOfPiece(upstream), () -> receiver.take(piece));
      }
      send(0, () -> answer.complete(new Ending.Sent()));
    }

    private <T> CompletableFuture<T> request(
        CompletableFuture<T> answer, Function<Feed, CompletableFuture<Void>> handler) {
      if (sender.isEmpty()) {
        sender = Optional.of(senders.get(upstream).get());
        senderLife = sender.get().machine().life;
      }
      unanswered.removeIf(CompletableFuture::isDone);
      unanswered.add(answer);
      if (senderLife.isDead() && timeline.random.nextBoolean()) {
        reset("the connection is refused");
        return answer;
      }
      Feed feed = sender.get().feed();
      Runnable serve =
          () ->
              Futures.listen(
                  handler.apply(feed),
                  _ -> serveNext(),
                  why -> {
                    Site.expectPassing(why);
                    reset(String.valueOf(why.getMessage()));
                  });
      unserved.add(serve);
      timeline.after(
          path.oneWayNanos,
          () -> {
            if (!isServing) {
              serveNext();
            }
          });
      return answer;
    }

    private void serveNext() {
      isServing = !unserved.isEmpty() && !isClosed;
      if (isServing) {
        senderLife.execute(unserved.remove());
      }
    }

    private void reset(String why) {
      send(0, () -> unanswered.forEach(it -> it.completeExceptionally(new Unavailable(why))));
    }

    /** An extra delay stays with this connection, even if the path heals, as a bad route would. */
    private void send(long extraNanos, Runnable arrival) {
      isSilent |= path.isCut;
      if (!isSilent) {
        long arrivesNanos = timeline.now() + path.oneWayNanos + timeline.delay(5 * MILLI);
        clearNanos = Math.max(clearNanos + 1, arrivesNanos) + extraNanos;
        timeline.after(clearNanos - timeline.now(), () -> life.execute(arrival));
      }
    }

    @Override
    public void close() {
      isClosed = true;
      isSilent = true;
    }
  }
}
