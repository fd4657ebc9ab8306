package skytile.telescope;

import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Stream;
import skytile.client.Client;
import skytile.client.Client.SavedExposure;
import skytile.table.ExposureStamp;

/** What a cluster has saved. Only a restore changes an entry, so only new ones are fetched. */
final class SavedExposures {
  private final Supplier<Client> client;
  private final NavigableMap<Long, SavedExposure> known = new TreeMap<>();
  private long knownFromId = Long.MAX_VALUE;

  SavedExposures(Supplier<Client> client) {
    this.client = client;
  }

  /** As many as numbering these needs. */
  NavigableMap<Long, SavedExposure> toNumber(List<SpooledExposure> spooled)
      throws InterruptedException {
    NavigableMap<Long, SavedExposure> saved = from(Numbering.firstIdNeeded(spooled));
    return Numbering.mayBeSavedEarlier(spooled, saved) ? from(1) : saved;
  }

  /** The exposures from this id on, and in any case the last saved. */
  NavigableMap<Long, SavedExposure> from(long id) throws InterruptedException {
    if (!known.isEmpty() && id >= knownFromId) {
      List<SavedExposure> news = client.get().exposures(known.lastKey());
      if (!news.isEmpty() && news.getFirst().equals(known.lastEntry().getValue())) {
        return with(news);
      }
    }
    long fromId = Math.max(1, Math.min(id, client.get().status().lastSaved()));
    List<SavedExposure> all = client.get().exposures(fromId);
    known.clear();
    knownFromId = fromId;
    return with(all);
  }

  /** Or 0. */
  long lastId() throws InterruptedException {
    NavigableMap<Long, SavedExposure> saved = from(Long.MAX_VALUE);
    return saved.isEmpty() ? 0 : saved.lastKey();
  }

  /** For those of the last ten ids, in order. */
  List<Boolean> recentHaveCoverage() throws InterruptedException {
    return client
        .get()
        .json("/v1/exposures?from=" + Math.max(1, lastId() - 9), "exposures")
        .required("exposures")
        .valueStream()
        .map(each -> each.path("hasCoverage").asBoolean())
        .toList();
  }

  /**
   * For those of these exposures that are saved, the chips that they were saved without. An
   * exposure's time is that of its earliest chip, which may be one of them.
   */
  Map<SpooledExposure, List<Integer>> missingChips(List<SpooledExposure> spooled)
      throws InterruptedException {
    NavigableMap<Long, SavedExposure> saved = toNumber(spooled);
    List<SavedExposure> partial =
        saved.values().stream().filter(each -> !each.missingChips().isEmpty()).toList();
    Map<SpooledExposure, List<Integer>> found = new HashMap<>();
    for (SpooledExposure each : spooled) {
      ExposureStamp stamp = each.stamp;
      (each.mayKeepItsId()
              ? Stream.ofNullable(saved.get(stamp.id()))
              : (each.missingChips.isEmpty() ? partial : saved.values()).stream())
          .filter(one -> one.band().equals(stamp.band().letter()))
          .filter(one -> Math.abs(one.mjd() - stamp.mjd()) < SpooledExposure.SAME_TIME_DAYS)
          .findFirst()
          .ifPresent(one -> found.put(each, one.missingChips()));
    }
    return found;
  }

  private NavigableMap<Long, SavedExposure> with(List<SavedExposure> news) {
    news.forEach(saved -> known.put(saved.exposureId(), saved));
    return Collections.unmodifiableNavigableMap(known);
  }
}
