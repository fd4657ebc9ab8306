package skytile.serve.api;

import java.util.List;
import skytile.serve.http.Call;
import skytile.serve.http.HttpError;
import skytile.table.input.ExposureWriter;
import skytile.table.input.UploadReader;

/**
 * The {@code ingest} and the watcher of releases before 4.1. They name no release, but nothing else
 * sends a table of skytile's own making under Java's default {@code User-Agent}.
 */
final class EarlierSender {
  private EarlierSender() {}

  /** Their watchers hold the queue at a 409, so nothing is lost. */
  static void refuse(Call call, List<UploadReader.Part> tables) {
    if (call.header("User-Agent").orElse("").startsWith("Java-http-client/")
        && tables.stream().anyMatch(table -> ExposureWriter.isOwnAvro(table.bytes()))) {
      throw new HttpError(
          409,
          "this comes from a skytile before release 4.1. Upgrade it, and send the exposure again."
              + " Any other program should name itself in User-Agent");
    }
  }
}
