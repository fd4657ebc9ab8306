package skytile.serve.backup;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.stream.Stream;
import skytile.cluster.Charter;
import skytile.cluster.ReplicaCalls;
import skytile.exposure.ExposureRecord;
import skytile.exposure.HistoryDigest;
import skytile.exposure.Ids;
import skytile.exposure.RegisterRow;
import skytile.exposure.Rider;
import skytile.save.access.LedgerClient;
import skytile.save.ledger.Lineage;
import skytile.save.ledger.Outlook;
import skytile.save.ledger.Register;
import skytile.save.ledger.SurveyTimeline;
import skytile.save.register.RegisterSource;
import skytile.serve.http.Call;
import skytile.serve.http.Query;
import skytile.serve.http.Response;
import skytile.serve.http.Route;
import skytile.store.CorruptData;
import skytile.store.CurvePosition;
import skytile.store.Region;
import skytile.store.replica.ShardCopy;
import skytile.store.replica.ShardPages;
import skytile.store.replica.ShardRuns;
import skytile.wire.Envelope;
import skytile.wire.StoredFormat;
import skytile.world.BadInput;
import skytile.world.Unavailable;

/**
 * Both ends of reading a running cluster's whole content. Every page names the exposure that it is
 * as of, so any node gives the same bytes for it, and no node keeps anything between requests. It
 * also names its history, by the digest at that exposure, so a cluster that is rolled back
 * meanwhile cannot give one reader pages of two histories.
 */
public final class BackupRoutes {
  /**
   * Where a backup that starts now ends.
   *
   * @param outlook from release 4 on. It is read first, so a rider that leaves meanwhile is in both
   *     it and the register, and not in neither
   */
  public record Head(Charter charter, Optional<Outlook> outlook, long lastSaved) {}

  /** A page of light curves, and the digest at the exposure that it is as of. */
  public record Curves(HistoryDigest history, ShardPages.CurvePage page) {}

  /** A page of visits, and the digest at the exposure that it is as of. */
  public record Visits(HistoryDigest history, ShardPages.VisitPage page) {}

  /** Whole rows of the register, and the digest at the exposure that they go up to at most. */
  public record RegisterRows(HistoryDigest history, List<RegisterRow> rows) {}

  public static final String PATH = "/v1/admin/backup/";
  private static final int REGISTER_PAGE = 1000;

  private static final String EARLIER_CLUSTER =
      "this cluster runs a release before 4, so back it up with that release's skytile. This"
          + " release can restore that backup, and export it with --backup.";

  private BackupRoutes() {}

  public static List<Route> routes(LedgerClient ledger, ReplicaCalls replicas) {
    ShardCopy.Source pages = ShardCopy.from(replicas);
    Stream<Route> own =
        Stream.of(
            route("head", _ -> head(ledger)),
            route("register", call -> heads(call, ledger)).taking("from", "premises"),
            route("rows", call -> rows(call, ledger, RegisterSource.from(replicas)))
                .taking("asOf", "after"),
            route(
                    "curves/{shard}",
                    call -> {
                      ShardPages.CopyCurves wanted = curves(shard(call, ledger), call);
                      HistoryDigest _ = decidedDigest(wanted.asOf(), ledger);
                      var page = Call.await(pages.curves(wanted));
                      return new Curves(historyOf(page.source(), asOf(call), ledger), page);
                    })
                .taking("asOf", "from", "size", "after", "afterId", "to"),
            route(
                    "visits/{shard}",
                    call -> {
                      ShardPages.CopyVisits wanted =
                          new ShardPages.CopyVisits(
                              shard(call, ledger),
                              asOf(call),
                              from(call),
                              size(call, ShardCopy.FULL_VISITS));
                      HistoryDigest _ = decidedDigest(wanted.asOf(), ledger);
                      var page = Call.await(pages.visits(wanted));
                      return new Visits(historyOf(page.source(), asOf(call), ledger), page);
                    })
                .taking("asOf", "from", "size"));
    return Stream.concat(own, RunRoutes.routes(ledger, pages).stream()).toList();
  }

  /**
   * A mirror's register may be ahead of its tiles, and the riders of those rows must not be lost.
   */
  private static Head head(LedgerClient ledger) {
    Charter charter = Call.await(ledger.freshMap()).charter();
    Outlook outlook = Call.await(ledger.outlook());
    long last = Call.await(ledger.ownStatus()).watermarks().lastSaved();
    LongFunction<List<ExposureRecord>> pageAfter =
        id ->
            id < outlook.lastSaved()
                ? Call.await(ledger.exposures(id + 1, 0, REGISTER_PAGE))
                : List.of();
    Stream<Rider> later =
        Stream.iterate(
                pageAfter.apply(last),
                page -> !page.isEmpty(),
                page -> pageAfter.apply(page.getLast().id()))
            .flatMap(List::stream)
            .flatMap(row -> row.riders().stream());
    Predicate<Rider.Withdrawal> isHeld =
        it -> Call.await(ledger.exposures(it.exposureId(), 0, 1)).stream().anyMatch(it::isOf);
    return new Head(charter, Optional.of(outlook.cutAfter(last, later, isHeld)), last);
  }

  private static Register.Rows heads(Call call, LedgerClient ledger) {
    return new Register.Rows(Call.await(ledger.exposures(from(call), 0, REGISTER_PAGE)));
  }

  private static RegisterRows rows(Call call, LedgerClient ledger, RegisterSource source) {
    long asOf = required(call, "asOf", 1, Ids.MAX_EXPOSURE);
    long after = required(call, "after", 0, asOf - 1);
    HistoryDigest history = decidedDigest(asOf, ledger);
    BadInput.require(
        Call.await(ledger.exposures(asOf, 0, 1)).stream().anyMatch(row -> row.id() == asOf),
        "asOf must be the id of an exposure, not " + asOf);
    return new RegisterRows(history, Call.await(source.rows(after, Lineage.of(asOf, history))));
  }

  /**
   * Refuses an exposure that is not decided. No replica may be asked for one: it would wait, and
   * then conclude that it has fallen behind.
   */
  static HistoryDigest decidedDigest(long asOf, LedgerClient ledger) {
    return Call.await(ledger.digestAsOf(asOf))
        .orElseThrow(() -> new Unavailable("exposure " + asOf + " is not decided yet"));
  }

  private static ShardPages.CopyCurves curves(int shard, Call call) {
    long to = call.query().whole("to", 0, Region.END).orElse(Region.END);
    long after = call.query().whole("after", 0, Ids.MAX_EXPOSURE).orElse(0L);
    long afterId = call.query().whole("afterId", 0, Long.MAX_VALUE).orElse(0L);
    return new ShardPages.CopyCurves(
        shard,
        new Region(from(call), to, after, asOf(call)),
        new CurvePosition(from(call), afterId),
        size(call, ShardCopy.FULL_PAGE));
  }

  static HistoryDigest historyOf(Lineage source, long asOf, LedgerClient ledger) {
    return Call.await(ledger.digestAsOf(asOf, source))
        .orElseThrow(() -> new Unavailable("the log changed while this page was read"));
  }

  static Route route(String path, Function<Call, Record> answer) {
    return Route.of(
            "POST",
            PATH + path,
            call -> Response.of("application/octet-stream", encode(answer.apply(call))))
        .needing(Route.Access.ADMIN);
  }

  /**
   * An earlier release's mirror or backup would leave out what it does not know, so it must refuse.
   */
  static byte[] encode(Record answer) {
    Outlook outlook =
        answer instanceof Head it ? it.outlook().orElse(Outlook.EARLIER) : Outlook.EARLIER;
    return Envelope.encode(
        answer,
        outlook.timelines().all().stream().anyMatch(SurveyTimeline::drawsOffsets)
            ? StoredFormat.NOT_FOR_RELEASE_5_0
            : outlook.formatOr(StoredFormat.NOT_FOR_RELEASE_3));
  }

  static Charter charter(LedgerClient ledger) {
    return ledger.map().orElseGet(() -> Call.await(ledger.freshMap())).charter();
  }

  private static int shard(Call call, LedgerClient ledger) {
    return (int) call.pathWhole("shard", 0, charter(ledger).shards() - 1);
  }

  private static long asOf(Call call) {
    return required(call, "asOf", 0, Long.MAX_VALUE);
  }

  private static long from(Call call) {
    return required(call, "from", 0, Long.MAX_VALUE);
  }

  private static int size(Call call, int most) {
    return (int) required(call, "size", 1, most);
  }

  static long required(Call call, String name, long min, long max) {
    return call.query().whole(name, min, max).orElseThrow(() -> Query.missing(name));
  }

  /**
   * The cluster with every exposure that it had acknowledged before this call.
   *
   * @param post gives the body of the answer to a path with its query, from any node
   */
  public static SurveySnapshot snapshot(Function<String, byte[]> post) {
    byte[] first = post.apply(PATH + "head");
    BadInput.require(!Envelope.isInFormat(first, 1), EARLIER_CLUSTER);
    Head head = ask(_ -> first, Head.class, "head");
    Outlook outlook = head.outlook().orElseThrow(() -> new BadInput(EARLIER_CLUSTER));
    long last = head.lastSaved();
    // The answer waits for that exposure's decision, so all that is listed next is decided.
    Lineage lineage =
        last == 0 ? Lineage.NONE : Lineage.of(last, rows(post, last - 1, last).history());

    BackupContents contents = BackupContents.empty(head.charter()).with(outlook);
    // Release 4.1 refuses a caller that does not ask for the premises.
    String query = "register?premises=true&from=";
    while (contents.through() < last) {
      List<ExposureRecord> page =
          ask(post, Register.Rows.class, query + (contents.through() + 1)).exposures();
      if (page.isEmpty() || page.getFirst().id() > last) {
        throw rolledBack();
      }
      for (ExposureRecord exposure : page) {
        contents = exposure.id() > last ? contents : contents.plus(contents.next(exposure));
      }
    }
    if (!contents.lineage().equals(lineage)) {
      throw rolledBack();
    }
    RegisterSource register = register(post, Runnable::run);
    return new SurveySnapshot(
        contents, pages(post, positions(register, lineage), Thread::startVirtualThread), register);
  }

  /**
   * The positions of the history that ends here. A page may be as of any of them, since a run that
   * cannot be copied as it is comes as pages, up to its own last exposure.
   */
  private static LongFunction<Lineage> positions(RegisterSource register, Lineage end) {
    Map<Long, Lineage> known = new ConcurrentHashMap<>(Map.of(end.exposureId(), end));
    return asOf ->
        known.computeIfAbsent(
            asOf, _ -> Lineage.of(register.rows(asOf - 1, end).join().getFirst().head()));
  }

  /** Rows of the register, which fail as {@link BadInput} if they are of another history. */
  public static RegisterSource register(Function<String, byte[]> post, Executor threads) {
    return (after, within) ->
        CompletableFuture.supplyAsync(
            () -> {
              RegisterRows reply = rows(post, after, within.exposureId());
              if (!Lineage.of(within.exposureId(), reply.history()).equals(within)) {
                throw rolledBack();
              }
              return reply.rows();
            },
            threads);
  }

  private static RegisterRows rows(Function<String, byte[]> post, long after, long asOf) {
    return ask(post, RegisterRows.class, "rows?asOf=" + asOf + "&after=" + after);
  }

  /**
   * Pages that must all be of one history, and otherwise fail as {@link BadInput}.
   *
   * @param history gives that history's position at the exposure that a page is as of
   * @param threads where {@code post} is called
   */
  public static ShardCopy.Source pages(
      Function<String, byte[]> post, LongFunction<Lineage> history, Executor threads) {
    return new Caller(post, history, threads);
  }

  private static BadInput rolledBack() {
    return new BadInput(
        "the cluster gave up part of its history while it was being read. What was written is"
            + " unfinished, and an earlier backup in that folder is as it was. Start again.");
  }

  private static <T> T ask(Function<String, byte[]> post, Class<T> type, String target) {
    String name = "the answer to " + target;
    return Envelope.decode(type, post.apply(PATH + target), name)
        .orElseThrow(() -> new CorruptData(name + " fails its checksum"));
  }

  private record Caller(
      Function<String, byte[]> post, LongFunction<Lineage> expected, Executor threads)
      implements ShardCopy.Source {
    /** The other end may be across an ocean. */
    @Override
    public int copiesAtOnce() {
      return 12;
    }

    private <P> P checked(long asOf, HistoryDigest history, P page) {
      if (!Lineage.of(asOf, history).equals(expected.apply(asOf))) {
        throw rolledBack();
      }
      return page;
    }

    @Override
    public CompletableFuture<Optional<ShardRuns.Offered>> offer(ShardRuns.OfferRuns wanted) {
      return CompletableFuture.supplyAsync(
          () -> {
            byte[] body = post.apply(PATH + RunRoutes.target(wanted));
            var reply = ask(_ -> body, RunRoutes.RunsOnOffer.class, "a request for runs");
            return checked(wanted.asOf(), reply.history(), reply.offered());
          },
          threads);
    }

    @Override
    public CompletableFuture<ShardRuns.RunBytes> read(int node, ShardRuns.ReadRuns wanted) {
      return CompletableFuture.supplyAsync(
          () -> ask(post, ShardRuns.RunBytes.class, RunRoutes.target(node, wanted)), threads);
    }

    @Override
    public CompletableFuture<ShardPages.CurvePage> curves(ShardPages.CopyCurves page) {
      String target =
          "curves/"
              + page.shard()
              + query(page.asOf(), page.from().objectId(), page.objects())
              + "&afterId="
              + page.from().afterId()
              + "&after="
              + page.region().after()
              + "&to="
              + page.region().toKey();
      return CompletableFuture.supplyAsync(
          () -> {
            Curves reply = ask(post, Curves.class, target);
            return checked(page.asOf(), reply.history(), reply.page());
          },
          threads);
    }

    @Override
    public CompletableFuture<ShardPages.VisitPage> visits(ShardPages.CopyVisits page) {
      String target =
          "visits/" + page.shard() + query(page.asOf(), page.fromExposureId(), page.detections());
      return CompletableFuture.supplyAsync(
          () -> {
            Visits reply = ask(post, Visits.class, target);
            return checked(page.asOf(), reply.history(), reply.page());
          },
          threads);
    }

    private static String query(long asOf, long from, int size) {
      return "?asOf=" + asOf + "&from=" + from + "&size=" + size;
    }
  }
}
