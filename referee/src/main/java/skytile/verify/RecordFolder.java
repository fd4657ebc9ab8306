package skytile.verify;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * What clients sent and got. Several processes may write to one record.
 *
 * <pre>
 * notes.jsonl        a Note on each line
 * bodies/            each distinct upload, as it was sent
 * streams/NAME.avro  each subscriber's alerts, as they came
 * </pre>
 */
record RecordFolder(Path root) {
  private static final ObjectMapper JSON = new ObjectMapper();

  Path body(String name) {
    return root.resolve("bodies").resolve(name);
  }

  Path stream(String name) {
    return root.resolve("streams").resolve(name + ".avro");
  }

  /** One appending write, so that lines of different writers do not mix. */
  synchronized void add(Note note) {
    try (var out = new FileOutputStream(root.resolve("notes.jsonl").toFile(), true)) {
      out.write((JSON.writeValueAsString(note) + "\n").getBytes(UTF_8));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  List<Note> notes() throws IOException {
    try (var lines = Files.newBufferedReader(root.resolve("notes.jsonl"))) {
      return JSON.readerFor(Note.class).<Note>readValues(lines).readAll();
    }
  }
}
