package skytile.save.register;

import java.util.List;
import java.util.SplittableRandom;
import skytile.exposure.DecidedExposure;
import skytile.exposure.Exposure;
import skytile.exposure.ExposureRecord;
import skytile.exposure.HistoryDigest;
import skytile.exposure.RegisterRow;
import skytile.world.Futures;
import skytile.world.Scheduler;
import skytile.world.SimulatedDisk;
import skytile.world.World;

/** For tests of tiles, which need a register beside them. */
public final class Registers {
  private Registers() {}

  /** One in which all work is done by this loop. */
  public static World worldOn(Scheduler loop) {
    return new World(
        loop,
        loop,
        loop,
        loop,
        loop,
        loop::execute,
        loop::execute,
        loop::execute,
        loop::execute,
        new SplittableRandom(1));
  }

  public static RegisterKeeper empty(Scheduler loop) {
    return new RegisterKeeper(
        worldOn(loop),
        new RegisterStore(new SimulatedDisk(1), RegisterStore.PAGE_ROWS),
        (_, _) -> Futures.unavailable("there is no other copy"));
  }

  /** Of a survey that has only this exposure. */
  public static RegisterKeeper holding(Scheduler loop, Exposure exposure) {
    ExposureRecord record = ExposureRecord.of(exposure, 1);
    DecidedExposure head = new DecidedExposure(record, HistoryDigest.origin(1).then(record));
    RegisterKeeper keeper = empty(loop);
    var _ = keeper.append(List.of(new RegisterRow(head, true, new int[0], exposure.coverage())));
    return keeper;
  }
}
