package skytile.mirror;

import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import skytile.exposure.DecidedExposure;
import skytile.exposure.HistoryDigest;
import skytile.publish.feed.FeedNews;
import skytile.save.ledger.Lineage;

/**
 * Tells whether news comes from a survey that holds all of this mirror's register. It follows the
 * digests of the exposures that were heard of, so that needs none of their files. The control
 * thread owns it.
 */
final class Kinship {
  private final MirrorRegister register;

  /** The register's end, and the later positions that continue it. */
  private final NavigableMap<Long, HistoryDigest> onward = new TreeMap<>();

  Kinship(MirrorRegister register) {
    this.register = register;
  }

  boolean hasAllOfRegister(FeedNews news) {
    Lineage end = register.end();
    HistoryDigest own = end.digest().orElseGet(() -> register.rows().origin());
    (own.equals(onward.get(end.exposureId())) ? onward.headMap(end.exposureId()) : onward).clear();
    onward.put(end.exposureId(), own);
    for (DecidedExposure next : news.decided()) {
      if (next.id() > onward.lastKey()
          && onward.lastEntry().getValue().then(next.exposure()).equals(next.digest())) {
        onward.put(next.id(), next.digest());
      }
    }
    return end.equals(Lineage.NONE)
        || Stream.concat(news.position().stream(), news.decided().stream().map(Lineage::of))
            .anyMatch(
                at -> at.digest().filter(it -> it.equals(onward.get(at.exposureId()))).isPresent());
  }
}
