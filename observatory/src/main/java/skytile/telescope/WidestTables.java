package skytile.telescope;

import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/**
 * For each layout of tables, the most chips that one exposure has had rows on. A pipeline that has
 * put the whole camera into just such tables does so under clouds too. And one that has divided a
 * chip between files may do so again.
 */
final class WidestTables {
  private static final Pattern FORM_AND_COUNT =
      Pattern.compile("(?s)(?:^\\{|\\G, )(.*?)=([0-9]{1,9})(?=, |}$)");

  private final Map<String, Integer> mostTablesByForm = new HashMap<>();
  private final Map<String, BitSet> widestByLayout = new TreeMap<>();
  private final Map<String, BitSet> amongSeveralByForm = new HashMap<>();
  private final Set<String> dividingForms = new TreeSet<>();

  /** How many tables have each form of path, such as <code>{e0/R0.csv=25}</code>. */
  static String layoutOf(List<String> forms) {
    Map<String, Integer> counts = new TreeMap<>();
    forms.forEach(form -> counts.merge(form, 1, Integer::sum));
    return counts.toString();
  }

  Map<String, BitSet> widestByLayout() {
    return Collections.unmodifiableMap(widestByLayout);
  }

  BitSet of(String layout) {
    return widestByLayout.getOrDefault(layout, new BitSet());
  }

  /** The chips of the layouts in which a table of this form is not the only one. */
  BitSet amongSeveral(String form) {
    return amongSeveralByForm.getOrDefault(form, new BitSet());
  }

  /** The most tables in any layout that has one of this form. */
  int mostTablesWith(String form) {
    return mostTablesByForm.getOrDefault(form, 0);
  }

  /** The forms of the files that have held only some of a chip's rows. */
  Set<String> dividingForms() {
    return Collections.unmodifiableSet(dividingForms);
  }

  /** Returns whether that is news. */
  boolean addDividing(String form) {
    return dividingForms.add(form);
  }

  /** Returns whether that is news. */
  boolean add(String layout, BitSet chips) {
    if (chips.cardinality() <= Math.max(1, of(layout).cardinality())) {
      return false;
    }
    widestByLayout.put(layout, chips);
    List<MatchResult> forms = FORM_AND_COUNT.matcher(layout).results().toList();
    int tables = forms.stream().mapToInt(it -> Integer.parseInt(it.group(2))).sum();
    for (String form : forms.stream().map(it -> it.group(1)).toList()) {
      mostTablesByForm.merge(form, tables, Math::max);
      if (tables > 1) {
        amongSeveralByForm.computeIfAbsent(form, _ -> new BitSet()).or(chips);
      }
    }
    return true;
  }
}
