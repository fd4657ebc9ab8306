package skytile.publish.objects;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import skytile.alert.AlertSchema;
import skytile.alert.ObjectWalk;
import skytile.alert.Recipe;
import skytile.exposure.DecidedExposure;
import skytile.exposure.Edition;
import skytile.exposure.Ids;
import skytile.exposure.Rider;
import skytile.heads.HeadLog;
import skytile.heads.HeadPage;
import skytile.heads.HeadSet;
import skytile.save.ledger.RowQuery;
import skytile.store.replica.Shards;
import skytile.world.BoundedCache;

/**
 * Gives the table of objects what this node's head log has now, and waits for no page. Calls block,
 * and any thread may make them.
 */
public final class SentHeads implements ObjectWalk.Heads {
  private record Sent(DecidedExposure exposure, AlertSchema schema) {}

  /** To walk a long history costs about as much as to read so much of a page. */
  private static final long BYTES_FOR_A_ROW = 64 << 10;

  private static final int KEPT_EXPOSURES = 1024;

  private final HeadLog log;
  private final Shards shards;

  /** A shard has reached them, so they never change while the process runs. */
  private final BoundedCache<Long, Sent> exposures = new BoundedCache<>(KEPT_EXPOSURES);

  public SentHeads(HeadLog log, Shards shards) {
    this.log = log;
    this.shards = shards;
  }

  @Override
  public void find(long[] objectIds, long[] alertIds, ObjectWalk.Found found) {
    Map<Long, IntArrayList> byExposure = new TreeMap<>();
    for (int at = 0; at < alertIds.length; at++) {
      byExposure.computeIfAbsent(Ids.exposureOf(alertIds[at]), _ -> new IntArrayList()).add(at);
    }
    byExposure.forEach(
        (id, indexes) ->
            sent(id).ifPresent(it -> find(it, indexes.toIntArray(), objectIds, alertIds, found)));
  }

  private void find(
      Sent sent, int[] indexes, long[] objectIds, long[] alertIds, ObjectWalk.Found found) {
    for (HeadSet set : log.find(sent.exposure)) {
      int opened = -1;
      Optional<HeadPage> page = Optional.empty();
      for (int at : indexes) {
        int index = set.pageOf(objectIds[at], alertIds[at]);
        if (index != opened) {
          opened = index;
          page =
              log.page(sent.exposure, sent.schema, set, index, indexes.length * BYTES_FOR_A_ROW)
                  .getNow(Optional.empty());
        }
        page.ifPresent(
            heads -> {
              int row = heads.find(objectIds[at], alertIds[at], 0);
              if (row >= 0) {
                found.take(at, field -> heads.floatOf(field, row));
              }
            });
      }
    }
  }

  private Optional<Sent> sent(long id) {
    if (!log.mayHave(id)) {
      return Optional.empty();
    }
    return Optional.ofNullable(exposures.get(id))
        .or(
            () ->
                shards.register().exposures(RowQuery.between(id - 1, id, 1)).stream()
                    .findAny()
                    .map(this::remember));
  }

  private Sent remember(DecidedExposure exposure) {
    Edition edition =
        Edition.of(
            exposure.exposure().recipe(),
            shards.sky().riders(exposure.id()).stream().map(Rider.Carried::rider));
    Sent sent = new Sent(exposure, Recipe.of(edition).schema());
    exposures.put(exposure.id(), sent, 1);
    return sent;
  }
}
