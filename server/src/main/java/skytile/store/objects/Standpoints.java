package skytile.store.objects;

import java.util.ArrayList;
import java.util.List;
import skytile.alert.ObjectSchema;
import skytile.alert.ObjectWalk;
import skytile.exposure.DecidedExposure;
import skytile.exposure.Edition;
import skytile.exposure.Rider;
import skytile.exposure.Withdrawals;
import skytile.save.ledger.Lineage;
import skytile.save.ledger.RowQuery;
import skytile.store.replica.Shards;
import skytile.world.BoundedCache;
import skytile.world.Unavailable;

/**
 * Makes standpoints from a node's register, for exposures that one of its proved shards has
 * reached. Those rows never change while the process runs. Calls may block, and any thread may make
 * them.
 */
public final class Standpoints {
  /** A recipe's lowest and highest exposure so far. Recipes never fall, so it has all between. */
  private record Era(int recipe, long first, long last) {}

  private static final int KEPT_STANDPOINTS = 4;
  private static final int KEPT_POSITIONS = 4096;

  private final Shards shards;
  private final ObjectWalk.Heads heads;
  private final BoundedCache<Long, Standpoint> standpoints = new BoundedCache<>(KEPT_STANDPOINTS);
  private final BoundedCache<Lineage, Boolean> positions = new BoundedCache<>(KEPT_POSITIONS);

  private volatile List<Era> eras = List.of();

  public Standpoints(Shards shards, ObjectWalk.Heads heads) {
    this.heads = heads;
    this.shards = shards;
  }

  public Standpoint at(long exposureId) {
    Standpoint known = standpoints.get(exposureId);
    if (known == null) {
      List<Rider.Carried> riders = shards.sky().riders(exposureId);
      ObjectSchema schema =
          ObjectSchema.of(Edition.of(0, riders.stream().map(Rider.Carried::rider)).columns());
      known =
          new Standpoint(
              exposureId == 0 ? Lineage.NONE : Lineage.of(row(exposureId)),
              new ObjectWalk(schema, withdrawals(exposureId), this::recipeOf, exposureId),
              heads,
              this::wasPassed,
              this::withdrawals);
      standpoints.put(exposureId, known, 1);
    }
    return known;
  }

  private Withdrawals withdrawals(long through) {
    return shards.sky().upTo(through).withdrawals();
  }

  private boolean wasPassed(Lineage position) {
    Boolean known = positions.get(position);
    if (known == null) {
      known = shards.register().continues(position);
      positions.put(position, known, 1);
    }
    return known;
  }

  private int recipeOf(long exposureId) {
    for (Era era : eras) {
      if (era.first <= exposureId && exposureId <= era.last) {
        return era.recipe;
      }
    }
    int recipe = row(exposureId).exposure().recipe();
    // A race may forget an exposure, which is then read again.
    List<Era> known = new ArrayList<>(eras);
    Era old =
        known.stream()
            .filter(it -> it.recipe == recipe)
            .findAny()
            .orElse(new Era(recipe, exposureId, exposureId));
    known.remove(old);
    known.add(new Era(recipe, Math.min(old.first, exposureId), Math.max(old.last, exposureId)));
    eras = List.copyOf(known);
    return recipe;
  }

  private DecidedExposure row(long id) {
    return shards.register().exposures(RowQuery.between(id - 1, id, 1)).stream()
        .findAny()
        .orElseThrow(() -> new Unavailable("this node's register has no exposure " + id));
  }
}
