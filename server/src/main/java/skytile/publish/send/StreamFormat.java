package skytile.publish.send;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.apache.commons.lang3.ArrayUtils;
import skytile.alert.AlertSchema;
import skytile.alert.MatchPages;
import skytile.alert.MatchedAlert;
import skytile.alert.Section;
import skytile.publish.chunk.LongAlert;

/** How a stream's alerts become bytes, a block at a time. Safe on any thread. */
public sealed interface StreamFormat permits ArrowStream, AvroContainer, JsonLines {
  record Frame(byte[] opening, byte[] closing) {}

  String mediaType();

  /** Whether it says how far the stream has got. */
  boolean hasProgress();

  /** Nobody may change it. */
  byte[] header(AlertSchema schema);

  /** Whether each alert follows the zero byte that picks its branch of a union. */
  default boolean isTagged() {
    return false;
  }

  boolean hasMatches();

  /** If not, a block's alerts are sent just as they were gathered. */
  default boolean isRendered() {
    return true;
  }

  /** Turns Avro alerts, which lie end to end, into the body of a block. */
  byte[] render(byte[] alerts);

  /** The same for the first bytes of an array, in parts. */
  default List<ByteBuffer> render(byte[] alerts, int length) {
    return List.of(ByteBuffer.wrap(render(Arrays.copyOf(alerts, length))));
  }

  /** What comes before and after a body of this length. */
  default Frame frame(int count, int length) {
    return new Frame(new byte[0], new byte[0]);
  }

  /** A block ends with the alert that brings its gathered bytes to this. */
  default int blockBytes() {
    return 128 << 10;
  }

  /** The most that a cell of a catalogue's row takes once it is rendered, beyond its Avro. */
  default int bytesACell() {
    return 0;
  }

  /** Whether an alert of this length is better sent as a block by itself. */
  default boolean setsApart(int alertBytes) {
    return false;
  }

  /** A whole block of some Avro alerts. */
  default byte[] block(int count, byte[] alerts) {
    byte[] body = render(alerts);
    Frame frame = frame(count, body.length);
    return ArrayUtils.addAll(ArrayUtils.addAll(frame.opening(), body), frame.closing());
  }

  /** The same for one alert that is too long to hold. It is not compressed. */
  List<Section> sections(LongAlert alert, Optional<MatchPages> matches);

  /** The same for alerts whose matches are. Its sections are all {@link Section.Ready}. */
  List<Section> sections(AlertSchema schema, List<MatchedAlert.Apart> alerts);

  /** It may go unpadded if a later mark is queued behind it. */
  List<ByteBuffer> progress(ProgressMark mark, boolean isPadded);

  /** What follows the last block of a stream that is complete. */
  default byte[] trailer() {
    return new byte[0];
  }
}
