package skytile.world;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import java.lang.reflect.Method;
import org.apache.commons.lang3.StringUtils;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;
import org.junit.jupiter.api.function.Executable;

/**
 * Marks a test that shows an open bug. The test runs, and must fail the assertion that this names.
 * If it passes, or fails in any other way, as in its set-up, so does the suite.
 */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@ExtendWith(KnownBug.MustFail.class)
public @interface KnownBug {
  /** The bug's name, as the README's known issues give it. */
  String value();

  /** Words of the failed assertion's message. Any run of white space there counts as one space. */
  String fails();

  /** Turns the verdict of a marked test round. */
  final class MustFail implements InvocationInterceptor {
    @Override
    public void interceptTestMethod(
        Invocation<Void> test, ReflectiveInvocationContext<Method> call, ExtensionContext context)
        throws Throwable {
      KnownBug bug = call.getExecutable().getAnnotation(KnownBug.class);
      judge(bug.value(), bug.fails(), test::proceed);
    }

    static void judge(String bug, String fails, Executable test) throws Throwable {
      try {
        test.execute();
      } catch (AssertionError failure) {
        String message = StringUtils.normalizeSpace(String.valueOf(failure.getMessage()));
        if (!fails.isBlank() && message.contains(fails)) {
          return;
        }
        throw new AssertionError(
            "%s should fail with \"%s\", but failed with: %s".formatted(bug, fails, message),
            failure);
      }
      throw new AssertionError(
          "%s no longer shows: remove @KnownBug, and the line in the README's known issues"
              .formatted(bug));
    }
  }
}
