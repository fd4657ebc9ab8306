package skytile.verify;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import skytile.client.StreamEvent;

/** The objects of a reservoir sample of alerts. Safe for many threads. */
final class ObjectSample {
  private final SplittableRandom random = new SplittableRandom(1);
  private final List<Long> objectIds = new ArrayList<>();
  private final int size;
  private long offered;

  ObjectSample(int size) {
    this.size = size;
  }

  synchronized void offer(StreamEvent event) {
    if (event instanceof StreamEvent.Alert alert) {
      offered++;
      if (objectIds.size() < size) {
        objectIds.add(objectOf(alert));
      } else if (random.nextLong(offered) < size) {
        objectIds.set(random.nextInt(size), objectOf(alert));
      }
    }
  }

  synchronized List<Long> objectIds() {
    return objectIds.stream().distinct().toList();
  }

  private static long objectOf(StreamEvent.Alert alert) {
    return (Long) alert.decode().get("objectId");
  }
}
