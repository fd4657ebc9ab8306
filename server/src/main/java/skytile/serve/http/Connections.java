package skytile.serve.http;

import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import skytile.limit.Limiter;

/**
 * Bounds a server's connections, and the public requests on them. Both bounds shrink to the file
 * descriptors that the rest of the process leaves free, so storage and other nodes come first.
 */
final class Connections {
  /** Stay free, for what storage opens between two adjustments and for sockets that are closing. */
  private static final int SPARE_DESCRIPTORS = 160;

  /** Enough for the telescope and an operator, however short descriptors are. */
  private static final int FEWEST = 32;

  /** Sockets past the limit, which are being admitted or closed. They take spare descriptors. */
  private static final int IN_PASSING = 32;

  private final HttpLimits limits;
  private final Limiter open;
  private final Limiter publicRequests;
  private final Limiter input = new Limiter("bytes of requests", HttpLimits.INPUT_BYTES);
  private volatile long maxOpen;

  Connections(HttpLimits limits) {
    this.limits = limits;
    open = new Limiter("connections", limits.connections());
    publicRequests = new Limiter("public requests in progress", limits.publicRequests());
  }

  Limiter open() {
    return open;
  }

  Limiter publicRequests() {
    return publicRequests;
  }

  Limiter input() {
    return input;
  }

  long maxSockets() {
    return maxOpen + IN_PASSING;
  }

  void fitToDescriptors() {
    long room = Math.max(FEWEST, open.used() + freeDescriptors() - SPARE_DESCRIPTORS);
    maxOpen = Math.min(limits.connections(), room);
    open.resize(maxOpen);
    publicRequests.resize(Math.min(limits.publicRequests(), room - room / 8));
  }

  private static long freeDescriptors() {
    var system = (UnixOperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
    try {
      return system.getMaxFileDescriptorCount() - system.getOpenFileDescriptorCount();
    } catch (InternalError noneLeftToCountWith) {
      return 0;
    }
  }
}
