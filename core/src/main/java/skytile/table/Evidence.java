package skytile.table;

import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import skytile.table.Defaults.Watched;
import skytile.table.FileText.Finding;

/**
 * What the rows under one cursor, and the comments among them, show of a table's {@link Defaults}.
 * Values can settle a doubt: an ra of 150 is in neither hours nor radians. For one thread.
 */
public final class Evidence {
  private static final double FAINTEST_MAGNITUDE = 35;

  /** As a magnitude, this stands for none. */
  private static final int NO_MAGNITUDE = 99;

  private final Defaults defaults;
  private final Binding binding;
  private final List<Watched> watched;
  private final SplitPositions.Tally tally;
  private final Field ra;
  private final Field dec;
  private final Field flux;

  /** What the values of the whole table may settle. */
  private final FileText comments = new FileText();

  /** What they cannot: it speaks of one row, or may begin the rows of another file. */
  private final Map<Doubt, Finding> firm = new EnumMap<>(Doubt.class);

  private final FileText sinceLastRow = new FileText();

  /** Those of the watched columns' cells. */
  private final Claims ofCells = new Claims();

  /** For each watched column, its last cell and what that raised. Most have one value. */
  private final String[] lastCells;

  private final FileText[] ofLastCells;

  private long decimalRas;
  private boolean isPastHours;
  private boolean isPastRadians;

  /** The fluxes that could be magnitudes, less those that could not. */
  private long magnitudeLead;

  private long fluxes;

  Evidence(Defaults defaults, Binding binding, List<Watched> watched, SplitPositions.Tally tally) {
    this.defaults = defaults;
    this.binding = binding;
    this.watched = watched;
    this.tally = tally;
    ra = binding.fieldOf(Field.RA);
    dec = binding.fieldOf(Field.DEC);
    flux = binding.fieldOf(Field.FLUX);
    lastCells = new String[watched.size()];
    ofLastCells = new FileText[watched.size()];
  }

  Defaults defaults() {
    return defaults;
  }

  SplitPositions.Tally tally() {
    return tally;
  }

  /** Takes a line below the header that is no row. */
  public void seeComment(String text, boolean isBelowARow) {
    if (!defaults.areAllStated()) {
      (isBelowARow ? sinceLastRow : comments).add(text);
    }
  }

  /** Says that rows follow the comments so far. */
  public void seeMoreRows() {
    if (!sinceLastRow.findings().isEmpty()) {
      sinceLastRow.findings().forEach(firm::putIfAbsent);
      sinceLastRow.findings().clear();
    }
  }

  void see(Row row) {
    tally.see(row);
    if (defaults.areAllStated()) {
      return;
    }
    double raValue = number(row, ra);
    double decSize = Math.abs(number(row, dec));
    double fluxSize = Math.abs(number(row, flux));
    // A value that is out of range as degrees too shows nothing.
    boolean pastHours = raValue > 24 && raValue <= 360;
    boolean pastRadians = (raValue > 6.3 && raValue <= 360) || (decSize > 1.6 && decSize <= 90);
    boolean mayBeAMagnitude = fluxSize < FAINTEST_MAGNITUDE || (int) fluxSize == NO_MAGNITUDE;
    isPastHours |= pastHours;
    isPastRadians |= pastRadians;
    decimalRas += Double.isNaN(raValue) ? 0 : 1;
    if (!Double.isNaN(fluxSize)) {
      fluxes++;
      magnitudeLead += mayBeAMagnitude ? 1 : -1;
    }
    if (row.isText(ra.slot) && Sexagesimal.isOne(row.text(ra.slot))) {
      // The decimal ones beside it may be in hours too.
      comments.findings().computeIfAbsent(Doubt.HOURS, _ -> notation(row, ra));
    } else if (raValue <= 24 && row.isText(dec.slot) && Sexagesimal.isOne(row.text(dec.slot))) {
      firm.computeIfAbsent(Doubt.HOURS, _ -> notation(row, dec));
    }
    for (int at = 0; at < lastCells.length; at++) {
      for (Map.Entry<Doubt, Finding> each : raisedBy(row, at).findings().entrySet()) {
        boolean stands =
            switch (each.getKey()) {
              case HOURS -> !Double.isNaN(raValue) && !pastHours;
              case RADIANS -> !Double.isNaN(raValue) && !pastRadians;
              default -> true;
            };
        if (each.getKey() == Doubt.MAGNITUDES) {
          comments.findings().putIfAbsent(each.getKey(), each.getValue());
        } else if (stands) {
          firm.putIfAbsent(each.getKey(), each.getValue());
        }
      }
    }
  }

  private FileText raisedBy(Row row, int at) {
    int slot = watched.get(at).slot();
    String cell = row.text(slot);
    if (!cell.equals(lastCells[at])) {
      lastCells[at] = cell;
      ofLastCells[at] = new FileText();
      if (!cell.isEmpty() && !cell.equals("NaN")) {
        ofLastCells[at].addCell(watched.get(at).title(), cell);
        ofCells.addUnits(ofLastCells[at].claims());
      }
    }
    return ofLastCells[at];
  }

  private Finding notation(Row row, Field sexagesimal) {
    return new Finding(row.text(sexagesimal.slot), "a table that mixes notations");
  }

  /** As it is written, and NaN if it is empty or text. */
  private double number(Row row, Field field) {
    return row.isText(field.slot) || binding.isEmpty(row, field)
        ? Double.NaN
        : row.real(field.slot);
  }

  /** Takes in what a cursor on later rows of the table has shown. */
  Evidence plus(Evidence later) {
    comments.addAll(later.comments);
    comments.addAll(later.sinceLastRow);
    ofCells.addAll(later.ofCells);
    later.firm.forEach(firm::putIfAbsent);
    tally.add(later.tally);
    decimalRas += later.decimalRas;
    isPastHours |= later.isPastHours;
    isPastRadians |= later.isPastRadians;
    magnitudeLead += later.magnitudeLead;
    fluxes += later.fluxes;
    return this;
  }

  /** Of these doubts and those that the rows raised, all that the values do not settle. */
  Map<Doubt, Finding> unsettled(FileText ofTable) {
    Map<Doubt, Finding> all = new EnumMap<>(Doubt.class);
    List.of(sinceLastRow, comments, ofTable).forEach(each -> all.putAll(each.findings()));
    all.keySet().removeIf(this::isSettled);
    firm.forEach(all::putIfAbsent);
    return all;
  }

  /** Those of the comments among the rows, and of the watched columns. */
  Claims claims() {
    Claims all = new Claims();
    List.of(ofCells, comments.claims(), sinceLastRow.claims()).forEach(all::addAll);
    return all;
  }

  /** Whether the values of all rows rule the doubt out. */
  boolean rulesOut(Doubt doubt) {
    return isSettled(doubt) && !firm.containsKey(doubt);
  }

  private boolean isSettled(Doubt doubt) {
    return switch (doubt) {
      case HOURS -> decimalRas == 0 || isPastHours;
      case RADIANS -> decimalRas == 0 || isPastRadians;
      case MAGNITUDES -> fluxes == 0 || magnitudeLead < 0;
      default -> false;
    };
  }
}
