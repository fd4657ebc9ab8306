package skytile.world;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.Tag;

/**
 * Marks a class that holds real processes to the promised minute through a long series of faults.
 * That needs cores to spare, so {@code scripts/test} runs it only with {@code --all}, as CI does.
 */
@Target(ElementType.TYPE)
@Retention(RetentionPolicy.RUNTIME)
@Tag("fault-run")
public @interface FaultRun {}
