package skytile.serve.kafka;

import java.util.Optional;
import java.util.function.LongConsumer;
import java.util.function.UnaryOperator;
import skytile.cluster.FeatureLevel;
import skytile.cluster.Timeouts;
import skytile.save.access.ClusterLedger;
import skytile.serve.kafka.BrokerRoster.BrokerNews;
import skytile.serve.kafka.BrokerRoster.BrokerReport;
import skytile.serve.kafka.BrokerView.Broker;
import skytile.world.Futures;
import skytile.world.Scheduler;
import skytile.world.Unavailable;

/** A node's side of the {@link BrokerRoster}. Any thread may read what it has heard. */
public final class HeardView {
  private final Scheduler loop;
  private final ClusterLedger ledger;
  private final Broker self;
  private final Departures departures;
  private BrokerNews last = new BrokerNews(Optional.empty(), 0, 0);
  private volatile Optional<BrokerView> view = Optional.empty();
  private volatile long answeredNanos;

  public HeardView(Scheduler loop, ClusterLedger ledger, Broker self) {
    this.loop = loop;
    this.ledger = ledger;
    this.self = self;
    departures = new Departures(loop::nanoTime);
  }

  /**
   * Reports from now on, once every member has release 5.
   *
   * @param asNow says whether this node is fit to serve
   * @param onOutlook is given the outlook's mark with each answer, on the control thread
   */
  public void start(UnaryOperator<Broker> asNow, LongConsumer onOutlook) {
    Runnable again = () -> start(asNow, onOutlook);
    if (ledger.map().filter(it -> it.has(FeatureLevel.TIMELINES)).isEmpty()) {
      loop.schedule(Timeouts.HEARTBEAT, again);
      return;
    }
    var report = new BrokerReport(asNow.apply(self), last.viewMark(), last.outlookMark());
    Futures.listen(
        loop,
        ledger.askLeader(report),
        news -> {
          last = news;
          answeredNanos = loop.nanoTime();
          view = news.view().or(() -> view);
          news.view().ifPresent(departures::hear);
          onOutlook.accept(news.outlookMark());
          again.run();
        },
        _ -> loop.schedule(Timeouts.RETRY, again));
  }

  public Departures departures() {
    return departures;
  }

  /** However old it is. */
  public Optional<BrokerView> last() {
    return view;
  }

  /**
   * Throws {@link Unavailable} if the others may long have had another. It outlasts a slow
   * election, since a client that all living nodes turn away would ask the frozen one, and wait
   * there.
   */
  public BrokerView current() {
    return view.filter(_ -> !loop.hasPassed(Timeouts.SLOW, answeredNanos))
        .orElseThrow(() -> new Unavailable("this node hears no leader that runs release 5"));
  }
}
