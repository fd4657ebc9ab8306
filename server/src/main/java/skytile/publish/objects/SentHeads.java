package skytile.publish.objects;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import skytile.alert.ObjectWalk;
import skytile.exposure.Ids;
import skytile.heads.HeadLog;
import skytile.heads.HeadPage;

/**
 * Gives the table of objects what this node's head log has now, and waits for no page. Calls block,
 * and any thread may make them.
 */
public final class SentHeads implements ObjectWalk.Heads {
  private final HeadLog log;

  public SentHeads(HeadLog log) {
    this.log = log;
  }

  @Override
  public void find(long[] objectIds, long[] alertIds, ObjectWalk.Found found) {
    Map<Long, IntArrayList> byExposure = new TreeMap<>();
    for (int at = 0; at < alertIds.length; at++) {
      byExposure.computeIfAbsent(Ids.exposureOf(alertIds[at]), _ -> new IntArrayList()).add(at);
    }
    byExposure.forEach(
        (id, indexes) ->
            log.find(id, id)
                .forEach(it -> find(it, indexes.toIntArray(), objectIds, alertIds, found)));
  }

  private static void find(
      HeadLog.Entry entry,
      int[] indexes,
      long[] objectIds,
      long[] alertIds,
      ObjectWalk.Found found) {
    int opened = -1;
    Optional<HeadPage> page = Optional.empty();
    for (int at : indexes) {
      int index = entry.set().pageOf(objectIds[at], alertIds[at]);
      if (index != opened && index >= 0) {
        opened = index;
        page = entry.page(index, indexes.length).getNow(Optional.empty());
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
