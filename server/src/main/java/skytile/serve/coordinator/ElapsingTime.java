package skytile.serve.coordinator;

import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.utils.Time;

/**
 * The time of one coordinator, which only elapses. It begins at the time of day, since Kafka stores
 * it, and a coordinator of release 5.0 that comes next believes what is stored.
 */
final class ElapsingTime implements Time {
  private final long startMillis = System.currentTimeMillis();
  private final long startNanos = System.nanoTime();

  @Override
  public long milliseconds() {
    return startMillis + TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
  }

  @Override
  public long nanoseconds() {
    return System.nanoTime();
  }

  @Override
  public void sleep(long millis) {
    Time.SYSTEM.sleep(millis);
  }
}
