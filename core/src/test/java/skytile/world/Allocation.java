package skytile.world;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;

/** Measures work by the heap that it takes, which a busy machine does not change. */
public final class Allocation {
  private Allocation() {}

  /** The bytes that the job allocates on this thread. */
  public static long of(Runnable job) {
    ThreadMXBean thread = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long before = thread.getCurrentThreadAllocatedBytes();
    job.run();
    return thread.getCurrentThreadAllocatedBytes() - before;
  }
}
