package skytile.publish.topic;

import java.util.List;
import java.util.function.Supplier;

/**
 * A record at its offset.
 *
 * @param roughBytes about the length of its value, so that room can be made before that is read
 * @param value gives its pieces, and may be asked once. It blocks while a very long history is read
 */
public record NumberedRecord(
    long offset, long key, long roughBytes, Supplier<List<byte[]>> value) {}
