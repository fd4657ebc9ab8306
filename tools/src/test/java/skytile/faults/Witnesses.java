package skytile.faults;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import skytile.client.Endpoints;
import skytile.faults.UnevenReader.Habit;
import skytile.faults.Witness.Share;

/** The {@link Witness}es of a soak, which are held against its record's full stream. */
final class Witnesses implements AutoCloseable {
  private static final Duration PATIENCE = Duration.ofMinutes(3);
  private static final int OF_EACH_HABIT = 6;

  /** The cluster must have {@code kafka-topics=share: objectId % 16 = 15}. */
  private static final String TOPIC = "share";

  private static final Share OF_TOPIC = new Share(15);
  private static final Share OF_PYTHON = new Share(14);
  private static final Share OF_REPLAYS = new Share(13);

  private final List<Witness> all = new ArrayList<>();
  private final List<UnevenReader> ofMirrors = new ArrayList<>();
  private final Endpoints cluster;
  private final Path record;
  private final long first;
  private boolean replays;

  /** All of them start at the exposure {@code first}. */
  Witnesses(Endpoints cluster, Path record, long first) {
    this.cluster = cluster;
    this.record = record;
    this.first = first;
  }

  void addMirror(Endpoints mirror) {
    String name = "mirror " + mirror.nodes().getFirst();
    ofMirrors.add(new UnevenReader(name, mirror, first, Habit.STEADY, Optional.empty()));
    all.add(ofMirrors.getLast());
  }

  /** Slow ones and returning ones, and at the end a replay from each node. */
  void addUnevenReaders() {
    for (int i = 0; i < 2 * OF_EACH_HABIT; i++) {
      Habit habit = i < OF_EACH_HABIT ? Habit.SLOW : Habit.RETURNING;
      all.add(new UnevenReader(habit + " " + i, cluster, first, habit, Optional.of(new Share(i))));
    }
    replays = true;
  }

  /** Python's readers, and with Kafka too, stock consumers of a filtered topic. */
  void addPrograms(Optional<String> python, Optional<String> brokers)
      throws IOException, InterruptedException {
    if (python.isPresent()) {
      all.add(PythonReader.ofStream(python.get(), record, cluster, first, OF_PYTHON));
      if (brokers.isPresent()) {
        all.add(PythonReader.ofTopic(python.get(), record, brokers.get(), TOPIC, OF_TOPIC));
        all.add(new RestartingConsumer(brokers.get(), TOPIC, OF_TOPIC));
      }
    }
  }

  /** Call it once the faults are over. */
  void hurry() {
    all.forEach(Witness::hurry);
    for (int node = 0; replays && node < cluster.nodes().size(); node++) {
      all.add(
          new UnevenReader(
              "replay " + node, cluster.only(node), first, Habit.STEADY, Optional.of(OF_REPLAYS)));
    }
  }

  /** Gives them time to catch up with the record, which must be finished. */
  List<String> mistakes() throws IOException, InterruptedException {
    List<String> mistakes = new ArrayList<>();
    if (all.isEmpty()) {
      return mistakes;
    }
    Transcript full = Transcript.ofStream(Selections.file(record, Selections.FULL));
    Instant deadline = Instant.now().plus(PATIENCE);
    for (Witness witness : all) {
      Optional<String> mistake = witness.mistake(full);
      while (mistake.isPresent() && Instant.now().isBefore(deadline)) {
        Thread.sleep(2000);
        mistake = witness.mistake(full);
      }
      mistake.ifPresent(what -> mistakes.add(witness.story() + ": " + what));
    }
    return mistakes;
  }

  /** Call it after {@link #mistakes}, which waits for the last alerts. */
  List<String> lateMirrors(FaultyMinute minute, List<Observatory.Receipt> receipts) {
    return ofMirrors.stream()
        .flatMap(
            reader ->
                minute.mistakes(receipts, reader.arrivals()).stream()
                    .map(what -> reader.story() + ": " + what))
        .toList();
  }

  List<String> stories() {
    return all.stream().map(Witness::story).toList();
  }

  @Override
  public void close() {
    all.forEach(Witness::close);
  }
}
