package skytile.deployment;

import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The memory that new processes can have on this machine, or in this container. */
final class FreeMemory {
  private static final Pattern AVAILABLE = Pattern.compile("MemAvailable: +([0-9]+) kB");

  private FreeMemory() {}

  static long bytes() {
    // The JVM's total knows a container's limit, but what it calls free leaves out the page cache.
    long total =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
    try {
      Matcher available = AVAILABLE.matcher(Files.readString(Path.of("/proc/meminfo")));
      return available.find() ? Math.min(total, Long.parseLong(available.group(1)) << 10) : total;
    } catch (IOException notLinux) {
      return total;
    }
  }
}
