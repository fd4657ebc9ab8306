package skytile.telescope;

import java.io.PrintWriter;

/** Where ingest speaks: results on one writer, and progress and troubles on the other. */
public record IngestOutput(PrintWriter results, PrintWriter notes) {
  void result(String line) {
    results.println(line);
    results.flush();
  }

  void note(String line) {
    notes.println(line);
    notes.flush();
  }
}
