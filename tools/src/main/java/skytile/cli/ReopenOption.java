package skytile.cli;

import picocli.CommandLine.Option;

/** For the commands that fork a survey. */
final class ReopenOption {
  static final String CLOSED =
      "Until you run 'skytile reopen', only exposures that are sent again with their receipts are"
          + " saved.";

  @Option(
      names = "--reopen",
      description =
          "Take new exposures at once, though they may give other alerts under the ids of lost"
              + " ones. Otherwise they wait for 'skytile reopen'.")
  boolean isGiven;

  /** What the operator must know of the uploads after a restore or a promotion. */
  String outcome() {
    return isGiven ? "New exposures may take the ids of lost ones." : CLOSED;
  }
}
