package skytile.save.ledger;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import skytile.wire.Checksum;
import skytile.wire.StoredFormat;
import skytile.wire.Wire;

/**
 * One entry of the log: a format version byte, then this record. Most commands are one sealed entry
 * with an empty chunk. The founding's register, and in format 1 all rows and decisions, are cut
 * into chunks under one random attempt id, and the last of them carries the seal. Nothing counts
 * until a seal matches the chunks just before it.
 */
public record LogEntry(long attempt, byte[] chunk, Optional<Seal> seal) {
  static final int CHUNK_BYTES = 1 << 20;

  /** A command, with the count and the CRC-32C of its payload's chunks. */
  public record Seal(Command command, int chunks, int crc) {}

  static List<byte[]> cut(long attempt, Command command, byte[] payload) {
    int crc = Checksum.of(payload, 0, payload.length);
    int chunks = Math.max(1, Math.ceilDiv(payload.length, CHUNK_BYTES));
    // A map can be larger than the room beside a full chunk, so it may need an empty one.
    if (command instanceof Command.Found && payload.length > CHUNK_BYTES / 2) {
      chunks++;
    }
    List<byte[]> entries = new ArrayList<>();
    for (int chunk = 1; chunk <= chunks; chunk++) {
      byte[] bytes =
          Arrays.copyOfRange(
              payload,
              Math.min(payload.length, (chunk - 1) * CHUNK_BYTES),
              Math.min(payload.length, chunk * CHUNK_BYTES));
      Optional<Seal> seal =
          chunk < chunks ? Optional.empty() : Optional.of(new Seal(command, chunks, crc));
      entries.add(versioned(new LogEntry(attempt, bytes, seal)));
    }
    return entries;
  }

  static byte[] versioned(Record value) {
    return Wire.encode(new byte[] {StoredFormat.CURRENT}, value.getClass(), value);
  }

  static <T> T read(Class<T> type, byte[] versioned) {
    return StoredFormat.decode(versioned[0], type, versioned, 1, "the log");
  }

  /** Reads a payload that is one record. It has the format of the entry that seals it. */
  static <T> T readPayload(Class<T> type, byte[] payload, byte[] sealingEntry) {
    return StoredFormat.decode(sealingEntry[0], type, payload, 0, "the log");
  }
}
