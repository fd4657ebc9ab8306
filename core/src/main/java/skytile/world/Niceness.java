package skytile.world;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.FunctionDescriptor;
import java.lang.invoke.MethodHandle;

/**
 * How far a thread gives way to others when the processors are full. Linux keeps this for each
 * thread, and Java's own priorities do nothing there.
 *
 * <p>It cannot be taken back, and a new thread inherits it from the one that starts it. So whatever
 * saving and deciding use must be started by other threads, or beforehand.
 */
public enum Niceness {
  /** A third of the time of a thread that saves or decides. */
  DELIVERY(5),

  /** A third of that again. More would starve a query that holds a lock which others want. */
  QUERIES(10);

  private static final int PRIO_PROCESS = 0;
  private static final int THIS_THREAD = 0;
  private static final MethodHandle SET_PRIORITY =
      Libc.function("setpriority", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT));

  private final int value;

  Niceness(int value) {
    this.value = value;
  }

  /** For a virtual thread that is its carrier. A thread that is nicer already stays so. */
  public void applyToThisThread() {
    try {
      int _ = (int) SET_PRIORITY.invokeExact(PRIO_PROCESS, THIS_THREAD, value);
    } catch (Throwable e) {
      throw new IllegalStateException("setpriority cannot be called", e);
    }
  }
}
