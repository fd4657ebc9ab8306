package skytile.table;

import java.io.EOFException;
import skytile.world.BadInput;
import skytile.world.Unavailable;

/** Turns a format library's failure, of whatever class, into a message about the file. */
public final class FormatErrors {
  private static final int MAX_CAUSE_CHARS = 300;

  private FormatErrors() {}

  public static BadInput of(String format, Throwable cause) {
    if (cause instanceof BadInput plain) {
      return plain;
    }
    if (cause instanceof Unavailable notTheFilesFault) {
      throw notTheFilesFault;
    }
    if (cause instanceof EOFException) {
      return new BadInput("the " + format + " file is cut short, or declares more than it holds");
    }
    String text = String.valueOf(cause.getMessage() == null ? cause : cause.getMessage());
    String start = text.substring(0, Math.min(text.length(), MAX_CAUSE_CHARS));
    return new BadInput("the " + format + " file cannot be read: " + start.replace('\n', ' '));
  }
}
