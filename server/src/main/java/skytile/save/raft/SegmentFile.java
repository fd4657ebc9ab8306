package skytile.save.raft;

import static java.util.Comparator.comparingLong;

import java.io.BufferedInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.raftlog.segmented.SegmentedRaftLogFormat;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedInputStream;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedOutputStream;
import org.apache.ratis.thirdparty.com.google.protobuf.InvalidProtocolBufferException;
import skytile.world.FolderDisk;

/**
 * One of Ratis's segment files: a header, records, and then perhaps zeros. A record is a varint
 * length, an entry, and the CRC-32C of both. Ratis's own reader is not used, because it reports a
 * failed read and a wrong byte alike, and takes a record that is cut short for the file's end.
 *
 * @param namedLast the last index that the file's name claims, or {@link #OPEN}
 */
record SegmentFile(Path path, long first, long namedLast) {
  private static final long OPEN = Long.MAX_VALUE;
  private static final Pattern NAME = Pattern.compile("log_(?:inprogress_(\\d+)|(\\d+)-(\\d+))");

  /** The folder's segments, in the order of the log. */
  static List<SegmentFile> list(Path folder) {
    List<SegmentFile> found = new ArrayList<>();
    for (String file : new FolderDisk(folder).list()) {
      Matcher name = NAME.matcher(file);
      if (name.matches()) {
        boolean open = name.group(1) != null;
        found.add(
            new SegmentFile(
                folder.resolve(file),
                Long.parseLong(name.group(open ? 1 : 2)),
                open ? OPEN : Long.parseLong(name.group(3))));
      }
    }
    found.sort(comparingLong(SegmentFile::first).thenComparingLong(SegmentFile::namedLast));
    return found;
  }

  /** From the end, so that a crash leaves a shorter log and no gap. */
  static void deleteAll(Path folder) throws IOException {
    for (SegmentFile file : list(folder).reversed()) {
      Files.deleteIfExists(file.path());
    }
  }

  /** What deleting it would free, as far as that can be told. */
  long unsharedBytes() {
    try {
      return Files.getAttribute(path, "unix:nlink").equals(1) ? Files.size(path) : 0;
    } catch (IOException _) {
      return 0;
    }
  }

  static String closedName(long first, long last) {
    return "log_" + first + "-" + last;
  }

  static byte[] header() {
    byte[] header = new byte[SegmentedRaftLogFormat.getHeaderLength()];
    SegmentedRaftLogFormat.getHeaderBytebuffer().get(header);
    return header;
  }

  /** The bytes of a segment that holds this one entry. */
  static byte[] holding(LogEntryProto entry) throws IOException {
    ByteArrayOutputStream record = new ByteArrayOutputStream();
    entry.writeDelimitedTo(record);
    CRC32C sum = new CRC32C();
    sum.update(record.toByteArray());
    return ByteBuffer.allocate(header().length + record.size() + Integer.BYTES)
        .put(header())
        .put(record.toByteArray())
        .putInt((int) sum.getValue())
        .array();
  }

  /** Ratis syncs a segment before it closes it, so only an open one can hold unsynced bytes. */
  boolean isOpen() {
    return namedLast == OPEN;
  }

  /** The file of the same name in another folder. */
  SegmentFile in(Path folder) {
    return new SegmentFile(folder.resolve(path.getFileName()), first, namedLast);
  }

  /**
   * Hands over each sound entry, with its record's bytes, until the reader refuses one.
   *
   * @return whether the file held just what its name claims, and all of it was taken
   * @throws IOException if a call failed, which says nothing about the stored bytes
   */
  boolean read(BiPredicate<LogEntryProto, byte[]> reader) throws IOException {
    long size = Files.size(path);
    try (var in = new DataInputStream(new BufferedInputStream(Files.newInputStream(path)))) {
      long offset = header().length;
      if (!ByteBuffer.wrap(in.readNBytes(header().length)).equals(ByteBuffer.wrap(header()))) {
        return size == 0 && isOpen();
      }
      long next = first;
      for (int lead; offset < size && (lead = in.readUnsignedByte()) != 0; next++) {
        int length = CodedInputStream.readRawVarint32(lead, in);
        if (length <= 0 || length > RatisSettings.MAX_RECORD.getSizeInt()) {
          return false;
        }
        int start = CodedOutputStream.computeUInt32SizeNoTag(length);
        byte[] record = new byte[start + length + Integer.BYTES];
        CodedOutputStream.newInstance(record).writeUInt32NoTag(length);
        in.readFully(record, start, length + Integer.BYTES);
        CRC32C sum = new CRC32C();
        sum.update(record, 0, start + length);
        if (ByteBuffer.wrap(record).getInt(start + length) != (int) sum.getValue()) {
          return false;
        }
        LogEntryProto entry = LogEntryProto.parser().parseFrom(record, start, length);
        if (entry.getIndex() != next || !reader.test(entry, record)) {
          return false;
        }
        offset += record.length;
      }
      while (++offset < size) {
        if (in.readByte() != 0) {
          return false;
        }
      }
      return isOpen() || next == namedLast + 1;
    } catch (EOFException | InvalidProtocolBufferException _) {
      return false;
    }
  }
}
