package skytile.world;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.Tag;

/**
 * Marks a class that takes real clusters through faults, restarts or load for minutes. Together
 * they need hours on two cores, so {@code scripts/test} runs them only with {@code --all}, as CI
 * does.
 */
@Target(ElementType.TYPE)
@Retention(RetentionPolicy.RUNTIME)
@Tag("long-run")
public @interface LongRun {}
