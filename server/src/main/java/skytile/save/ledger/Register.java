package skytile.save.ledger;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import skytile.exposure.DecidedExposure;
import skytile.exposure.ExposureRecord;
import skytile.exposure.HistoryDigest;
import skytile.exposure.Premises;
import skytile.exposure.Rider;
import skytile.exposure.UploadReceipt;
import skytile.world.Bisection;

/**
 * The ledger's part of the register: the saved exposures from its <em>base</em> on, which is the
 * last that the nodes' disks are known to hold. Only a {@link #view} knows of earlier ones.
 */
public final class Register {
  /** The rows that format 1 founded a cluster with. */
  public record Rows(List<ExposureRecord> exposures) {}

  /** The last exposure that is on the nodes' disks, and the alerts and riders of all up to it. */
  public record Base(DecidedExposure last, AlertCounts alerts, List<Rider.Carried> riders) {}

  /** Reads some node's register, which must continue a history. Any thread completes it. */
  public interface OnDisk {
    CompletableFuture<List<DecidedExposure>> read(RowQuery query, Lineage within);
  }

  private final List<DecidedExposure> decided = new ArrayList<>();
  private final NavigableMap<Long, ExposureRecord> undecided = new TreeMap<>();
  private final List<Rider.Carried> riders = new ArrayList<>();
  private Optional<HistoryDigest> origin = Optional.empty();
  private Optional<Base> base = Optional.empty();

  void found(double matchRadiusArcsec, Optional<Base> first) {
    origin = Optional.of(HistoryDigest.origin(matchRadiusArcsec));
    base = first;
    first.map(Base::last).ifPresent(decided::add);
    first.map(Base::riders).ifPresent(riders::addAll);
  }

  Optional<Base> base() {
    return base;
  }

  /** The position of the base, or of none. */
  public Lineage start() {
    return base.map(it -> Lineage.of(it.last())).orElse(Lineage.NONE);
  }

  /** The whole register, once the cluster is founded. */
  RegisterView view(OnDisk disks) {
    return new RegisterView(
        origin.orElseThrow(),
        lastDecided(),
        query -> {
          List<DecidedExposure> newer = query.select(decided);
          long before = start().exposureId() - 1;
          return query.needsRowsThrough(Math.max(0, before), newer)
              ? disks.read(query.upTo(before), start()).thenApply(old -> query.select(old, newer))
              : completedFuture(newer);
        });
  }

  /** Adds an exposure, or replaces one that is not decided. */
  void put(ExposureRecord exposure) {
    if (undecided.put(exposure.id(), exposure) == null) {
      riders.addAll(Rider.Carried.by(exposure));
    }
  }

  /** Those of every saved exposure, in order. */
  public List<Rider.Carried> riders() {
    return Collections.unmodifiableList(riders);
  }

  /** The past of the next exposure. It is empty while that needs a decision that is not made. */
  Optional<HistoryDigest> nextPast() {
    Optional<ExposureRecord> last = last();
    return last.flatMap(Premises::pastAfter)
        .or(() -> digestAsOf(last.map(ExposureRecord::id).orElse(0L)));
  }

  /** Whether this is the receipt of the last exposure. There must be a {@link #nextPast}. */
  boolean endsWith(UploadReceipt receipt) {
    return last()
        .filter(
            it ->
                UploadReceipt.of(it)
                    .map(receipt::agreesWith)
                    .orElseGet(() -> receipt.names(decided.getLast())))
        .isPresent();
  }

  /** Extends the chain of digests over the exposures up to this one. */
  void decide(long through) {
    while (!undecided.isEmpty() && undecided.firstKey() <= through) {
      ExposureRecord next = undecided.pollFirstEntry().getValue();
      decided.add(new DecidedExposure(next, digestAsOf(lastDecided()).orElseThrow().then(next)));
    }
  }

  void setWait(long id, double seconds) {
    int row = countThrough(id) - 1;
    DecidedExposure old = decided.get(row);
    decided.set(
        row,
        new DecidedExposure(old.exposure().withWait(OptionalDouble.of(seconds)), old.digest()));
  }

  /** Raises the base to the last exposure up to this one, which is published. */
  void forget(long through) {
    int count = countThrough(through);
    if (count > 0) {
      List<Rider.Carried> carried =
          riders.stream().filter(it -> it.exposureId() <= through).toList();
      base = Optional.of(new Base(decided.get(count - 1), alertsThrough(through), carried));
      decided.subList(0, count - 1).clear();
    }
  }

  /** Forgets the exposures past this one, which is not below the base. */
  void cutAfter(long id) {
    decided.subList(countThrough(id), decided.size()).clear();
    undecided.tailMap(id, false).clear();
    riders.removeIf(it -> it.exposureId() > id);
  }

  AlertCounts alertsThrough(long id) {
    AlertCounts alerts = base.map(Base::alerts).orElse(AlertCounts.NONE);
    for (ExposureRecord exposure : between(start().exposureId(), id, Integer.MAX_VALUE)) {
      alerts = alerts.plus(exposure);
    }
    return alerts;
  }

  long lastDecided() {
    return decided.isEmpty() ? 0 : decided.getLast().id();
  }

  /** The decided exposures that it has of an answer. */
  public List<DecidedExposure> decided(RowQuery query) {
    return query.select(decided);
  }

  /** Empty if the id is before the base, or past the last decided. */
  public Optional<HistoryDigest> digestAsOf(long id) {
    if (id > lastDecided() || id < start().exposureId()) {
      return Optional.empty();
    }
    int count = countThrough(id);
    return count == 0 ? origin : Optional.of(decided.get(count - 1).digest());
  }

  public Optional<ExposureRecord> last() {
    if (!undecided.isEmpty()) {
      return Optional.of(undecided.lastEntry().getValue());
    }
    return decided.isEmpty() ? Optional.empty() : Optional.of(decided.getLast().exposure());
  }

  public Optional<ExposureRecord> find(long id) {
    return between(id - 1, id, 1).stream().findAny();
  }

  /** The first exposures that it has past {@code after}, up to {@code through}. */
  public List<ExposureRecord> between(long after, long through, int limit) {
    List<ExposureRecord> found = new ArrayList<>();
    decided(RowQuery.between(after, through, limit)).forEach(row -> found.add(row.exposure()));
    // A stream would first count the whole backlog.
    for (ExposureRecord next : undecided.tailMap(after, false).values()) {
      if (next.id() > through || found.size() >= limit) {
        break;
      }
      found.add(next);
    }
    return found;
  }

  /** The position of a decided exposure that it has, or of none. */
  public Lineage lineage(long exposureId) {
    return Lineage.of(exposureId, digestAsOf(exposureId).orElseThrow());
  }

  /** Whether it can tell that the decided exposures begin with just that history. */
  public boolean continues(Lineage lineage) {
    return lineage.equals(Lineage.NONE)
        || (lineage.isStamped() && digestAsOf(lineage.exposureId()).equals(lineage.digest()));
  }

  /** How many are saved past a decided exposure. */
  int countAfter(long id) {
    return decided.size() - countThrough(id) + undecided.size();
  }

  private int countThrough(long id) {
    return Bisection.first(decided.size(), row -> decided.get(row).id() > id);
  }
}
