package skytile.telescope;

import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Supplier;
import skytile.client.Client;
import skytile.client.Client.SavedExposure;

/** What a cluster has saved. Only a restore changes an entry, so only new ones are fetched. */
final class SavedExposures {
  private static final int RECENT_IDS = 10;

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

  /** Whether each of the last few has coverage, oldest first. */
  List<Boolean> haveCoverage() throws InterruptedException {
    long from = Math.max(1, client.get().status().lastSaved() - RECENT_IDS + 1);
    return client
        .get()
        .json("/v1/exposures?from=" + from, "exposures")
        .required("exposures")
        .valueStream()
        .map(each -> each.path("hasCoverage").asBoolean())
        .toList();
  }

  private NavigableMap<Long, SavedExposure> with(List<SavedExposure> news) {
    news.forEach(saved -> known.put(saved.exposureId(), saved));
    return Collections.unmodifiableNavigableMap(known);
  }
}
