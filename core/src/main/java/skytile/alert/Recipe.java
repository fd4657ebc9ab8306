package skytile.alert;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.avro.Schema;
import org.jspecify.annotations.Nullable;
import skytile.coverage.LastLimits;
import skytile.exposure.CurveSource;
import skytile.exposure.Edition;
import skytile.exposure.ExposureRecord;
import skytile.exposure.Withdrawals;
import skytile.world.Unavailable;

/**
 * A version of the association rule and of the alert's schema, summary and scores. Each exposure
 * names its recipe in the log, so the bytes that a released recipe gives must never change. An
 * instance also knows the columns of one {@link Edition}, and so is all that a build is given.
 */
public final class Recipe {
  /** The latest that this release can build. */
  public static final int NEWEST = 4;

  /** Recipe 4 changes only values, so readers see no new schema. */
  private static final AlertSchema THIRD_SCHEMA = new AlertSchema(read("alert-3.avsc"));

  static final List<Recipe> ALL =
      List.of(
          new Recipe(1, new AlertSchema(read("alert-1.avsc"), 1)),
          new Recipe(2, new AlertSchema(read("alert-2.avsc"), 2)),
          new Recipe(3, THIRD_SCHEMA),
          new Recipe(4, THIRD_SCHEMA));

  /** A survey adds one for each column at most. */
  private static final Map<Edition, Recipe> WITH_COLUMNS = new ConcurrentHashMap<>();

  private final int version;
  private final AlertSchema schema;
  private final long columnsMark;

  private Recipe(int version, AlertSchema schema) {
    this.version = version;
    this.schema = schema;
    columnsMark = Edition.markOf(schema.columns());
  }

  private static Schema read(String name) {
    try (InputStream in = Recipe.class.getResourceAsStream(name)) {
      return new Schema.Parser().parse(in);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public static Recipe of(int version) {
    if (version < 1 || version > ALL.size()) {
      throw new Unavailable("this node does not know alert recipe " + version + ": upgrade it");
    }
    return ALL.get(version - 1);
  }

  /** Equal editions give the same instance. */
  public static Recipe of(Edition edition) {
    Recipe plain = of(edition.recipe());
    return edition.columns().isEmpty()
        ? plain
        : WITH_COLUMNS.computeIfAbsent(
            new Edition(edition.recipe(), List.copyOf(edition.columns())),
            _ -> new Recipe(plain.version, plain.schema.with(edition.columns())));
  }

  public Edition edition() {
    return new Edition(version, schema.columns());
  }

  /** Whether it is the one that this exposure's alerts are built with. */
  public boolean isOf(ExposureRecord exposure) {
    return version == exposure.recipe() && columnsMark == exposure.columnsMark();
  }

  public int version() {
    return version;
  }

  public AlertSchema schema() {
    return schema;
  }

  /** The first has other weights, and takes a history in the order in which it was saved. */
  boolean isFirst() {
    return version == 1;
  }

  /** Whether an exposure counts once in a summary, by its {@link Primaries primary} detection. */
  boolean countsPrimaries() {
    return version >= 3;
  }

  /** Whether a {@link RiseRate} may start from another band, where its own has no flux. */
  boolean comparesBands() {
    return version < 4;
  }

  /** Recipes 1 and 2 know of no withdrawals. */
  Withdrawals heeded(Withdrawals withdrawals) {
    return countsPrimaries() ? withdrawals : Withdrawals.NONE;
  }

  /**
   * Builds alerts in the order given, which keeps twins together and by rising id.
   *
   * @param objectIds the object of each alert
   * @param curves has just those objects' light curves, each at least up to its alert's exposure
   * @param withdrawals has at least those that hold for the last alert
   * @param withHistory false for light alerts
   */
  public Alerts build(
      long[] objectIds,
      long[] alertIds,
      CurveSource curves,
      LastLimits limits,
      Withdrawals withdrawals,
      boolean withHistory) {
    Assessor assessor = new Assessor(this, limits, withdrawals, null);
    return new AlertBuilder(this, objectIds, alertIds, curves, assessor, withHistory).build();
  }

  /** Builds light alerts in the same way, and hands over the states that are worth keeping. */
  public Alerts buildLight(
      long[] objectIds,
      long[] alertIds,
      CurveSource curves,
      LastLimits limits,
      Withdrawals withdrawals,
      ObjectState.@Nullable Keeper keeper) {
    var assessor = new Assessor(this, limits, withdrawals, isFirst() ? null : keeper);
    return new AlertBuilder(this, objectIds, alertIds, curves, assessor, false).build();
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Recipe recipe
        && version == recipe.version
        && schema.equals(recipe.schema);
  }

  @Override
  public int hashCode() {
    return schema.hashCode();
  }
}
