package skytile.table;

import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import skytile.world.BadInput;

/**
 * What a column of a table of detections, cones or coverage can mean, with the other names that it
 * usually has.
 */
public enum Field {
  CHIP(0, "chip", "chipId detector ccd ccdId ccdNum"),
  SOURCE(1, "source", ""),
  RA(2, "ra", "raDeg rightAscension RAJ2000 RA_ICRS ALPHA_J2000 coord_ra"),
  DEC(3, "dec", "decDeg declination decl de DEJ2000 DECJ2000 DE_ICRS DELTA_J2000 coord_dec"),
  FLUX(4, "flux", "psfFlux psFlux"),
  FLUX_ERR(5, "fluxErr", "fluxError e_flux psfFluxErr psFluxErr"),
  FLAGS(6, "flags", ""),
  EXPOSURE_ID(7, "exposureId", "expId visit visitId"),
  MJD(8, "mjd", "midpointMjdTai midPointTai mjdTai mjdMid MJD-AVG"),
  BAND(9, "band", "filter filterName passband"),
  RADIUS(
      10,
      "radius",
      "radiusArcsec radiusArcsecs radiusArcsecond radiusArcseconds radiusArcmin radiusArcmins"
          + " radiusArcminute radiusArcminutes radiusDeg radiusDegree radiusDegrees"
          + " radiusMas radiusRad radiusRadian radiusRadians"),
  NAME(11, "name", "targetName mainId designation"),
  OBJECT_ID(12, "objectId", ""),
  LIMIT_FLUX(13, "limitFlux", ""),
  RA1(14, "ra1", ""),
  DEC1(15, "dec1", ""),
  RA2(16, "ra2", ""),
  DEC2(17, "dec2", ""),
  RA3(18, "ra3", ""),
  DEC3(19, "dec3", ""),
  RA4(20, "ra4", ""),
  DEC4(21, "dec4", "");

  /** The fields of a row in a request. The others are the exposure's own. */
  public static final List<Field> OF_DETECTION =
      List.of(CHIP, SOURCE, RA, DEC, FLUX, FLUX_ERR, FLAGS);

  /** The fields of a row in a file, which also says what exposure it is of. */
  static final List<Field> OF_FILE =
      List.of(CHIP, SOURCE, RA, DEC, FLUX, FLUX_ERR, FLAGS, EXPOSURE_ID, MJD, BAND);

  private static final List<Field> NAMED_BY_USERS =
      Stream.concat(OF_FILE.stream(), Stream.of(LIMIT_FLUX)).toList();

  /** The fields of a row in a watchlist. */
  public static final List<Field> OF_CONE = List.of(RA, DEC, RADIUS);

  public static final List<Field> OF_NAMED_CONE = List.of(RA, DEC, RADIUS, NAME);

  /** The ra and the dec of each corner of a chip. */
  public static final List<Field> CORNERS = List.of(RA1, DEC1, RA2, DEC2, RA3, DEC3, RA4, DEC4);

  /** The fields of a row of coverage. */
  public static final List<Field> OF_COVERAGE =
      Stream.concat(Stream.of(CHIP, LIMIT_FLUX), CORNERS.stream()).toList();

  /** The field's slot in a {@link Row}. */
  public final int slot;

  private final String label;

  @SuppressWarnings("ImmutableEnumChecker") // The list is unmodifiable.
  private final List<String> aliasKeys;

  Field(int slot, String label, String aliases) {
    this.slot = slot;
    this.label = label;
    aliasKeys =
        aliases.isEmpty()
            ? List.of()
            : Arrays.stream(aliases.split(" ")).map(ColumnNames::key).toList();
  }

  public String label() {
    return label;
  }

  /** The field with this label, in any letter case. */
  public static Field labelled(String label) {
    return NAMED_BY_USERS.stream()
        .filter(field -> field.label.equalsIgnoreCase(label))
        .findAny()
        .orElseThrow(
            () ->
                new BadInput(
                    Row.quote(label)
                        + " is not one of "
                        + NAMED_BY_USERS.stream().map(Field::label).toList()));
  }

  /** Whether a column of this name would be taken for the field. */
  public boolean isCalled(String name) {
    String key = ColumnNames.key(name);
    return key.equals(ColumnNames.key(label)) || aliasKeys.contains(key);
  }

  /** Whether tables take two names for spellings of one, such as fluxErr and FLUX_ERR. */
  public static boolean areAlike(String name, String other) {
    return ColumnNames.key(name).equals(ColumnNames.key(other));
  }

  /** Its other names, each as a {@link ColumnNames#key}. */
  List<String> aliasKeys() {
    return aliasKeys;
  }

  /** The field whose units and frames this one has: itself, unless it is of coverage. */
  public Field quantity() {
    return switch (this) {
      case RA1, RA2, RA3, RA4 -> RA;
      case DEC1, DEC2, DEC3, DEC4 -> DEC;
      case LIMIT_FLUX -> FLUX;
      default -> this;
    };
  }

  public boolean hasUnits() {
    return switch (quantity()) {
      case RA, DEC, FLUX, FLUX_ERR, MJD, RADIUS -> true;
      default -> false;
    };
  }

  /** Whether a table must have this column, having no default. */
  boolean isRequired() {
    return this == RA || this == DEC || this == FLUX || this == FLUX_ERR;
  }
}
