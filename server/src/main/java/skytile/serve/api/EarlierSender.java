package skytile.serve.api;

import skytile.serve.http.Call;
import skytile.serve.http.HttpError;

/**
 * The {@code ingest} and the watcher of earlier releases. They name no release, but nothing else
 * sends a table of skytile's own making under their {@code User-Agent}.
 */
final class EarlierSender {
  private EarlierSender() {}

  /** Those before 4.1. Their watchers hold the queue at a 409, so nothing is lost. */
  static void refuse(Call call, UploadTables tables) {
    if (agentOf(call).startsWith("Java-http-client/") && tables.areOfASkytile()) {
      throw new HttpError(
          409,
          "this comes from a skytile before release 4.1. Upgrade it, and send the exposure again."
              + " Any other program should name itself in User-Agent");
    }
  }

  /** Of a skytile: whether it is before 5.1, and so converts none of a survey's own columns. */
  static boolean keepsOwnFluxes(Call call) {
    return agentOf(call).equals("skytile");
  }

  private static String agentOf(Call call) {
    return call.header("User-Agent").orElse("");
  }
}
