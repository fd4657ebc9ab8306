package skytile.serve.backup;

import java.util.BitSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import skytile.exposure.HistoryDigest;
import skytile.exposure.Ids;
import skytile.save.access.LedgerClient;
import skytile.save.ledger.Lineage;
import skytile.serve.http.Call;
import skytile.serve.http.HttpError;
import skytile.serve.http.Query;
import skytile.serve.http.Route;
import skytile.store.replica.ShardCopy;
import skytile.store.replica.ShardRuns;
import skytile.store.shard.Offer;
import skytile.world.BadInput;
import skytile.world.Unavailable;

/**
 * Both ends of reading shards' runs as they are, over HTTP. Any node passes a read on to the one
 * that has the runs.
 */
public final class RunRoutes {
  /** An offer, and the digest at its end. */
  public record RunsOnOffer(HistoryDigest history, Optional<ShardRuns.Offered> offered) {}

  /** What a 410 means: the node that offered some runs cannot give them any more. */
  public static final class OfferLapsed extends RuntimeException {
    public OfferLapsed(String message) {
      super(message);
    }
  }

  private static final String OFFER = "offer";
  private static final Pattern SHARDS = Pattern.compile("(\\p{XDigit}{2}){1,4096}+");
  private static final Pattern STRETCH =
      Pattern.compile("(\\d{1,9})\\.(\\p{XDigit}{8})\\.(\\d{1,18})\\.(\\d{1,9})");

  private RunRoutes() {}

  static List<Route> routes(LedgerClient ledger, ShardCopy.Source source) {
    return List.of(
        BackupRoutes.route(OFFER, call -> offer(call, ledger, source))
            .taking("shards", "after", "asOf"),
        BackupRoutes.route("runs", call -> read(call, source)).taking("node", "stretches"));
  }

  static String target(ShardRuns.OfferRuns wanted) {
    BitSet shards = new BitSet();
    wanted.shards().forEach(shards::set);
    return OFFER
        + "?after="
        + wanted.after()
        + "&asOf="
        + wanted.asOf()
        + "&shards="
        + HexFormat.of().formatHex(shards.toByteArray());
  }

  static String target(int node, ShardRuns.ReadRuns wanted) {
    return wanted.stretches().stream()
        .map(
            it ->
                it.shard()
                    + "."
                    + HexFormat.of().toHexDigits(it.run())
                    + "."
                    + it.offset()
                    + "."
                    + it.length())
        .collect(Collectors.joining(",", "runs?node=" + node + "&stretches=", ""));
  }

  private static RunsOnOffer offer(Call call, LedgerClient ledger, ShardCopy.Source source) {
    long asOf = BackupRoutes.required(call, "asOf", 0, Ids.MAX_EXPOSURE);
    long after = BackupRoutes.required(call, "after", 0, asOf);
    String bits = text(call, "shards");
    BitSet shards =
        SHARDS.matcher(bits).matches()
            ? BitSet.valueOf(HexFormat.of().parseHex(bits))
            : new BitSet();
    BadInput.require(
        !shards.isEmpty() && shards.length() <= BackupRoutes.charter(ledger).shards(),
        "shards must be bytes in hexadecimal, with a bit set for some of the survey's shards");
    HistoryDigest history = BackupRoutes.decidedDigest(asOf, ledger);
    Optional<ShardRuns.Offered> offered =
        Call.await(
            source.offer(new ShardRuns.OfferRuns(shards.stream().boxed().toList(), after, asOf)));
    for (Lineage position :
        offered.stream()
            .flatMap(it -> it.offer().lots().stream())
            .map(Offer.Lot::source)
            .distinct()
            .toList()) {
      if (!BackupRoutes.historyOf(position, asOf, ledger).equals(history)) {
        throw new Unavailable("the log changed while this offer was made");
      }
    }
    return new RunsOnOffer(history, offered);
  }

  private static ShardRuns.RunBytes read(Call call, ShardCopy.Source source) {
    int node = (int) BackupRoutes.required(call, "node", 0, Integer.MAX_VALUE);
    var wanted =
        new ShardRuns.ReadRuns(
            Stream.of(text(call, "stretches").split(",", -1)).map(RunRoutes::stretch).toList());
    try {
      return Call.await(source.read(node, wanted));
    } catch (Unavailable e) {
      // Not a 503, at which a client would keep asking for bytes that no other node has.
      throw new HttpError(410, "ask for a new offer: " + e.getMessage());
    }
  }

  private static Offer.Stretch stretch(String text) {
    Matcher parts = STRETCH.matcher(text);
    BadInput.require(parts.matches(), "stretches must be a list of SHARD.CHECKSUM.OFFSET.LENGTH");
    return new Offer.Stretch(
        Integer.parseInt(parts.group(1)),
        HexFormat.fromHexDigits(parts.group(2)),
        Long.parseLong(parts.group(3)),
        Integer.parseInt(parts.group(4)));
  }

  private static String text(Call call, String name) {
    return call.query().text(name).orElseThrow(() -> Query.missing(name));
  }
}
