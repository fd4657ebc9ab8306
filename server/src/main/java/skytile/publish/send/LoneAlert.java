package skytile.publish.send;

import java.nio.ByteBuffer;
import java.util.Arrays;
import skytile.alert.AlertSchema;
import skytile.alert.LightAlert;
import skytile.buffer.SlabRanges;

/**
 * A compressed Avro block of one alert with a long history. Only the start of that history is
 * compressed, up to a round length, so the object's next alerts can be sent with the same bytes.
 */
final class LoneAlert {
  /** From this length on, what lies around the start is a few percent of an alert. */
  static final int LEAST_BYTES = 16 << 10;

  /** The start's length is a multiple of this, and so serves for about 25 visits. */
  private static final int STEP_BYTES = 1 << 10;

  private final StoredCodec codec;
  private final byte[] block;
  private final int length;
  private final int from;
  private final int to;
  private final HistoryTexts.Stretch start;

  /**
   * Prepares the one in the first bytes of an array.
   *
   * @param alertBytes its length without the tag before it and the matches after it
   */
  LoneAlert(AvroContainer format, AlertSchema schema, byte[] block, int length, int alertBytes) {
    int tagBytes = format.isTagged() ? 1 : 0;
    this.block = block;
    this.length = length;
    codec = format.stored();
    from = LightAlert.startOfHistory(schema, block, tagBytes);
    to = from + (tagBytes + alertBytes - 1 - from) / STEP_BYTES * STEP_BYTES;
    start = HistoryTexts.Stretch.of(codec, schema.history(), block, from, to);
  }

  /** Whether nothing need be compressed for it just now. */
  boolean isKeptIn(HistoryTexts kept) {
    return kept.has(start);
  }

  SlabRanges compress(HistoryTexts kept) {
    SlabRanges body = SlabRanges.copyOf(codec.opening);
    body.copy(ByteBuffer.wrap(codec.store(block, 0, from)));
    kept.append(
        start, () -> SlabRanges.copyOf(codec.compress(Arrays.copyOfRange(block, from, to))), body);
    body.copy(ByteBuffer.wrap(codec.store(block, to, length)));
    body.copy(ByteBuffer.wrap(codec.closing));
    return body;
  }
}
