package skytile.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.util.ResourceLeakDetector;
import io.netty.util.ResourceLeakDetector.Level;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.extension.AfterAllCallback;
import org.junit.jupiter.api.extension.BeforeAllCallback;
import org.junit.jupiter.api.extension.ExtensionContext;

/**
 * Fails a test class in whose own JVM a buffer was never released. The simulation is exempt, since
 * it kills nodes by forgetting them. {@link ProcessLogs} does the same for other processes.
 */
public final class BufferLeaks implements BeforeAllCallback, AfterAllCallback {
  private static final String SIMULATION = "skytile.simulation";
  private static final BlockingQueue<String> REPORTS = new LinkedBlockingQueue<>();

  static {
    ByteBufUtil.setLeakListener((_, history) -> REPORTS.add(history));
  }

  @Override
  public void beforeAll(ExtensionContext context) {
    // The build sets Netty's sampling to every buffer, so the simple level misses none.
    boolean isExempt = context.getRequiredTestClass().getPackageName().equals(SIMULATION);
    ResourceLeakDetector.setLevel(isExempt ? Level.DISABLED : Level.SIMPLE);
  }

  @Override
  public void afterAll(ExtensionContext context) throws InterruptedException {
    assertThat(found()).as("buffers that were never released").isEmpty();
  }

  /** The histories of the buffers that have leaked since the last call. */
  static List<String> found() throws InterruptedException {
    // Netty learns of a leak from the collector, and reports it at its next allocation.
    System.gc();
    Thread.sleep(20);
    Unpooled.directBuffer(1).release();
    List<String> reports = new ArrayList<>();
    REPORTS.drainTo(reports);
    // A class that runs beside the simulation turns the detection on for both.
    reports.removeIf(history -> history.contains(SIMULATION));
    return reports;
  }
}
