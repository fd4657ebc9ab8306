package skytile.archive;

import io.netty.handler.codec.http.QueryStringDecoder;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.function.ToLongFunction;
import skytile.exposure.HistoryDigest;
import skytile.exposure.RegisterRow;
import skytile.save.ledger.Outlook;
import skytile.save.ledger.Register;
import skytile.serve.backup.BackupRoutes;
import skytile.serve.backup.RunRoutes;
import skytile.serve.backup.SurveySnapshot;
import skytile.store.CurvePosition;
import skytile.store.Region;
import skytile.store.replica.ShardPages;
import skytile.store.replica.ShardRuns;
import skytile.store.shard.Offer;
import skytile.wire.Envelope;

/**
 * Answers a backup's requests as a cluster would, whose shards have this survey's runs.
 *
 * @param last the last exposure that it has saved
 * @param runEnds the last exposure of each of those runs
 * @param comesAsPages picks some of them, by that exposure
 */
record FakeBackupRoutes(
    SurveySnapshot survey, long last, List<Integer> runEnds, LongPredicate comesAsPages)
    implements Function<String, byte[]> {
  @Override
  public byte[] apply(String target) {
    QueryStringDecoder request =
        new QueryStringDecoder(target.substring(BackupRoutes.PATH.length()));
    Function<String, String> text = name -> request.parameters().get(name).getFirst();
    ToLongFunction<String> number = name -> Long.parseLong(text.apply(name));
    List<String> path = List.of(request.path().split("/"));
    return Envelope.encode(
        switch (path.getFirst()) {
          case "head" ->
              new BackupRoutes.Head(
                  survey.contents().charter(), Optional.of(Outlook.EARLIER), last);
          case "register" ->
              new Register.Rows(
                  rows(number.applyAsLong("from") - 1, last).stream()
                      .map(it -> it.head().exposure())
                      .toList());
          case "rows" ->
              new BackupRoutes.RegisterRows(
                  digest(number), rows(number.applyAsLong("after"), number.applyAsLong("asOf")));
          case "offer" ->
              new RunRoutes.RunsOnOffer(
                  digest(number), Optional.of(offer(text.apply("shards"), number)));
          case "curves" ->
              new BackupRoutes.Curves(
                  digest(number), curves(Integer.parseInt(path.getLast()), number));
          case "visits" ->
              new BackupRoutes.Visits(
                  digest(number), visits(Integer.parseInt(path.getLast()), number));
          default ->
              throw new AssertionError("runs this small come within their offers: " + target);
        });
  }

  private List<RegisterRow> rows(long after, long through) {
    return survey.register().rows(after, survey.contents().lineage()).join().stream()
        .filter(row -> row.id() <= through)
        .toList();
  }

  private HistoryDigest digest(ToLongFunction<String> number) {
    long asOf = number.applyAsLong("asOf");
    return rows(asOf - 1, asOf).getFirst().head().digest();
  }

  private ShardRuns.Offered offer(String bits, ToLongFunction<String> number) {
    int shard = BitSet.valueOf(HexFormat.of().parseHex(bits)).nextSetBit(0);
    long after = number.applyAsLong("after");
    long asOf = number.applyAsLong("asOf");
    List<Offer.OfferedRun> runs = new ArrayList<>();
    List<Region> paged = new ArrayList<>();
    long from = after;
    for (int end : runEnds) {
      long through = Math.min(end, asOf);
      if (through > from) {
        if (comesAsPages.test(end)) {
          paged.add(Region.ofExposures(from, through));
        } else {
          var wanted = new ShardRuns.OfferRuns(List.of(shard), from, through);
          runs.addAll(
              survey.pages().offer(wanted).join().orElseThrow().offer().lots().getFirst().runs());
        }
        from = through;
      }
    }
    Offer.Lot lot = new Offer.Lot(shard, survey.contents().lineage(), runs, paged);
    return new ShardRuns.Offered(0, new Offer(after, asOf, List.of(lot)));
  }

  private ShardPages.CurvePage curves(int shard, ToLongFunction<String> number) {
    long from = number.applyAsLong("from");
    Region region =
        new Region(
            from,
            number.applyAsLong("to"),
            number.applyAsLong("after"),
            number.applyAsLong("asOf"));
    CurvePosition at = new CurvePosition(from, number.applyAsLong("afterId"));
    return survey
        .pages()
        .curves(new ShardPages.CopyCurves(shard, region, at, (int) number.applyAsLong("size")))
        .join();
  }

  private ShardPages.VisitPage visits(int shard, ToLongFunction<String> number) {
    return survey
        .pages()
        .visits(
            new ShardPages.CopyVisits(
                shard,
                number.applyAsLong("asOf"),
                number.applyAsLong("from"),
                (int) number.applyAsLong("size")))
        .join();
  }
}
