package skytile.serve.api;

import java.util.ArrayList;
import java.util.List;
import skytile.exposure.ExposureRecord;
import skytile.save.access.LedgerClient;
import skytile.serve.http.Call;
import skytile.serve.http.Query;
import skytile.world.Unavailable;

/**
 * Keeps the pages of {@code /v1/exposures} to what one history had saved at the first. A digest
 * covers only what is decided, so a {@code next} also holds a hash of the backlog.
 */
record ExposurePages(LedgerClient ledger, double fromMjd, double untilMjd) {
  private static final int STEP = 1000;

  /** The ids that a page may have. */
  record Ids(long first, long last) {}

  /** A number is the id to go on from. */
  Ids asked(Query query) {
    String text = query.text("next").orElse("0");
    if (text.matches("-?\\d+")) {
      return new Ids(query.whole("next", 0, Long.MAX_VALUE).orElse(0L), Long.MAX_VALUE);
    }
    NextPage next = NextPage.parse(text, question(), 3);
    Ids ids = new Ids(next.rank()[0], next.rank()[1]);
    long decided = next.asOf().idIn(ledger);
    if (hash(saved(decided, ids.last())) != next.rank()[2]) {
      throw ledger.mayTrail() && Call.await(ledger.freshDecided()) < ids.last()
          ? new Unavailable("this mirror does not have exposure " + ids.last() + " yet")
          : FixedExposure.lost(ids.last());
    }
    return ids;
  }

  String next(Ids rest) {
    long decided = Math.min(rest.last(), Call.await(ledger.freshDecided()));
    List<ExposureRecord> backlog = saved(decided, rest.last());
    long last = backlog.isEmpty() ? decided : backlog.getLast().id();
    long[] rank = {rest.first(), last, hash(backlog)};
    return new NextPage(FixedExposure.of(decided, ledger), rank).text(question());
  }

  private String question() {
    return "exposures " + List.of(fromMjd, untilMjd);
  }

  private List<ExposureRecord> saved(long after, long through) {
    List<ExposureRecord> all = new ArrayList<>();
    for (long read = after; read < through; ) {
      List<ExposureRecord> some = Call.await(ledger.exposures(read + 1, 0, STEP));
      some.stream().filter(it -> it.id() <= through).forEach(all::add);
      read = some.size() < STEP ? through : some.getLast().id();
    }
    return all;
  }

  private static long hash(List<ExposureRecord> records) {
    return records.stream().map(it -> it.id() + " " + it.hash()).toList().hashCode();
  }
}
