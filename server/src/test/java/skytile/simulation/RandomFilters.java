package skytile.simulation;

import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.SplittableRandom;
import skytile.alert.AlertColumns;
import skytile.alert.AlertField;
import skytile.alert.DeclaredValues;
import skytile.alert.DetectionBatch;
import skytile.exposure.Column;
import skytile.filter.Exclusion;
import skytile.filter.Filter;
import skytile.filter.SkyRegion;
import skytile.filter.Watchlist;
import skytile.filter.Where;
import skytile.sky.Healpix;

/** Makes filters of all kinds, with bounds that a survey's own alerts lie on both sides of. */
final class RandomFilters {
  record Described(Filter filter, String text) {}

  private static final List<String> COMPARISONS = List.of("<", "<=", ">", ">=", "=", "<>");

  private final SplittableRandom random;
  private final List<AlertColumns> alerts;
  private final List<Column> declared;

  /** Each of the alerts is a batch of one. */
  RandomFilters(SplittableRandom random, List<AlertColumns> alerts, List<Column> declared) {
    this.random = random;
    this.alerts = alerts;
    this.declared = declared;
  }

  Described next() {
    String text = condition(random.nextInt(4));
    Where where = Where.parse(text, declared);
    if (random.nextInt(3) > 0) {
      return new Described(where, text);
    }
    Described part = part();
    return random.nextBoolean()
        ? part
        : new Described(where.and(part.filter), text + " and " + part.text);
  }

  private Described part() {
    String cones = "ra,dec,radius\n%s,2\n%s,4\n".formatted(place(), place());
    Watchlist watchlist = Watchlist.read(cones.getBytes(StandardCharsets.UTF_8));
    String moc = "16/" + Healpix.parent(any(alerts).longs(AlertField.OBJECT_ID)[0], 16);
    return switch (random.nextInt(3)) {
      case 0 -> new Described(watchlist, cones);
      case 1 -> new Described(new Exclusion(watchlist), "none of " + cones);
      default -> new Described(SkyRegion.read(moc.getBytes(StandardCharsets.UTF_8)), moc);
    };
  }

  private String condition(int depth) {
    if (depth == 0) {
      return check();
    }
    String first = "(" + condition(depth - 1) + ")";
    return switch (random.nextInt(7)) {
      case 0 -> "NOT " + first;
      case 1 -> first + any(List.of(" IS TRUE", " IS NOT TRUE", " IS NOT FALSE"));
      case 2, 3 -> first + " OR (" + condition(depth - 1) + ")";
      default -> first + " AND (" + condition(depth - 1) + ")";
    };
  }

  private String check() {
    return switch (random.nextInt(declared.isEmpty() ? 7 : 10)) {
      case 0 -> any(List.of("snr > 30", "mag < 25", "flux > peakFlux", "cone(" + place() + ", 3)"));
      case 1 -> check(AlertField.N_HISTORY);
      case 2, 3 ->
          check(any(AlertField.ALL.stream().filter(DetectionBatch.FIELDS::contains).toList()));
      case 4, 5, 6 -> check(any(AlertField.ALL));
      default -> check(any(declared));
    };
  }

  private String check(AlertField field) {
    String name = field.fieldName();
    return switch (field.type()) {
      case BOOLEAN -> name;
      case BAND -> name + " = '" + "ugrizy".charAt(random.nextInt(6)) + "'";
      case ID, INT, FLAGS -> compare(name, any(alerts).longs(field)[0]);
      case FLOAT, DOUBLE -> compare(name, any(alerts).doubles(field)[0]);
    };
  }

  private String check(Column column) {
    DeclaredValues values = any(alerts).declared();
    return switch (column.type()) {
      case BOOLEAN -> column.name();
      case INT, LONG -> compare(column.name(), values.wholes(column).values()[0]);
      case FLOAT, DOUBLE -> compare(column.name(), values.reals(column)[0]);
    };
  }

  private String compare(String name, Number bound) {
    double size = Math.abs(bound.doubleValue());
    boolean isPlain = size == 0 || (size > 1e-18 && size < 0x1p63);
    return isPlain ? name + " " + any(COMPARISONS) + " " + bound : name + " IS NULL";
  }

  private String place() {
    AlertColumns alert = any(alerts);
    return alert.doubles(AlertField.RA)[0] + "," + alert.doubles(AlertField.DEC)[0];
  }

  private <T> T any(List<T> some) {
    return some.get(random.nextInt(some.size()));
  }
}
