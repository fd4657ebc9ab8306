package skytile.table;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import skytile.table.Declaration.Aspect;
import skytile.table.FileText.Finding;
import skytile.table.Table.Column;
import skytile.world.BadInput;

/**
 * The quantities of a table that have only their default. If any text or other column could give
 * one of them another meaning, and the values do not rule that out, the table is refused. So it is
 * if they contradict the survey's statement of a quantity.
 */
public final class Defaults {
  /** Is in the name of a column whose cells may say what other cells mean. */
  private static final Pattern SAYS_HOW =
      Pattern.compile(
          "(?i:units?|sys|system|frame|epoch|scale|scaling|factor|notes?|comments?|remarks?"
              + "|^equ?$|description)(?![a-z])");

  private static final Pattern PLACED = Pattern.compile("(?i)j2000|icrs");

  /** Of any more, only the names count. */
  private static final int MAX_WATCHED = 32;

  /** A column that is read as a keyword of each row. */
  record Watched(int slot, String title) {}

  private final Binding binding;
  private final Set<Doubt> open = EnumSet.noneOf(Doubt.class);

  /** Of an exposure's table, the doubts that it leaves to the default or to the survey. */
  private final Set<Doubt> unstated = EnumSet.noneOf(Doubt.class);

  private final FileText text = new FileText();
  private final List<Watched> watched = new ArrayList<>();
  private final SplitPositions split;

  /** Used again for each column, of which there may be thousands. */
  private final FileText withANumber = new FileText();

  private final Matcher saysHow = SAYS_HOW.matcher("");

  /**
   * Looks at the table's text and names.
   *
   * @param slots the column of each slot, to which those are added that must be watched
   */
  Defaults(Table table, Binding binding, boolean heedsText, IntArrayList slots) {
    this.binding = binding;
    for (Doubt doubt : Doubt.values()) {
      if (heedsText && isDefault(doubt)) {
        open.add(doubt);
      }
      if (heedsText && !binding.isOfCones() && (open.contains(doubt) || isOfSurvey(doubt))) {
        unstated.add(doubt);
      }
    }
    split = new SplitPositions(heedsText ? table.columns() : List.of(), binding, slots);
    text.addAll(table.metadata().text());
    for (int at = 0; at < table.columns().size() && !areAllStated(); at++) {
      Column column = table.columns().get(at);
      if (binding.reads(at)) {
        continue;
      } else if (watched.size() < MAX_WATCHED && saysHow(column)) {
        watched.add(new Watched(DeclaredBinding.slotOf(at, slots), Row.shortened(column.title())));
      } else {
        text.addTitle(column.title());
      }
      column.declarations().stream()
          .filter(each -> each.aspect() == Aspect.UNIT)
          .forEach(unit -> text.addTitle(unit.value()));
    }
  }

  /** Such as zp, which is as good as its cells, and flux_unit. */
  private boolean saysHow(Column column) {
    withANumber.findings().clear();
    withANumber.add(column.name() + " 0");
    return column.declarations().stream().noneMatch(each -> each.aspect() == Aspect.UNSUPPORTED)
        && (saysHow.reset(column.name()).find()
            || withANumber.findings().keySet().stream()
                .anyMatch(
                    doubt ->
                        (open.contains(doubt) || unstated.contains(doubt))
                            && !Double.isNaN(doubt.usualNumber)));
  }

  private boolean isDefault(Doubt doubt) {
    Field field = binding.fieldOf(doubt.quantity);
    Declarations declared = binding.declarationsOf(field);
    return declared != null
        && switch (doubt) {
          case FRAME, EQUINOX ->
              !declared.isPlaced() && !PLACED.matcher(binding.nameOf(field)).find();
          case TIME -> declared.all(Aspect.TIME_SCALE).isEmpty();
          default -> declared.all(Aspect.UNIT).isEmpty();
        };
  }

  private boolean isOfSurvey(Doubt doubt) {
    Field field = binding.fieldOf(doubt.quantity);
    Declarations declared = binding.declarationsOf(field);
    return declared != null
        && switch (doubt) {
          case FRAME, EQUINOX ->
              (declared.isOfSurvey(Aspect.FRAME) || declared.isOfSurvey(Aspect.EQUINOX))
                  && !PLACED.matcher(binding.nameOf(field)).find();
          case TIME -> declared.isOfSurvey(Aspect.TIME_SCALE);
          default -> declared.isOfSurvey(Aspect.UNIT);
        };
  }

  Evidence newEvidence() {
    return new Evidence(this, binding, watched, split.newTally());
  }

  boolean areAllStated() {
    return open.isEmpty() && unstated.isEmpty();
  }

  /** Throws unless the rows that these cursors have shown, which are one table's, read one way. */
  public static void requireSafe(List<Row> cursors) {
    cursors.stream()
        .map(Row::evidence)
        .filter(Objects::nonNull)
        .reduce(Evidence::plus)
        .ifPresent(all -> all.defaults().requireSafe(all));
  }

  private void requireSafe(Evidence evidence) {
    split.requireWhole(evidence.tally());
    Map<Doubt, Finding> doubts = new EnumMap<>(evidence.unsettled(text));
    doubts.keySet().retainAll(open);
    boolean isContradicted = false;
    for (Doubt doubt : unstated) {
      Claims claims = claimsOf(doubt.quantity, evidence);
      Optional<Finding> against =
          claims
              .against(doubt, binding.claimOf(binding.fieldOf(doubt.quantity)))
              .filter(_ -> !evidence.rulesOut(doubt));
      if (against.isPresent() && !open.contains(doubt)) {
        throw contradiction(against.get(), binding.fieldOf(doubt.quantity));
      }
      isContradicted |= against.isPresent();
      against
          .or(() -> claims.unclear(doubt).filter(_ -> open.contains(doubt)))
          .ifPresent(finding -> doubts.putIfAbsent(doubt, finding));
    }
    if (doubts.isEmpty()) {
      return;
    }
    Map<Field, List<String>> statements = new LinkedHashMap<>();
    List<String> reasons = new ArrayList<>();
    doubts.forEach(
        (doubt, finding) -> {
          Field field = binding.fieldOf(doubt.quantity);
          List<String> stated = statements.computeIfAbsent(field, _ -> new ArrayList<>());
          if (!stated.contains(doubt.usual)) {
            stated.add(doubt.usual);
            reasons.add(
                "%s in %s may change the meaning of %s"
                    .formatted(
                        Row.quote(finding.word()),
                        Row.quote(finding.context()),
                        Row.quote(binding.nameOf(field))));
          }
        });
    throw new BadInput(String.join(", and ", reasons) + remedy(statements, isContradicted));
  }

  /** Those of all the text, and of the descriptions of the quantity's own columns. */
  private Claims claimsOf(Field quantity, Evidence evidence) {
    Claims all = evidence.claims();
    all.addAll(text.claims());
    all.addAll(text.claimsOf(binding.nameOf(binding.fieldOf(quantity))));
    if (quantity == Field.FLUX) {
      all.addUnits(text.claimsOf(binding.nameOf(Field.FLUX_ERR)));
    } else if (quantity == Field.RA && binding.claimOf(Field.RA) == binding.claimOf(Field.DEC)) {
      all.addAll(text.claimsOf(binding.nameOf(Field.DEC)));
    }
    return all;
  }

  private BadInput contradiction(Finding finding, Field field) {
    return new BadInput(
        ("%s in %s contradicts the survey's units, which state %3$s=%4$s. Text is not interpreted,"
                + " so state the true unit or frame: write %5$s[UNIT] in the header, or give ingest"
                + " --unit %3$s=UNIT")
            .formatted(
                Row.quote(finding.word()),
                Row.quote(finding.context()),
                field.quantity().label(),
                binding.surveyUnits().of(field),
                Row.shortened(binding.nameOf(field))));
  }

  /** The survey's statement of a default would not let in a table that contradicts it. */
  private String remedy(Map<Field, List<String>> statements, boolean isContradicted) {
    String titles =
        statements.entrySet().stream()
            .map(
                each ->
                    "%s[%s]"
                        .formatted(
                            Row.shortened(binding.nameOf(each.getKey())),
                            String.join("][", each.getValue())))
            .collect(Collectors.joining(" and "));
    List<String> options =
        statements.entrySet().stream()
            .map(each -> each.getKey().quantity().label() + "=" + String.join(",", each.getValue()))
            .toList();
    return ". Text is not interpreted, so state the true unit or frame. For the default, write %s in the header, %s"
        .formatted(
            titles,
            binding.isOfCones()
                ? "or give watchlistUnits=" + String.join(",", options)
                : isContradicted
                    ? "or give ingest --unit " + String.join(" --unit ", options)
                    : "give ingest --unit %s, or run 'skytile units %s' once for the survey"
                        .formatted(String.join(" --unit ", options), String.join(" ", options)));
  }
}
