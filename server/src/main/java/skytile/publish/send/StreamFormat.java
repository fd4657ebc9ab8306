package skytile.publish.send;

import java.util.List;
import java.util.Optional;
import skytile.alert.AlertSchema;
import skytile.publish.stream.LongAlert;

/** How a stream's alerts become bytes, a block at a time. Safe on any thread. */
public sealed interface StreamFormat permits ArrowStream, AvroContainer, JsonLines {
  record Frame(byte[] opening, byte[] closing) {}

  String mediaType();

  /** Whether it says how far the stream has got. */
  boolean hasProgress();

  byte[] header(AlertSchema schema);

  /** Whether each alert follows the zero byte that picks its branch of a union. */
  default boolean isTagged() {
    return false;
  }

  /** What comes before and after a block's alerts, if those are sent just as they were gathered. */
  default Optional<Frame> frame(int count, int length) {
    return Optional.empty();
  }

  /** A block ends with the alert that brings its gathered bytes to this. */
  default int blockBytes() {
    return 128 << 10;
  }

  /** Turns some Avro alerts, which lie end to end, into the stream's next bytes. */
  byte[] block(int count, byte[] alerts, int length);

  /** The same for one alert that is too long to hold. It is not compressed. */
  List<LongAlert.Section> sections(LongAlert alert);

  /** About how many times its alerts' length a block takes. */
  int growth();

  /** It may go unpadded if a later mark is queued behind it. */
  byte[] progress(ProgressMark mark, boolean isPadded);

  /** What follows the last block of a stream that is complete. */
  default byte[] trailer() {
    return new byte[0];
  }
}
