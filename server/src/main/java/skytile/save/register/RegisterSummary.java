package skytile.save.register;

import java.util.List;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import skytile.exposure.Rider;
import skytile.save.ledger.RowQuery;

/** What a cluster that is founded on a register must know of all its rows. */
public record RegisterSummary(RowTotals totals, List<Rider.Carried> riders) {
  /**
   * Of the rows up to this one. It blocks, and reads only the pages that no {@linkplain SkyFiles
   * sky file} sums up. It fails as {@code Unavailable} if one of those is damaged, or any is
   * missing.
   */
  public static RegisterSummary of(RegisterStore store, long through) {
    List<PageRange> pages = store.ranges().stream().filter(it -> it.lastId() <= through).toList();
    long paged = pages.isEmpty() ? 0 : pages.getLast().lastId();
    var rest = store.exposures(RowQuery.between(paged, through, Integer.MAX_VALUE));
    return pages.stream()
        .gather(Gatherers.windowFixed(SkyFiles.GROUP_PAGES))
        .toList()
        .parallelStream()
        .map(group -> of(store.skyFiles().withTotals(group)))
        .reduce(new RegisterSummary(RowTotals.NONE, List.of()), RegisterSummary::plus)
        .plus(of(SkyFiles.Packed.of(rest.stream(), "")));
  }

  private static RegisterSummary of(SkyFiles.Packed packed) {
    return new RegisterSummary(packed.totals().orElseThrow(), packed.riders());
  }

  private RegisterSummary plus(RegisterSummary later) {
    return new RegisterSummary(
        totals.plus(later.totals), Stream.concat(riders.stream(), later.riders.stream()).toList());
  }
}
