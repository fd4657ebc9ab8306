package skytile.verify;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;
import skytile.client.AlertFile;
import skytile.client.Container;
import skytile.client.StreamEvent;

/** Gives a recorded stream to its checker, an exposure at a time, with its progress marks. */
final class Playback implements Closeable {
  private static final int BATCH_BYTES = 32 << 20;

  private final Path file;
  private final Verifier.Subscriber subscriber;
  private final Deque<Note.Heard> notes;
  private final Deque<StreamEvent> block = new ArrayDeque<>();
  private final List<StreamEvent.Alert> batch = new ArrayList<>();
  private @Nullable Container container;
  private int volumes;
  private long alerts;
  private long batchBytes;

  Playback(Path file, List<Note.Heard> notes, Verifier.Subscriber subscriber) {
    this.file = file;
    this.notes = new ArrayDeque<>(notes);
    this.subscriber = subscriber;
  }

  /** Plays up to the first alert of a later exposure, and returns when each alert had come. */
  LongArrayList through(long exposureId) throws IOException {
    LongArrayList millis = new LongArrayList();
    while (peek() instanceof StreamEvent.Alert alert && alert.exposureId() <= exposureId) {
      while (!notes.isEmpty() && notes.getFirst().alerts() <= alerts) {
        flush();
        subscriber.got(new StreamEvent.Progress(notes.removeFirst().completeThrough()));
      }
      // A recorder that was killed has no time for its last few alerts.
      if (!notes.isEmpty()) {
        millis.add(notes.getFirst().millis());
      }
      block.removeFirst();
      alerts++;
      batch.add(alert);
      batchBytes += alert.bytes().length;
      if (batchBytes > BATCH_BYTES) {
        flush();
      }
    }
    flush();
    return millis;
  }

  /** The recipe of the next alert, if one is left. */
  OptionalInt nextRecipe() throws IOException {
    return peek() instanceof StreamEvent.Alert alert
        ? OptionalInt.of(ReceivedAlert.recipe(alert.schema()))
        : OptionalInt.empty();
  }

  private void flush() {
    subscriber.got(batch);
    batch.clear();
    batchBytes = 0;
  }

  private @Nullable StreamEvent peek() throws IOException {
    while (block.isEmpty() && (container == null || !block.addAll(container.nextBlock()))) {
      close();
      Path volume = AlertFile.volume(file, volumes);
      if (!Files.exists(volume)) {
        return null;
      }
      container = new Container(Files.newInputStream(volume));
      volumes++;
    }
    return block.getFirst();
  }

  @Override
  public void close() throws IOException {
    if (container != null) {
      container.close();
      container = null;
    }
  }
}
