package skytile.serve.api;

import java.util.List;
import skytile.exposure.Column;
import skytile.serve.http.Call;
import skytile.serve.http.HttpError;
import skytile.table.ExposureWriter;
import skytile.table.UploadReader;

/**
 * The {@code ingest} and the watcher of releases 1 to 3, which leave out the values of declared
 * columns. They name no release, but nothing else sends their table in their way: release 4.0 says
 * which columns it read, and later ones have a name.
 */
final class EarlierSender {
  private EarlierSender() {}

  static boolean sent(Call call, List<UploadReader.Part> tables) {
    return call.header("User-Agent").orElse("").startsWith("Java-http-client/")
        && call.query().text("columns").isEmpty()
        && tables.size() == 1
        && ExposureWriter.isOwnPlainAvro(tables.getFirst().bytes());
  }

  static HttpError refusal(List<Column> columns) {
    return new HttpError(
        409,
        "this comes from a skytile before release 4, which has left out the survey's own columns (%s). Upgrade it, and send the exposure again"
            .formatted(Column.format(columns)));
  }
}
