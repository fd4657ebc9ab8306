package skytile.table.input;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.BiConsumer;
import org.apache.commons.io.function.IOConsumer;
import org.apache.commons.io.output.CloseShieldOutputStream;
import skytile.table.FileFormat;
import skytile.table.KnownColumns;
import skytile.table.Mapping;
import skytile.table.ReadBudget;
import skytile.table.SegmentStream;
import skytile.table.Table;
import skytile.world.BadInput;
import skytile.world.Gzip;

/** Opens a file of any size as tables. */
public final class TableFile {
  private TableFile() {}

  /**
   * Shows the reader each table of detections or coverage in the file, with a name for messages.
   * FITS and VOTable files may hold several; the others are left out, unless there are only such.
   */
  public static void read(Path file, Mapping mapping, BiConsumer<String, Table> reader)
      throws IOException {
    try (FileChannel channel = FileChannel.open(file)) {
      read(channel, file.toString(), mapping, reader);
    } catch (InternalError e) {
      // This is how the JVM reports a mapped file that has become shorter.
      throw new BadInput("the file changed while it was read");
    }
  }

  /**
   * The same for a private copy of these bytes. Its file loses its name at once, so its room is
   * freed however the process ends.
   */
  public static void readCopy(
      IOConsumer<OutputStream> bytes,
      String name,
      Mapping mapping,
      BiConsumer<String, Table> reader)
      throws IOException {
    try (FileChannel copy =
        FileChannel.open(
            Files.createTempFile("skytile-", ".table"), READ, WRITE, DELETE_ON_CLOSE)) {
      bytes.accept(CloseShieldOutputStream.wrap(Channels.newOutputStream(copy)));
      read(copy, name, mapping, reader);
    }
  }

  private static void read(
      FileChannel channel, String name, Mapping mapping, BiConsumer<String, Table> reader)
      throws IOException {
    try (Arena arena = Arena.ofShared()) {
      MemorySegment bytes = channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), arena);
      if (FileFormat.of(bytes) == FileFormat.GZIP) {
        readCopy(out -> unpack(bytes, out), name, mapping, reader);
        return;
      }
      List<Table> all = FileTables.open(bytes, mapping, ReadBudget.unlimited());
      // Beside detections with fluxes, a table with no room for a flux is not of detections.
      boolean hasFluxes =
          all.size() > 1
              && all.stream()
                  .anyMatch(
                      each ->
                          KnownColumns.hasPositions(each, mapping)
                              && KnownColumns.hasFlux(each, mapping));
      for (Table table :
          TableChoice.of(
              all,
              each ->
                  KnownColumns.hasPositions(each, mapping)
                      || CoverageReader.isCoverage(each, mapping),
              each -> mapping.skipsOtherTables() || (hasFluxes && each.columns().size() <= 2),
              "give --skip-other-tables")) {
        reader.accept(all.size() == 1 ? name : name + "#" + (all.indexOf(table) + 1), table);
      }
    }
  }

  /** Only a failure to read is damage, since the bytes are at hand. */
  private static void unpack(MemorySegment bytes, OutputStream out) throws IOException {
    boolean isWriting = false;
    try (InputStream in = Gzip.unpacking(new SegmentStream(bytes))) {
      byte[] buffer = new byte[1 << 16];
      for (int count; (count = in.read(buffer)) >= 0; isWriting = false) {
        isWriting = true;
        out.write(buffer, 0, count);
      }
    } catch (IOException e) {
      if (isWriting) {
        throw e;
      }
      throw new BadInput(
          "the gzip file is cut short or damaged"
              + (e.getMessage() == null ? "" : ": " + e.getMessage()));
    }
  }
}
