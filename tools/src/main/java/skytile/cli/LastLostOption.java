package skytile.cli;

import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Option;
import skytile.exposure.Ids;
import skytile.world.BadInput;

/** What the operator knows of a loss, for the commands that accept one. */
final class LastLostOption {
  @Option(
      names = "--last-lost",
      paramLabel = "ID",
      showDefaultValue = Visibility.NEVER,
      description =
          "The last exposure that is known to be lost. A reader needs its digest to resume within"
              + " a new exposure that takes an id up to this one.")
  private long id;

  /** It is 0 if none is stated. */
  long id() {
    BadInput.require(
        id >= 0 && id <= Ids.MAX_EXPOSURE, "--last-lost " + id + " is no exposure's id");
    return id;
  }
}
