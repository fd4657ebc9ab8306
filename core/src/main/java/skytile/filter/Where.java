package skytile.filter;

import java.util.List;
import java.util.regex.Pattern;
import skytile.catalog.Catalogs;
import skytile.exposure.Column;
import skytile.world.BadInput;

/**
 * Passes alerts for which an SQL condition is true. The language is in docs/reference/filters.md.
 */
public final class Where extends Filter {
  /** A generous bound: a term takes a few small objects, and at least two characters. */
  private static final int BYTES_PER_CHARACTER = 64;

  /** A step has a form, and may be a check with its place in an index. */
  private static final int BYTES_PER_STEP = 256;

  /** The mistake that declaring a column or a catalogue would mend. */
  public static final class UnknownName extends BadInput {
    public UnknownName(String message) {
      super(message);
    }
  }

  private static final Pattern LATER_NAMES = Pattern.compile("(?i)prev|near");

  private final String text;
  private final List<Column> named;
  private final List<Near> calls;

  private Where(Compiler compiler, String text, List<Column> declared) {
    super(
        compiler.compile(),
        compiler.isCostly(),
        (long) BYTES_PER_CHARACTER * text.length() + (long) BYTES_PER_STEP * compiler.steps());
    this.text = text;
    named = declared.stream().filter(this::reads).toList();
    calls = compiler.calls();
  }

  /**
   * Checks and compiles a condition.
   *
   * @throws skytile.world.BadInput with the place of the mistake, and a remedy
   */
  public static Where parse(String text, List<Column> declared, Catalogs catalogs) {
    Names names = Names.ofAlerts(declared).with(catalogs);
    return new Where(new Compiler(new WhereText("where", text, names)), text, declared);
  }

  /** The same without catalogues. */
  public static Where parse(String text, List<Column> declared) {
    return parse(text, declared, Catalogs.NONE);
  }

  /** The same with only the names that every survey has. */
  public static Where parse(String text) {
    return parse(text, List.of());
  }

  /**
   * Whether a condition may have a name that an earlier release let a survey give to a column. It
   * then cannot be read without the survey's columns.
   */
  public static boolean mayNameAnOlderColumn(String text) {
    return LATER_NAMES.matcher(text).find();
  }

  /** The fields, functions and words that it has in every survey. */
  public static List<String> ownNames() {
    return Names.own();
  }

  @Override
  List<Screen.Clause> clauses() {
    return List.of(new Screen.WhereClause(text, named, catalogs()));
  }

  @Override
  List<Near> calls() {
    return calls;
  }

  /** The words that a condition's calls of {@code near} give as their catalogues' names. */
  public static List<String> catalogNamesIn(String text) {
    return WhereText.catalogNamesIn(text);
  }
}
