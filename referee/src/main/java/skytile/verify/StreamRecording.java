package skytile.verify;

import java.io.Closeable;
import java.io.IOException;
import java.time.InstantSource;
import skytile.client.AlertFile;
import skytile.client.StreamEvent;

/** Records what one subscriber gets, and when, to within 50 ms. */
public final class StreamRecording implements Closeable {
  private static final long RESOLUTION_MILLIS = 50;

  private final RecordFolder folder;
  private final String name;
  private final InstantSource clock;
  private final AlertFile file;
  private long alerts;
  private long notedAlerts;
  private long completeThrough = -1;
  private long firstUnnotedMillis;
  private long lastMillis;

  StreamRecording(RecordFolder folder, String name, InstantSource clock) {
    this.folder = folder;
    this.name = name;
    this.clock = clock;
    this.file = new AlertFile(folder.stream(name));
  }

  public synchronized void write(StreamEvent event) throws IOException {
    long now = clock.millis();
    if (now - firstUnnotedMillis > RESOLUTION_MILLIS) {
      noteAlerts();
      firstUnnotedMillis = now;
    }
    lastMillis = now;
    switch (event) {
      case StreamEvent.Alert alert -> {
        file.write(alert);
        alerts++;
      }
      case StreamEvent.Progress(long through, _, _) -> {
        if (through > completeThrough) {
          completeThrough = through;
          note();
        }
      }
    }
  }

  synchronized long completeThrough() {
    return completeThrough;
  }

  /** Says that the subscriber stops of its own accord, and not because its stream fell short. */
  public void leave() {
    folder.add(new Note.Left(name));
  }

  @Override
  public synchronized void close() throws IOException {
    noteAlerts();
    file.close();
  }

  private void noteAlerts() throws IOException {
    if (alerts > notedAlerts) {
      note();
    }
  }

  private void note() throws IOException {
    file.flush();
    folder.add(new Note.Heard(name, alerts, completeThrough, lastMillis));
    notedAlerts = alerts;
  }
}
