package skytile.mirror;

import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongFunction;
import skytile.exposure.DecidedExposure;
import skytile.exposure.HistoryDigest;
import skytile.save.ledger.Lineage;
import skytile.world.Bisection;
import skytile.world.Disk;

/**
 * The history that the names of a mirror's decision files tell past the end of its register. Until
 * the shards are flushed, nothing else shows what a lost tail held.
 *
 * @param digests an id has several if an earlier release has rewound the mirror
 */
record DecisionNames(NavigableMap<Long, Set<HistoryDigest>> digests) {
  static final DecisionNames NONE = new DecisionNames(new TreeMap<>());

  /** Blocks while it lists the disk. */
  static DecisionNames after(long exposureId, Disk files) {
    NavigableMap<Long, Set<HistoryDigest>> digests = new TreeMap<>();
    files.list().stream()
        .flatMap(name -> MirrorFiles.decisionIn(name).stream())
        .filter(at -> at.exposureId() > exposureId)
        .forEach(
            at ->
                digests
                    .computeIfAbsent(at.exposureId(), _ -> new HashSet<>())
                    .add(at.digest().orElseThrow()));
    return new DecisionNames(digests);
  }

  /** Blocks. The files stay under other names, until they are pruned like the rest. */
  static void giveUpAfter(long exposureId, Disk files) {
    for (String name : files.list()) {
      if (MirrorFiles.decisionIn(name).map(Lineage::exposureId).orElse(0L) > exposureId) {
        files.rename(name, name + ".given-up");
      }
    }
    files.syncFolder();
  }

  long last() {
    return digests.isEmpty() ? 0 : digests.lastKey();
  }

  /** Whether they tell of another exposure than this one as the next after that id. */
  boolean contradict(long before, DecidedExposure next) {
    Set<HistoryDigest> same = digests.get(next.id());
    return same == null
        ? !digests.subMap(before, false, next.id(), false).isEmpty()
        : !same.contains(next.digest());
  }

  /** Compares the last of them that an upstream has reached. */
  boolean differFrom(LongFunction<Optional<HistoryDigest>> theirs) {
    List<Long> ids = List.copyOf(digests.keySet());
    int reached = Bisection.first(ids.size(), at -> theirs.apply(ids.get(at)).isEmpty());
    if (reached == 0) {
      return false;
    }
    long id = ids.get(reached - 1);
    return !digests.getOrDefault(id, Set.of()).contains(theirs.apply(id).orElseThrow());
  }
}
