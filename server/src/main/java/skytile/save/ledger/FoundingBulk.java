package skytile.save.ledger;

import java.util.List;
import java.util.Optional;
import skytile.exposure.ExposureRecord;
import skytile.exposure.Rider;
import skytile.save.consumers.CoordinatorState;

/**
 * The payload of {@link Command.Found}: all of it that grows with a survey's age, since the command
 * itself must fit in one entry. Earlier releases wrote only the exposures.
 *
 * @param exposures that format 1 loaded offline
 * @param riders of the base
 */
public record FoundingBulk(
    List<ExposureRecord> exposures,
    List<Rider.Carried> riders,
    Optional<Outlook> restored,
    List<CoordinatorState.Entry> commits) {
  static FoundingBulk of(Command.Found whole, List<ExposureRecord> loaded) {
    return new FoundingBulk(
        loaded,
        whole.base().map(Register.Base::riders).orElse(List.of()),
        whole.restored(),
        whole.commits());
  }

  /** The command as it is logged beside its bulk. */
  static Command.Found restOf(Command.Found whole) {
    return new FoundingBulk(List.of(), List.of(), Optional.empty(), List.of()).into(whole);
  }

  Command.Found into(Command.Found rest) {
    return new Command.Found(
        rest.map(),
        rest.base().map(base -> new Register.Base(base.last(), base.alerts(), riders)),
        restored,
        rest.forks(),
        commits);
  }
}
