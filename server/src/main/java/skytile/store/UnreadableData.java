package skytile.store;

import java.io.UncheckedIOException;

/** A read of stored bytes that failed. That may pass, so it is no evidence of damage. */
public final class UnreadableData extends UncheckedIOException {
  private final transient Runnable read;

  public UnreadableData(String file, UncheckedIOException error, Runnable read) {
    super(file + " cannot be read: " + error.getMessage(), error.getCause());
    this.read = read;
  }

  /** Reads the same bytes once more, unless the store has no more use for their file. It blocks. */
  public void readAgain() {
    read.run();
  }
}
