package skytile.wire;

import skytile.world.BadInput;

/** The versions in which records are stored. */
public final class StoredFormat {
  /** What this release writes: {@link Wire}. */
  public static final byte CURRENT = 2;

  /** The same, for a value with a component that release 3 would skip, and must not. */
  public static final byte NOT_FOR_RELEASE_3 = 5;

  /** The same for release 4. */
  public static final byte NOT_FOR_RELEASE_4 = 7;

  /** The same for release 5.0. */
  public static final byte NOT_FOR_RELEASE_5_0 = 8;

  private StoredFormat() {}

  /**
   * Reads a record of any released format, which fills the array from the offset on.
   *
   * @param name what it is, for the refusal of a format that this release does not know
   */
  public static <T> T decode(byte format, Class<T> type, byte[] bytes, int offset, String name) {
    return switch (format) {
      case 1 -> Format1.decode(type, bytes, offset);
      case CURRENT, NOT_FOR_RELEASE_3, NOT_FOR_RELEASE_4, NOT_FOR_RELEASE_5_0 ->
          type.cast(Wire.decode(type, bytes, offset));
      default ->
          throw new BadInput(
              "%s is in format %s, and this release reads formats 1, %s, %s, %s and %s"
                  .formatted(
                      name,
                      format,
                      CURRENT,
                      NOT_FOR_RELEASE_3,
                      NOT_FOR_RELEASE_4,
                      NOT_FOR_RELEASE_5_0));
    };
  }
}
