package skytile.publish.kafka;

import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.concurrent.ExecutionException;
import skytile.exposure.Ids;

/**
 * A place in the order of a stream, between two alerts. Its fields are a stored format.
 *
 * @param completeThrough all alerts up to this exposure come before it
 * @param alertId and those of the next exposure up to this one, which is of that object; or 0
 */
record Place(long completeThrough, long objectId, long alertId) {
  static final Comparator<Place> ORDER =
      Comparator.comparingLong(Place::completeThrough)
          .thenComparingLong(Place::objectId)
          .thenComparingLong(Place::alertId);

  static Place afterExposure(long exposureId) {
    return new Place(exposureId, 0, 0);
  }

  static Place after(long objectId, long alertId) {
    return new Place(Ids.exposureOf(alertId) - 1, objectId, alertId);
  }

  static Place after(TopicSubscriber.Alert alert) {
    return after(ByteBuffer.wrap(alert.key()).getLong(), alert.alertId());
  }

  static Place after(TopicSubscriber.Unread unread) {
    return after(unread.alert().objectId(), unread.alert().alertId());
  }

  /** Blocks, if the position is within an exposure. */
  static Place of(TopicPosition position, SurveyView survey)
      throws ExecutionException, InterruptedException {
    return position.lastAlert() == 0
        ? afterExposure(position.completeThrough())
        : after(survey.objectOf(position.lastAlert()), position.lastAlert());
  }

  boolean isPast(Place other) {
    return ORDER.compare(this, other) > 0;
  }

  /** The first exposure that lies wholly after it. */
  long nextWholeExposure() {
    return completeThrough + (alertId == 0 ? 1 : 2);
  }
}
