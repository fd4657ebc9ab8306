package skytile.simulation;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.turbo.TurboFilter;
import ch.qos.logback.core.spi.FilterReply;
import java.util.function.Supplier;
import org.slf4j.LoggerFactory;
import org.slf4j.Marker;
import org.slf4j.helpers.FormattingTuple;
import org.slf4j.helpers.MessageFormatter;

/**
 * Puts what simulated nodes log into their simulation's story. A node logs an error only for a bug
 * that it can outlive, so here one fails the run.
 */
final class NodeLogs extends TurboFilter {
  private static final ScopedValue<Timeline> CURRENT = ScopedValue.newInstance();

  static {
    ((LoggerContext) LoggerFactory.getILoggerFactory()).addTurboFilter(new NodeLogs());
  }

  static <T> T heard(Timeline timeline, Supplier<T> simulation) {
    return ScopedValue.where(CURRENT, timeline).call(simulation::get);
  }

  @Override
  public FilterReply decide(
      Marker marker, Logger logger, Level level, String format, Object[] values, Throwable thrown) {
    if (!CURRENT.isBound() || format == null || !level.isGreaterOrEqual(Level.INFO)) {
      return FilterReply.NEUTRAL;
    }
    if (!logger.getName().startsWith("skytile")) {
      return FilterReply.DENY;
    }
    FormattingTuple line = MessageFormatter.arrayFormat(format, values);
    CURRENT.get().note("  " + line.getMessage());
    if (level.equals(Level.ERROR)) {
      CURRENT
          .get()
          .after(
              0,
              () -> {
                throw new AssertionError(
                    line.getMessage(), thrown != null ? thrown : line.getThrowable());
              });
    }
    return FilterReply.DENY;
  }
}
