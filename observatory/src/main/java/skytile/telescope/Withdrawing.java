package skytile.telescope;

import java.io.IOException;
import java.util.List;
import skytile.archive.DueWithdrawals;
import skytile.archive.PastWithdrawal;
import skytile.telescope.Numbering.Step;

/** The withdrawals of an export, which {@code ingest} gives again between its exposures. */
public record Withdrawing(List<PastWithdrawal> all, Giver giver) {
  public static final Withdrawing NONE = new Withdrawing(List.of(), _ -> {});

  /** Returns once the cluster has the order. It may have had it before. */
  public interface Giver {
    void give(PastWithdrawal order) throws InterruptedException;
  }

  /** Returns once all these are saved. */
  interface Saver {
    void save(List<Step> steps) throws IOException, InterruptedException;
  }

  /** Saves the new exposures, and pauses before each that first heeded a withdrawal. */
  void saveAmong(Numbering plan, Saver saver) throws IOException, InterruptedException {
    DueWithdrawals due = new DueWithdrawals(all);
    for (Step repeat : plan.repeats()) {
      give(due.takeBefore(repeat.id()));
    }
    List<Step> fresh = plan.fresh();
    int saved = 0;
    for (int next = 0; next < fresh.size(); next++) {
      List<PastWithdrawal> orders = due.takeBefore(fresh.get(next).id());
      if (!orders.isEmpty()) {
        saver.save(fresh.subList(saved, next));
        saved = next;
        give(orders);
      }
    }
    saver.save(fresh.subList(saved, fresh.size()));
    give(due.takeRest());
  }

  private void give(List<PastWithdrawal> orders) throws InterruptedException {
    for (PastWithdrawal order : orders) {
      giver.give(order);
    }
  }
}
