package skytile.table;

/**
 * One thing that a file says about a column, in the file's own spelling. Readers only collect
 * these. {@link Conversion} alone decides what they mean.
 */
public record Declaration(Aspect aspect, String value) {
  public enum Aspect {
    UNIT,
    /** How values are stored, by NumPy's names, such as float32 or int16. */
    TYPE,
    /** A value that stands for none. */
    NULL,
    FRAME,
    EQUINOX,
    TIME_SCALE,
    /** Marks a time that the FITS standard defines, and takes for UTC if no scale is given. */
    FITS_TIME,
    /** The Julian date that times count from, or MJD-origin or JD-origin. */
    TIME_ORIGIN,
    /** Where the clock is, such as the barycentre. */
    TIME_PLACE,
    /** The IVOA's words for what a column holds. */
    UCD,
    /** Something that changes the values' meaning and is not converted, as in "is a date". */
    UNSUPPORTED
  }
}
