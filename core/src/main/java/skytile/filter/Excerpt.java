package skytile.filter;

/** Shows where in a condition or a query a mistake is. */
public final class Excerpt {
  private static final int CHARS_A_SIDE = 30;

  private Excerpt() {}

  /** Such as "at character 5 (snr >>>is 5)", for an index from 0. */
  public static String at(String text, int index) {
    String before = text.substring(Math.max(0, index - CHARS_A_SIDE), index);
    String after = text.substring(index, Math.min(text.length(), index + CHARS_A_SIDE));
    String marked = (before.strip() + " >>>" + after).replaceAll("\\s+", " ");
    return "at character %s (%s)".formatted(index + 1, marked);
  }
}
