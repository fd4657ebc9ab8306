package skytile.alert;

import java.util.List;
import skytile.exposure.Column;

/**
 * The scalar fields of an alert and of its detection, in the order in which they are encoded. A
 * {@link AlertSchema} may lack the last few.
 */
public enum AlertField {
  ALERT_ID("alertId", Type.ID),
  OBJECT_ID("objectId", Type.ID),
  EXPOSURE_ID("exposureId", Type.INT),
  DETECTION_ID("detectionId", Type.ID),
  MJD("mjd", Type.DOUBLE),
  BAND("band", Type.BAND),
  RA("ra", Type.DOUBLE),
  DEC("dec", Type.DOUBLE),
  FLUX("flux", Type.FLOAT),
  FLUX_ERR("fluxErr", Type.FLOAT),
  FLAGS("flags", Type.FLAGS),
  IS_PRIMARY("isPrimary", Type.BOOLEAN),
  N_HISTORY("nHistory", Type.INT),
  SCORE("score", Type.FLOAT),
  OUTBURST("outburst", Type.FLOAT),
  N_NIGHTS("nNights", Type.INT),
  FIRST_MJD("firstMjd", Type.DOUBLE),
  DAYS_SINCE_PREVIOUS("daysSincePrevious", Type.DOUBLE),
  SEPARATION_ARCSEC("separationArcsec", Type.FLOAT),
  BASELINE_FLUX("baselineFlux", Type.FLOAT),
  PEAK_FLUX("peakFlux", Type.FLOAT),
  RISE_30("rise30", Type.FLOAT),
  RISE_180("rise180", Type.FLOAT),
  RISE_RATE("riseRate", Type.FLOAT, true),
  MATCH_CONFIDENCE("matchConfidence", Type.FLOAT, true),
  LAST_LIMIT_MJD("lastLimitMjd", Type.DOUBLE, true),
  LAST_LIMIT_BAND("lastLimitBand", Type.BAND, true),
  LAST_LIMIT_FLUX("lastLimitFlux", Type.FLOAT, true),
  N_WITHDRAWN("nWithdrawn", Type.INT);

  public static final List<AlertField> ALL = List.of(values());

  /** How a field is encoded and shown. */
  public enum Type {
    /** A whole number that a double cannot hold. */
    ID,
    INT,
    /** 32 bits, unsigned. */
    FLAGS,
    BOOLEAN,
    BAND,
    FLOAT,
    DOUBLE;

    /** That of a declared column. */
    public static Type of(Column.Type declared) {
      return switch (declared) {
        case BOOLEAN -> BOOLEAN;
        case INT -> INT;
        case LONG -> ID;
        case FLOAT -> FLOAT;
        case DOUBLE -> DOUBLE;
      };
    }

    public boolean isReal() {
      return this == FLOAT || this == DOUBLE;
    }
  }

  private final String fieldName;
  private final Type type;
  private final boolean isOptional;

  AlertField(String fieldName, Type type) {
    this(fieldName, type, false);
  }

  AlertField(String fieldName, Type type, boolean isOptional) {
    this.isOptional = isOptional;
    this.fieldName = fieldName;
    this.type = type;
  }

  /** The name in the schema. */
  public String fieldName() {
    return fieldName;
  }

  public Type type() {
    return type;
  }

  /** Whether it is encoded as a union of null and its type. */
  public boolean isOptional() {
    return isOptional;
  }

  /** Whether its column is of doubles, in which NaN is null. */
  public boolean mayBeNull() {
    return type.isReal() || isOptional();
  }
}
