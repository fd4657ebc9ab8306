package skytile.match;

import java.lang.ref.SoftReference;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skytile.association.Catalog;
import skytile.cluster.ReplicaCalls;
import skytile.cluster.Timeouts;
import skytile.exposure.ExposureRecord;
import skytile.exposure.Footprint;
import skytile.save.ledger.Ledger;
import skytile.save.ledger.LedgerStateMachine;
import skytile.sky.Pointing;
import skytile.sky.Vector;
import skytile.world.Futures;
import skytile.world.World;

/**
 * The objects of the next field that the telescope has announced, in the leader's memory, so that
 * deciding its exposure asks no tile.
 *
 * <p>It is a copy of what the tiles answer as of one exposure, and is never updated: it serves only
 * the exposure that directly follows that one, in the same history. After any other decision it is
 * loaded again. Deciding never waits for a load. The control thread owns this.
 */
public final class FieldIndex {
  private record Announced(Pointing pointing, long heardNanos) {}

  /** What a load is good for. Tiles of 4.1 do not give all that a later recipe reads. */
  private record Tag(Announced field, long asOf, int cuts, int recipe) {}

  private static final Logger LOG = LoggerFactory.getLogger(FieldIndex.class);

  /** A telescope is a field or two ahead. Of any more, the oldest are dropped. */
  private static final int MAX_FIELDS = 3;

  /** By then the exposure has come, or was cancelled. */
  private static final Duration LIFETIME = Duration.ofSeconds(90);

  /** A load leaves the cores to the last exposure's alerts for so long. */
  private static final Duration REST = Timeouts.LATE;

  private final World world;
  private final LedgerStateMachine stateMachine;
  private final ReplicaCalls replicas;
  private final List<Announced> fields = new ArrayList<>();
  private long lastDecided;
  private long decidedNanos;
  private boolean isLoading;

  /** Of the last load, even if it failed: that is not tried again. */
  private Optional<Tag> loaded = Optional.empty();

  private SoftReference<Catalog> catalog = new SoftReference<>(null);

  public FieldIndex(World world, LedgerStateMachine stateMachine, ReplicaCalls replicas) {
    this.world = world;
    this.stateMachine = stateMachine;
    this.replicas = replicas;
    decidedNanos = world.loop().nanoTime() - REST.toNanos();
    stateMachine.onChange(this::follow);
  }

  public void announce(Pointing pointing) {
    if (pointing.radiusDeg() <= FieldLoad.MAX_RADIUS_DEG) {
      fields.add(new Announced(pointing, world.loop().nanoTime()));
      if (fields.size() > MAX_FIELDS) {
        fields.removeFirst();
      }
      advance();
      world.loop().schedule(LIFETIME, this::advance);
    }
  }

  /** The field that is ready for the exposure after this one, if there is any. */
  public Optional<ReadyField> after(long exposureId) {
    return loaded
        .filter(tag -> tag.equals(tagOf(tag.field(), exposureId)))
        .flatMap(
            tag ->
                Optional.ofNullable(catalog.get())
                    .map(objects -> new ReadyField(tag.field().pointing(), objects)));
  }

  private void follow() {
    Ledger ledger = stateMachine.ledger();
    if (ledger.lastDecided() != lastDecided) {
      lastDecided = ledger.lastDecided();
      decidedNanos = world.loop().nanoTime();
      ledger.register().find(lastDecided).ifPresent(this::forgetUpTo);
    }
    advance();
  }

  /**
   * Forgets the first field that this exposure was of, and those that the telescope passed over.
   */
  private void forgetUpTo(ExposureRecord exposure) {
    Footprint seen = exposure.footprint();
    Vector middle = Vector.of(seen.ra(), seen.dec());
    IntStream.range(0, fields.size())
        .filter(at -> fields.get(at).pointing().cone().contains(middle))
        .findFirst()
        .ifPresent(at -> fields.subList(0, at + 1).clear());
  }

  private Optional<Tag> wanted() {
    return fields.stream()
        .findFirst()
        .filter(_ -> stateMachine.leads())
        .map(field -> tagOf(field, stateMachine.ledger().lastDecided()));
  }

  private Tag tagOf(Announced field, long asOf) {
    return new Tag(field, asOf, stateMachine.ledger().cuts(), stateMachine.ledger().recipe());
  }

  private boolean isIdle() {
    return stateMachine.ledger().lastSaved() == stateMachine.ledger().lastDecided();
  }

  private void advance() {
    fields.removeIf(field -> world.loop().hasPassed(LIFETIME, field.heardNanos()));
    Optional<Tag> wanted = wanted();
    if (wanted.equals(loaded)) {
      return;
    }
    loaded = Optional.empty();
    catalog.clear();
    if (wanted.isEmpty() || isLoading || !isIdle()) {
      return;
    }
    long restNanos = decidedNanos + REST.toNanos() - world.loop().nanoTime();
    if (restNanos > 0) {
      world.loop().schedule(Duration.ofNanos(restNanos), this::advance);
    } else {
      load(wanted.get());
    }
  }

  private void load(Tag tag) {
    isLoading = true;
    FieldLoad load =
        new FieldLoad(
            world,
            replicas,
            stateMachine.ledger().map().orElseThrow().charter(),
            tag.asOf(),
            () -> isIdle() && wanted().equals(Optional.of(tag)));
    Futures.listen(
        world.loop(),
        load.start(tag.field().pointing()),
        objects -> end(tag, new SoftReference<>(objects)),
        failure -> {
          LOG.debug("the announced field is not in memory: {}", failure.getMessage());
          end(tag, new SoftReference<>(null));
        });
  }

  private void end(Tag tag, SoftReference<Catalog> objects) {
    isLoading = false;
    loaded = Optional.of(tag);
    catalog = objects;
    advance();
  }
}
