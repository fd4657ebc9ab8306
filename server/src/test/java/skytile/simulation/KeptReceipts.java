package skytile.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static skytile.simulation.Timeline.MILLI;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import skytile.exposure.Column;
import skytile.exposure.Exposure;
import skytile.exposure.ExtrasBuffer;
import skytile.exposure.UploadReceipt;
import skytile.save.ledger.Admission;
import skytile.save.ledger.Terms;

/** A sender that keeps every receipt, and sends those that it has, a few exposures at a time. */
final class KeptReceipts {
  final List<Exposure> exposures;

  /** By the exposure's index. */
  final TreeMap<Integer, UploadReceipt> receipts = new TreeMap<>();

  /** The refusals that named what was missing, after which it tried again. */
  final List<String> lacks = new ArrayList<>();

  boolean jumps;

  private final Site site;
  private final int window;
  private List<Column> columns = List.of();
  private int sent;
  private int end;
  private int open;

  KeptReceipts(Site site, int count) {
    this.site = site;
    exposures = new Telescope(site, count).exposures;
    window = site.timeline.random.nextInt(1, 4);
  }

  /** Sends the exposures from one index to below another. */
  void send(int from, int to) {
    sent = from;
    end = to;
    sendMore();
  }

  boolean isDone() {
    return sent == end && open == 0;
  }

  private void sendMore() {
    for (; sent < end && open < window; open++) {
      int index = sent++;
      site.timeline.after(site.timeline.random.nextLong(900 * MILLI), () -> send(index));
    }
  }

  private void send(int index) {
    offer(
        exposures.get(index),
        previous(index),
        Optional.ofNullable(receipts.get(index)),
        Optional.ofNullable(receipts.get(index - 1)),
        answer -> {
          switch (answer) {
            case Admission.Saved(var receipt) -> keep(index, receipt.orElseThrow());
            case Admission.AlreadySaved(var receipt, _) -> keep(index, receipt.orElseThrow());
            case Admission.Conflict(String why) -> {
              assertThat(why).containsAnyOf("which this cluster lacks", "Upgrade every node");
              lacks.add(why);
              site.timeline.after(300 * MILLI, () -> send(index));
            }
            default -> site.timeline.after(300 * MILLI, () -> send(index));
          }
        });
  }

  /** Asks until there is an answer, and reads the exposure again if the columns have changed. */
  void offer(
      Exposure exposure,
      long previous,
      Optional<UploadReceipt> own,
      Optional<UploadReceipt> before,
      Consumer<Admission> onAnswer) {
    Terms terms =
        new Terms(columns, own.map(KeptReceipts::stored), before.map(KeptReceipts::stored));
    Exposure read = readUnder(columns, exposure);
    site.insist(
        node -> node.ledger().save(read, previous, jumps, terms),
        answer -> {
          if (answer instanceof Admission.OtherColumns other) {
            columns = other.columns();
            offer(exposure, previous, own, before, onAnswer);
          } else {
            onAnswer.accept(answer);
          }
        });
  }

  /**
   * Its table has values for any column, so its content depends on which count, and their order.
   */
  private static Exposure readUnder(List<Column> declared, Exposure table) {
    ExtrasBuffer extras = new ExtrasBuffer();
    int[] order = Column.inRowOrder(declared);
    for (int row = 0; row < table.size(); row++) {
      for (int number : order) {
        Column column = declared.get(number);
        extras.put(row, number, column, column.name().hashCode() ^ row);
      }
    }
    return table.with(extras.build());
  }

  private static UploadReceipt stored(UploadReceipt receipt) {
    return UploadReceipt.parse("receipt", receipt.toString());
  }

  private void keep(int index, UploadReceipt receipt) {
    assertThat(receipts.computeIfAbsent(index, _ -> receipt))
        .as("an exposure's receipt never changes")
        .isEqualTo(receipt);
    open--;
    sendMore();
  }

  long previous(int index) {
    return index == 0 ? 0 : exposures.get(index - 1).id();
  }
}
