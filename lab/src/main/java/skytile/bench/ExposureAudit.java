package skytile.bench;

import static skytile.bench.RawSubscriber.ALERT_BRANCH;

import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import skytile.alert.AlertJson;
import skytile.alert.AlertSchema;
import skytile.alert.MatchedAlert;
import skytile.arrow.ArrowEncoder;
import skytile.exposure.Exposure;
import skytile.exposure.Ids;

/**
 * Holds what every subscriber got of one exposure against the plain stream, and that against what
 * was uploaded. Each block is made again from as many of the alerts that were due, so it does not
 * matter where a node cuts its blocks. For one thread.
 */
final class ExposureAudit {
  /**
   * What came of the exposure.
   *
   * @param entries in the histories of all its alerts
   * @param heldNanos for each kind that was due any alerts, when the last of its members held 99%
   *     of its own; {@link #NEVER} if one did not
   */
  record Outcome(
      int detections,
      long entries,
      int longestHistory,
      Map<Taste.Kind, Delivered> delivered,
      Map<Taste.Kind, Long> heldNanos,
      List<String> mistakes) {}

  /** To some subscribers together, before the clock stopped. */
  record Delivered(long alerts, long entries, long bytes) {
    static final Delivered NOTHING = new Delivered(0, 0, 0);

    Delivered plus(Delivered more) {
      return new Delivered(alerts + more.alerts, entries + more.entries, bytes + more.bytes);
    }
  }

  static final long NEVER = Long.MAX_VALUE;

  private static final int BATCH_ALERTS = 512;

  private final Exposure sent;
  private final AlertSchema schema;
  private final long stopNanos;
  private final Function<byte[], PlainAlert> reader;
  private final List<Account> accounts;
  private final List<PlainAlert> batch = new ArrayList<>();
  private final List<String> mistakes = new ArrayList<>();
  private @Nullable PlainAlert last;
  private final Map<Taste.Kind, Delivered> delivered = new HashMap<>();
  private int alerts;
  private int misplaced;
  private long entries;
  private int longestHistory;

  ExposureAudit(Exposure sent, AlertSchema schema, List<StreamFollower> followers, long stopNanos) {
    this.sent = sent;
    this.schema = schema;
    this.stopNanos = stopNanos;
    reader = PlainAlert.reader(schema.avro());
    accounts = followers.stream().filter(it -> it.refusal.isEmpty()).map(Account::new).toList();
  }

  /** Takes the plain stream's next alert. */
  void add(byte[] bytes) {
    PlainAlert alert = reader.apply(bytes);
    misplaced += wasSent(alert) && (last == null || follows(alert, last)) ? 0 : 1;
    last = alert;
    alerts++;
    entries += alert.nHistory;
    longestHistory = Math.max(longestHistory, alert.nHistory);
    batch.add(alert);
    if (batch.size() == BATCH_ALERTS) {
      deal();
    }
  }

  private boolean wasSent(PlainAlert alert) {
    int row = Arrays.binarySearch(sent.keys(), Ids.keyOf(alert.alertId));
    return Ids.exposureOf(alert.alertId) == sent.id()
        && row >= 0
        && sent.ra()[row] == alert.ra
        && sent.dec()[row] == alert.dec
        && sent.flux()[row] == alert.flux;
  }

  private static boolean follows(PlainAlert alert, PlainAlert before) {
    return alert.objectId == before.objectId
        ? alert.alertId > before.alertId
        : alert.objectId > before.objectId;
  }

  private void deal() {
    PlainAlert[] some = batch.toArray(PlainAlert[]::new);
    batch.clear();
    for (Account account : accounts) {
      Predicate<PlainAlert> passes = account.taste.selection().passes();
      for (PlainAlert alert : some) {
        if (passes.test(alert)) {
          account.add(alert);
        }
      }
    }
  }

  Outcome finish() {
    deal();
    if (alerts != sent.size() || misplaced > 0) {
      mistakes.add(
          "exposure %s: the plain stream has %s alerts for %s detections, %s of them not as sent or out of order"
              .formatted(sent.id(), alerts, sent.size(), misplaced));
    }
    Map<Taste.Kind, Long> heldNanos = new HashMap<>();
    for (Account account : accounts) {
      account.settle();
      if (account.due > 0) {
        heldNanos.merge(account.taste.kind(), account.heldNanos(), Math::max);
      }
    }
    return new Outcome(sent.size(), entries, longestHistory, delivered, heldNanos, mistakes);
  }

  /** One subscriber's blocks of this exposure. */
  private final class Account {
    final Taste taste;
    final Holdings holdings;
    final int firstBlock;
    final int endBlock;
    final CRC32C checksum = new CRC32C();
    final ByteArrayOutputStream rows = new ByteArrayOutputStream(0);
    int block;
    int inBlock;
    long entriesInBlock;
    int due;
    int wrongBlocks;

    Account(StreamFollower follower) {
      taste = follower.taste;
      holdings = follower.holdings;
      firstBlock = holdings.firstBlockFrom(sent.id());
      endBlock = holdings.firstBlockFrom(sent.id() + 1);
      block = firstBlock;
    }

    void add(PlainAlert alert) {
      due++;
      if (block == endBlock) {
        return;
      }
      byte[] bytes = taste.isLight() ? alert.light() : alert.bytes;
      if (taste.hasMatches()) {
        Targets targets = taste.selection().watchlist().orElseThrow();
        bytes = MatchedAlert.encode(bytes, _ -> targets.holding(alert));
      }
      switch (taste.encoding()) {
        case AVRO -> {
          checksum.update(ALERT_BRANCH);
          checksum.update(bytes);
        }
        case JSON ->
            checksum.update(
                AlertJson.lines(schema, taste.hasMatches(), Optional.empty(), bytes, bytes.length));
        case ARROW -> rows.writeBytes(bytes);
      }
      entriesInBlock += taste.isLight() ? 0 : alert.nHistory;
      if (++inBlock == holdings.count(block)) {
        closeBlock();
      }
    }

    private void closeBlock() {
      if (taste.encoding() == Taste.Encoding.ARROW) {
        var record =
            taste.hasMatches() ? MatchedAlert.flat(schema.avro(), Optional.empty()) : schema.avro();
        checksum.update(
            new ArrowEncoder(record, false).batch(rows.toByteArray(), rows.size(), Map.of()));
        rows.reset();
      }
      wrongBlocks += (int) checksum.getValue() == holdings.checksum(block) ? 0 : 1;
      if (holdings.nanos(block) <= stopNanos) {
        delivered.merge(
            taste.kind(),
            new Delivered(inBlock, entriesInBlock, holdings.sentBytes(block)),
            Delivered::plus);
      }
      checksum.reset();
      inBlock = 0;
      entriesInBlock = 0;
      block++;
    }

    /** To lack the last alerts is only late, unless the node said that it had sent them. */
    void settle() {
      long got = 0;
      for (int each = firstBlock; each < endBlock; each++) {
        got += holdings.count(each);
      }
      boolean isOver =
          Math.max(holdings.completeThrough() + 1, holdings.lastExposure()) > sent.id();
      if (got > due || (got < due && isOver)) {
        mistakes.add("exposure %s: %s got %s alerts, not %s".formatted(sent.id(), taste, got, due));
      } else if (wrongBlocks > 0) {
        mistakes.add(
            "exposure %s: %s got other bytes than the plain stream's in %s of its blocks"
                .formatted(sent.id(), taste, wrongBlocks));
      }
    }

    long heldNanos() {
      long lacking = Percentiles.ninetyNinePercent(due);
      for (int each = firstBlock; each < endBlock; each++) {
        lacking -= holdings.count(each);
        if (lacking <= 0) {
          return holdings.nanos(each);
        }
      }
      return NEVER;
    }
  }
}
