package skytile.mirror;

import java.util.Optional;
import java.util.function.LongFunction;
import skytile.exposure.HistoryDigest;
import skytile.save.ledger.Lineage;
import skytile.save.ledger.StoredHistory;
import skytile.save.register.RegisterStore;
import skytile.world.Unavailable;

/**
 * Where a mirror's register and its upstream part. A page's name holds the digests at its ends, so
 * a damaged page costs only the shared exposures inside it, which the upstream has.
 *
 * @param common the last position that both are known to have
 * @param differs whether the upstream has other exposures after it, and not only fewer
 * @param isExact false if a damaged page may hide a later position that both have
 */
record Fork(Lineage common, boolean differs, boolean isExact) {
  /** Blocks while it bisects. */
  static Fork of(MirrorRegister register, LongFunction<Optional<HistoryDigest>> theirs) {
    RegisterStore store = register.store();
    Lineage common = Lineage.NONE;
    boolean differs = false;
    boolean isExact = true;
    long low = 0;
    long high = store.end().exposureId();
    for (long guess = high; low < high; guess = (low + high + 1) / 2) {
      Optional<Lineage> read = lastUpTo(store, guess);
      Lineage own = read.orElse(store.lastPageEndUpTo(guess));
      isExact &= read.isPresent();
      Optional<HistoryDigest> answer = theirs.apply(read.isPresent() ? guess : own.exposureId());
      if (answer.equals(own.digest().or(() -> Optional.of(register.rows().origin())))) {
        low = guess;
        common = own.exposureId() > common.exposureId() ? own : common;
      } else {
        high = guess - 1;
        differs |= answer.isPresent();
      }
    }
    return new Fork(common, differs, isExact);
  }

  /** Whether the register passes through the position of every shard that is stamped. */
  static boolean hasAll(RegisterStore store, StoredHistory stored) {
    return stored.shards().stream().filter(Lineage::isStamped).allMatch(at -> has(store, at));
  }

  static boolean has(RegisterStore store, Lineage position) {
    return lastUpTo(store, position.exposureId()).equals(Optional.of(position));
  }

  /** The register's position as of an id. Empty if its page twice fails to be read whole. */
  static Optional<Lineage> lastUpTo(RegisterStore store, long id) {
    return read(store, id).or(() -> read(store, id));
  }

  private static Optional<Lineage> read(RegisterStore store, long id) {
    Lineage pageEnd = store.lastPageEndUpTo(id);
    try {
      return Optional.of(
          store.rows(pageEnd.exposureId(), id).stream()
              .map(row -> Lineage.of(row.head()))
              .reduce(pageEnd, (_, later) -> later));
    } catch (Unavailable _) {
      return Optional.empty();
    }
  }
}
