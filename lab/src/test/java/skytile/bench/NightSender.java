package skytile.bench;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.io.IOException;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import skytile.client.Client;
import skytile.exposure.Exposure;
import skytile.survey.Announcer;
import skytile.survey.Player;
import skytile.telescope.Uploads;

/** The telescope of {@link FarNight}, which also makes fields cold and loses a node. */
record NightSender(
    Client client,
    NumberedWorkload night,
    NightTimetable timetable,
    BenchOptions options,
    Optional<Processes> processes,
    PrintWriter out) {
  /** Our clients leave a frozen node within this time. Timed subscribers notice only a cut. */
  private static final long LEAVING_MILLIS = 2000;

  /** For the first exposures to be made in. */
  private static final double LEAD_SECONDS = 2;

  NightRecords.Saved[] send() throws InterruptedException, ExecutionException {
    long first = night.lastOfPast() + 1;
    int[] detections = new int[timetable.slots()];
    NightRecords.Saved[] saved = new NightRecords.Saved[timetable.slots()];
    List<Future<?>> errands = new ArrayList<>();
    try (ScheduledExecutorService timer = Executors.newScheduledThreadPool(2)) {
      point(0);
      long startMillis = FarNight.millis(System.nanoTime());
      new Player(
              id -> {
                Exposure exposure = night.exposure(id);
                detections[(int) (id - first)] = exposure.size();
                return Uploads.avro(exposure, night.columns().all());
              },
              id -> (long) (1e9 * dueSeconds((int) (id - first))),
              client::save,
              receipt -> {
                int slot = (int) (receipt.exposureId() - first);
                saved[slot] =
                    new NightRecords.Saved(
                        detections[slot],
                        startMillis + (long) (1e3 * dueSeconds(slot)),
                        FarNight.millis(receipt.savedNanos()));
                out.println("saved " + receipt.exposureId());
                if (slot == timetable.peak() && options.victim().isPresent()) {
                  errands.add(timer.submit(this::loseANode));
                }
                int next = slot + 1;
                if (next < saved.length
                    && !timetable.isHeldBack(slot)
                    && !timetable.isHeldBack(next)) {
                  // At the survey's cadence, that announces it 20 s ahead.
                  long millis = (long) (1e3 * timetable.secondsBefore(next) / 3);
                  errands.add(timer.schedule(() -> point(next), millis, MILLISECONDS));
                }
              })
          .play(first, first + saved.length - 1);
      for (Future<?> errand : errands) {
        errand.get();
      }
    }
    return saved;
  }

  private double dueSeconds(int slot) {
    return LEAD_SECONDS + timetable.secondsUntil(slot);
  }

  /** A cold night empties the page cache once between any two visits to a field. */
  private void point(int slot) {
    if (options.cold && (timetable.isCrowded(slot) || slot % (FarNight.fields(options) - 1) == 0)) {
      processes.orElseThrow().dropFilesFromCache();
    }
    new Announcer(client, night::pointing).announce(night.lastOfPast() + 1 + slot);
  }

  private int loseANode() throws IOException, InterruptedException {
    int node = options.victim(client).orElseThrow();
    if (options.pause != null) {
      processes.orElseThrow().new Trap(node, false).spring();
      Thread.sleep(LEAVING_MILLIS);
    }
    processes.orElseThrow().new Trap(node, true).spring();
    out.println("lost node " + node);
    return node;
  }
}
