package skytile.publish.sheet;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/**
 * How the replicas choose the alerts that they list of a span.
 *
 * @param screen its name among the node's {@link Screens}
 * @param exposures those that are wanted, as {@link Ranges}
 * @param name stands for both in the keys of caches
 */
record Screening(String screen, long[] exposures, String name) {
  Screening(String screen, long[] exposures) {
    this(
        screen,
        exposures,
        Screens.hash((screen + Arrays.toString(exposures)).getBytes(StandardCharsets.UTF_8)));
  }
}
