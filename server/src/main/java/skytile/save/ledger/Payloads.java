package skytile.save.ledger;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.concurrent.CompletableFuture.completedFuture;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import skytile.exposure.Band;
import skytile.exposure.Decision;
import skytile.exposure.Exposure;
import skytile.exposure.ExposureFile;
import skytile.limit.MemoryShare;
import skytile.save.log.ReplicatedLog;
import skytile.wire.NumberArray;
import skytile.world.Futures;

/**
 * Reads the rows and decisions of held exposures, wherever they lie. Any thread may call. A file
 * that no node gives fails the future as {@code Unavailable}.
 */
public final class Payloads {
  private final ReplicatedLog log;
  private final Function<Payload.InFile, CompletableFuture<byte[]>> files;
  private final Executor workers;

  Payloads(
      ReplicatedLog log,
      Function<Payload.InFile, CompletableFuture<byte[]>> files,
      Executor workers) {
    this.log = log;
    this.files = files;
    this.workers = workers;
  }

  /** It is unavailable on a node that has too little memory for it. */
  public CompletableFuture<Exposure> exposure(HeldExposure held) {
    return rows(held.detections(), MemoryShare.tooLittleFor(held.exposure()));
  }

  /** The same on a node that has no ledger. */
  public CompletableFuture<Exposure> exposure(long id, int detections, Payload rows) {
    return rows(rows, MemoryShare.tooLittleFor(id, detections));
  }

  private CompletableFuture<Exposure> rows(Payload rows, Optional<String> lack) {
    if (lack.isPresent()) {
      return Futures.unavailable(lack.get());
    }
    return read(rows, 0, rows.bytes())
        .thenApplyAsync(
            rows instanceof Payload.InLog ? Payloads::rowsOfFormat1 : ExposureFile::decodeRows,
            workers);
  }

  /** The same as the bytes of an {@link ExposureFile}. */
  public CompletableFuture<byte[]> rowsFile(HeldExposure held) {
    Payload rows = held.detections();
    return rows instanceof Payload.InLog
        ? exposure(held).thenApply(ExposureFile::encode)
        : read(rows, 0, rows.bytes());
  }

  /** The decision of a decided exposure. */
  public CompletableFuture<Decision> decision(HeldExposure held) {
    return decisionFile(held).thenApplyAsync(ExposureFile::decodeDecision, workers);
  }

  /** The same as the bytes of an {@link ExposureFile}. */
  public CompletableFuture<byte[]> decisionFile(HeldExposure held) {
    HeldExposure.Part part = held.decision().orElseThrow();
    CompletableFuture<byte[]> bytes = read(part.payload(), part.offset(), part.length());
    return part.payload() instanceof Payload.InLog
        ? bytes.thenApply(Payloads::decisionOfFormat1)
        : bytes;
  }

  private CompletableFuture<byte[]> read(Payload payload, int offset, int length) {
    return switch (payload) {
      case Payload.InFile file -> files.apply(file).thenApply(bytes -> part(bytes, offset, length));
      case Payload.InGroup rows -> read(rows.group(), rows.offset() + offset, length);
      case Payload.Inline inline -> completedFuture(part(inline.content(), offset, length));
      case Payload.InLog chunks ->
          CompletableFuture.supplyAsync(() -> readChunks(chunks, offset, length), workers);
    };
  }

  private static byte[] part(byte[] bytes, int offset, int length) {
    return length == bytes.length ? bytes : Arrays.copyOfRange(bytes, offset, offset + length);
  }

  private byte[] readChunks(Payload.InLog payload, int offset, int length) {
    byte[] bytes = new byte[length];
    for (int done = 0; done < length; ) {
      long index = payload.indexes()[(offset + done) / LogEntry.CHUNK_BYTES];
      int from = (offset + done) % LogEntry.CHUNK_BYTES;
      int count = Math.min(length - done, LogEntry.CHUNK_BYTES - from);
      System.arraycopy(
          LogEntry.read(LogEntry.class, log.read(index)).chunk(), from, bytes, done, count);
      done += count;
    }
    return bytes;
  }

  /**
   * Little-endian: the id, the time, and then the band's name and the six columns, each after a
   * 4-byte count.
   */
  private static Exposure rowsOfFormat1(byte[] detections) {
    ByteBuffer in = ByteBuffer.wrap(detections).order(ByteOrder.LITTLE_ENDIAN);
    return new Exposure(
        in.getLong(),
        in.getDouble(),
        Band.valueOf(new String((byte[]) NumberArray.BYTES.read(in, in.getInt()), US_ASCII)),
        (int[]) NumberArray.INTS.read(in, in.getInt()),
        (double[]) NumberArray.DOUBLES.read(in, in.getInt()),
        (double[]) NumberArray.DOUBLES.read(in, in.getInt()),
        (float[]) NumberArray.FLOATS.read(in, in.getInt()),
        (float[]) NumberArray.FLOATS.read(in, in.getInt()),
        (int[]) NumberArray.INTS.read(in, in.getInt()));
  }

  private static byte[] decisionOfFormat1(byte[] bytes) {
    long[] objectIds = new long[bytes.length / Long.BYTES];
    ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN).asLongBuffer().get(objectIds);
    return ExposureFile.encode(Decision.ofRecipe1(objectIds));
  }
}
