package skytile.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import org.apache.commons.io.IOUtils;
import org.apache.commons.io.function.Uncheck;

/** The release that this code belongs to. */
public final class Version {
  /** The build fills it in. */
  public static final String NUMBER = read();

  private Version() {}

  private static String read() {
    return Uncheck.get(() -> IOUtils.resourceToString("/skytile/node/version.txt", UTF_8)).strip();
  }
}
