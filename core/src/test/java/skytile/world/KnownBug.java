package skytile.world;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import java.lang.reflect.Method;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;

/**
 * Marks a test that shows an open bug. The test runs, and must fail an assertion. If it passes, or
 * fails in any other way, so does the suite.
 */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@ExtendWith(KnownBug.MustFail.class)
public @interface KnownBug {
  /** The bugs' names, as the README's known issues give them. */
  String[] value();

  /** Turns the verdict of a marked test round. */
  final class MustFail implements InvocationInterceptor {
    @Override
    public void interceptTestMethod(
        Invocation<Void> test, ReflectiveInvocationContext<Method> call, ExtensionContext context)
        throws Throwable {
      try {
        test.proceed();
      } catch (AssertionError expected) {
        return;
      }
      throw new AssertionError(
          "%s no longer shows: remove @KnownBug, and the line in the README's known issues"
              .formatted(
                  String.join(", ", call.getExecutable().getAnnotation(KnownBug.class).value())));
    }
  }
}
