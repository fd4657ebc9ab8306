package skytile.faults;

import java.io.IOException;
import java.util.Optional;

/**
 * A reader that is late by its own fault, so that it is owed every alert but no fixed deadline. It
 * runs from when it is made.
 */
interface Witness extends AutoCloseable {
  /** The objects whose id leaves this remainder, which is a filter that takes a sixteenth. */
  record Share(int remainder) {
    private static final int SHARES = 16;

    String condition() {
      return "objectId % " + SHARES + " = " + remainder;
    }

    Transcript of(Transcript all) {
      return all.ofObjects(id -> id % SHARES == remainder);
    }
  }

  /** Says who it is, and what it has been through. */
  String story();

  /** From now on it reads as fast as it can. */
  void hurry();

  /** How what it has got so far differs from its due, given the whole stream. */
  Optional<String> mistake(Transcript all) throws IOException;

  @Override
  void close();
}
