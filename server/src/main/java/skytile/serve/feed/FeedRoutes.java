package skytile.serve.feed;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.commons.lang3.math.NumberUtils;
import skytile.cluster.ReplicaCalls;
import skytile.exposure.HistoryDigest;
import skytile.exposure.Ids;
import skytile.limit.Holder;
import skytile.publish.feed.Feed;
import skytile.publish.feed.FeedNews;
import skytile.publish.feed.SliceRange;
import skytile.save.access.LedgerClient;
import skytile.save.ledger.Outlook;
import skytile.serve.api.Subscribers;
import skytile.serve.backup.BackupRoutes;
import skytile.serve.http.Call;
import skytile.serve.http.HttpError;
import skytile.serve.http.Query;
import skytile.serve.http.Response;
import skytile.serve.http.Route;
import skytile.wire.Envelope;
import skytile.wire.StoredFormat;

/** What a mirror reads of a node, or of another mirror. None of it needs a token. */
public final class FeedRoutes {
  /** The {@link Outlook#mark} of the last outlook that a mirror got on this connection. */
  static final String KNOWN_OUTLOOK = "Skytile-Known-Outlook";

  /** The digest as of an exposure; empty past the last decided one. */
  public record DigestAsOf(Optional<HistoryDigest> digest) {}

  static final String PATH = "/v1/feed";

  static final String MEDIA_TYPE = "application/octet-stream";

  private final Feed feed;
  private final LedgerClient ledger;
  private final ReplicaCalls replicas;
  private final Subscribers subscribers;
  private final Followers followers;
  private final boolean forgetsWindows = !hasBbr();
  private final CopyTurns copies;

  public FeedRoutes(
      Feed feed, LedgerClient ledger, ReplicaCalls replicas, Subscribers subscribers) {
    this.subscribers = subscribers;
    this.feed = feed;
    this.ledger = ledger;
    this.replicas = replicas;
    copies = new CopyTurns(ledger);
    followers = new Followers(subscribers, ledger);
  }

  /** With those of a backup which give the files of catalogues, and topics' counts. */
  public List<Route> routes(Route... files) {
    List<Route> routes = new ArrayList<>();
    routes.add(Route.get(PATH, FeedRoutes::refuseOlderMirror).withQueryUnchecked());
    routes.add(
        Route.get(PATH + "/news", this::news).taking("held", "after", "waitsAfter", "atOnce"));
    routes.add(Route.get(PATH + SliceRoute.PATH, this::slices).taking(SliceRoute.PARAMETERS));
    routes.add(Route.get(PATH + "/saved", _ -> answer(Call.await(feed.lastSaved()))));
    routes.add(Route.get(PATH + "/digest/{exposureId}", this::digest));
    Stream.concat(BackupRoutes.routes(ledger, replicas).stream(), Stream.of(files))
        .filter(
            route -> route.path().matches(".*(\\{shard}|\\{hash}|\\{topicId}|/rows|/offer|/runs)"))
        .map(
            page ->
                Route.get(PATH + pageTarget(page.path()), call -> inTurn(call, page.handler()))
                    .taking(page.parameters().toArray(String[]::new)))
        .forEach(routes::add);
    return routes;
  }

  /** A mirror copies the same pages as a backup. This gives their place under the feed's path. */
  static String pageTarget(String backupTarget) {
    return "/" + backupTarget.substring(BackupRoutes.PATH.length());
  }

  /** A mirror of release 2 puts the first 300 bytes of a refusal in its log and its readiness. */
  private static Response refuseOlderMirror(Call call) {
    throw new HttpError(
        410,
        "this mirror is too old for its upstream. Upgrade it to skytile 4.1 or later, and start it"
            + " again with the same --dir: it keeps all that it holds");
  }

  private Response news(Call call) {
    Query query = call.query();
    long after = query.whole("after", 0, Ids.MAX_EXPOSURE).orElse(0L);
    FeedNews.Poll poll =
        new FeedNews.Poll(
            query.whole("held", 0, Ids.MAX_EXPOSURE).orElse(after),
            after,
            query.whole("waitsAfter", 0, Ids.MAX_EXPOSURE).orElse(after),
            query.flag("atOnce").orElse(false));
    followers.polled(call.caller(), poll.held());
    FeedNews news = Call.await(feed.news(poll, followers.count()));
    // A mirror of an earlier release would stay ready without its orders, so it must refuse.
    byte format = news.outlook().orElse(Outlook.EARLIER).formatOr(StoredFormat.NOT_FOR_RELEASE_3);
    long known = call.header(KNOWN_OUTLOOK).map(NumberUtils::toLong).orElse(Outlook.WHOLE);
    return Response.of(MEDIA_TYPE, Envelope.encode(news.with(it -> it.forReaderOf(known)), format));
  }

  private Response slices(Call call) {
    followers.pulled(call.caller());
    SliceRange wanted = SliceRoute.wanted(call);
    Feed.Answer answer =
        Call.await(
            feed.file(wanted, followers.count(), forgetsWindows, call.caller().gone()::isDone));
    Response response = SliceRoute.response(wanted, answer);
    if (response instanceof Response.Pieces pieces) {
      followers.sent(call.caller().origin(), pieces.length());
    }
    return response;
  }

  private static boolean hasBbr() {
    try {
      return Files.readAllLines(Path.of("/proc/sys/net/ipv4/tcp_congestion_control")).stream()
          .anyMatch(name -> name.startsWith("bbr"));
    } catch (IOException _) {
      return false;
    }
  }

  private Response digest(Call call) {
    long asOf = call.pathWhole("exposureId", 0, Ids.MAX_EXPOSURE);
    return answer(new DigestAsOf(Call.await(ledger.digestAsOf(asOf))));
  }

  private Response inTurn(Call call, Route.Handler page) {
    subscribers.requireNotBarred(call.caller());
    return copies.read(Holder.pinned(call.caller().origin()), () -> page.handle(call));
  }

  private static Response answer(Record value) {
    return Response.of(MEDIA_TYPE, Envelope.encode(value));
  }
}
