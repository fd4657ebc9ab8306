package skytile.alert;

import skytile.alert.Assessor.Assessment;
import skytile.coverage.LastLimits;
import skytile.exposure.Curve;
import skytile.exposure.CurveSource;
import skytile.exposure.DetectionCodec;
import skytile.exposure.Withdrawals;

/** Makes light alerts from objects' states, without their histories. For one thread. */
public final class RunningAlerts {
  /**
   * Takes a light alert, as the first bytes of an array that it must copy, and its previous
   * detections.
   */
  public interface Sink {
    void add(long objectId, long alertId, byte[] bytes, int length, byte[] previous);
  }

  /** A step of a state costs as much as walking so many rows. */
  private static final int ROWS_A_STEP = 16;

  /** A state that is further back is made again by a walk. */
  private static final int MOST_STEPS = 32;

  private final LastLimits limits;
  private final Withdrawals withdrawals;
  private final Sink sink;
  private final HeadWriter head;
  private final Curve tail = new Curve(false, 0);

  public RunningAlerts(Recipe recipe, LastLimits limits, Withdrawals withdrawals, Sink sink) {
    this.limits = limits;
    this.withdrawals = recipe.heeded(withdrawals);
    this.sink = sink;
    head = new HeadWriter(recipe, 1);
  }

  /**
   * Brings a state up to an exposure, and gives every alert on the way. It stops short where a walk
   * is needed or cheaper.
   *
   * @param tails has, at this index, the object's detections after the state's last
   * @return how many alerts it gave
   */
  public int advance(ObjectState state, CurveSource tails, int object, long through) {
    tail.startObject(state.through() + 1, through);
    if (tails.read(object, tail).isPresent()
        || steps() > Math.min(MOST_STEPS, state.detections() / ROWS_A_STEP)) {
      return 0;
    }
    for (int row = 0; row < tail.size; ) {
      Assessment shared = state.advance(tail, row, limits, withdrawals);
      if (shared == null) {
        return row;
      }
      DetectionCodec.Reader detection = tail.reader(row);
      for (int end = tail.endOfTwins(row); row < end; row++) {
        detection.next();
        head.clear();
        head.write(state.objectId(), state.anchor(), detection, tail, row, shared, 0);
        sink.add(state.objectId(), detection.id(), head.bytes(), head.length(), shared.previous());
      }
    }
    return tail.size;
  }

  private int steps() {
    int steps = 0;
    for (int row = 0; row < tail.size; row = tail.endOfTwins(row)) {
      steps++;
    }
    return steps;
  }
}
