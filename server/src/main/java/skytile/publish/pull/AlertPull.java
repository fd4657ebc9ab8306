package skytile.publish.pull;

import skytile.publish.chunk.ChunkBytes;
import skytile.publish.chunk.LongAlert;
import skytile.publish.stream.OpenStream;

/** Copies a stream's alerts to the heap, so that a slow caller pins nothing that is shared. */
final class AlertPull extends PullBuffer<PulledAlert> {
  private final OpenStream stream;

  AlertPull(OpenStream stream, PullMemory ahead) {
    super(stream, ahead);
    this.stream = stream;
  }

  @Override
  public int take(ChunkBytes alerts, int from, int to) {
    int row = from;
    boolean hasRoom = true;
    for (; hasRoom && row < to; row++) {
      hasRoom =
          add(
              new PulledAlert.InMemory(
                  alerts.objectId(row), alerts.alertId(row), alerts.schema(), alerts.bytes(row)));
    }
    return row;
  }

  @Override
  public void take(LongAlert alert) {
    add(
        new PulledAlert.InParts(
            alert.objectId(),
            alert.alertId(),
            alert.schema(),
            alert.length(),
            stream.longHistories().parts(alert)));
  }

  /** A caller that woke for each chunk would send an exposure in dozens of answers. */
  @Override
  public void pause() {
    if (!room().isDone()) {
      announce();
    }
  }

  private boolean add(PulledAlert alert) {
    return add(alert, alert.length());
  }
}
