package skytile.store;

/** Stored bytes that fail their checksum, or are missing. Another replica has to supply them. */
public final class CorruptData extends RuntimeException {
  public CorruptData(String message) {
    super(message);
  }
}
