package skytile.verify;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.function.IntConsumer;
import java.util.stream.Collectors;
import java.util.zip.CRC32C;
import skytile.client.AlertStream;
import skytile.client.Client;
import skytile.client.Outcome;
import skytile.client.StreamEvent;
import skytile.client.Subscription;
import skytile.client.Upload;
import skytile.verify.Note.LookedUp.Limit;

/** Writes down what clients send and get back, for an {@link Audit}. Safe for many threads. */
public final class Recorder implements AutoCloseable {
  private record Listener(
      AlertStream stream, StreamRecording recording, FutureTask<Boolean> reading) {}

  private final RecordFolder folder;
  private final InstantSource clock;
  private final ObjectSample sample = new ObjectSample(200);
  private final List<Listener> listeners = new CopyOnWriteArrayList<>();

  public Recorder(Path dir) throws IOException {
    this(dir, InstantSource.system());
  }

  public Recorder(Path dir, InstantSource clock) throws IOException {
    this.folder = new RecordFolder(dir);
    this.clock = clock;
    Files.createDirectories(dir.resolve("bodies"));
    Files.createDirectories(dir.resolve("streams"));
  }

  /** {@link Client#save}, with every request's answer recorded. */
  public Outcome save(Client client, Upload upload, Duration patience)
      throws IOException, InterruptedException {
    IntConsumer answers = sending(upload);
    return client.save(upload, patience, reply -> answers.accept(reply.status()));
  }

  /**
   * For a caller that sends by itself: keeps the body, whose tables must be CSV or Avro, and
   * returns what takes the status of each request, or 0 for no answer.
   */
  public IntConsumer sending(Upload upload) throws IOException {
    CRC32C checksum = new CRC32C();
    checksum.update(upload.body());
    long id = upload.exposureId();
    String body =
        String.format(Locale.ROOT, "%s-%s-%08x", id, upload.body().length, checksum.getValue());
    long previous = Long.parseLong(upload.parameters().getOrDefault("previous", "" + (id - 1)));
    Files.write(folder.body(body), upload.body());
    return status ->
        folder.add(
            new Note.Request(
                id,
                upload.mjd(),
                upload.band(),
                previous,
                Boolean.parseBoolean(upload.parameters().get("jump")),
                upload.contentType(),
                body,
                status,
                clock.millis()));
  }

  /** For a caller that reads its stream by itself. The name must be new to the record. */
  public StreamRecording tape(String name, Subscription subscription) {
    folder.add(
        new Note.Subscribed(
            name, subscription.parameters(), subscription.body().isPresent(), clock.millis()));
    return new StreamRecording(folder, name, clock);
  }

  /** Records a subscriber on a thread of its own, until its stream ends or {@link #finish}. */
  public void listen(Client client, String name, Subscription subscription) {
    AlertStream stream = client.alerts(subscription);
    StreamRecording recording = tape(name, subscription);
    FutureTask<Boolean> reading =
        new FutureTask<>(
            () -> {
              try (recording) {
                for (Optional<StreamEvent> e = stream.next(); e.isPresent(); e = stream.next()) {
                  recording.write(e.get());
                  sample.offer(e.get());
                }
                return true;
              }
            });
    listeners.add(new Listener(stream, recording, reading));
    Thread.ofPlatform().name("listener-" + name).daemon().start(reading);
  }

  /** Records look-ups of up to 200 objects, drawn evenly from the alerts that listeners got. */
  public void lookUpSample(Client client) throws InterruptedException {
    for (long objectId : sample.objectIds()) {
      lookedUp(client.json("/v1/objects/" + objectId));
    }
  }

  void lookedUp(JsonNode object) {
    List<Limit> limits = new ArrayList<>();
    for (JsonNode limit : object.path("limits")) {
      limits.add(
          new Limit(
              limit.path("exposureId").asLong(),
              limit.path("mjd").asDouble(),
              limit.path("band").asText(),
              Float.parseFloat(limit.path("limitFlux").asText())));
    }
    folder.add(
        new Note.LookedUp(
            object.required("objectId").asLong(),
            object.required("asOf").asLong(),
            limits,
            object
                .path("detections")
                .valueStream()
                .filter(it -> it.path("withdrawn").asBoolean())
                .map(it -> it.required("detectionId").asLong())
                .toList()));
  }

  /**
   * Declares a new column, such as {@code a:int:history}, with a client that has the admin token.
   */
  public void declare(Client admin, String column, Duration patience) throws InterruptedException {
    order(admin, "/v1/admin/columns?add=" + column, column, patience);
  }

  /** The same for a new withdrawal of rising chips, or of none for all. */
  public void withdraw(Client admin, long exposureId, List<Integer> chips, Duration patience)
      throws InterruptedException {
    String some = chips.stream().map(String::valueOf).collect(Collectors.joining(","));
    order(
        admin,
        "/v1/admin/withdrawals/%s?reason=a+test&evenIfEmpty=true%s"
            .formatted(exposureId, chips.isEmpty() ? "" : "&chips=" + some),
        new Orders.Withdrawn(exposureId, chips, Orders.WAITING).label(),
        patience);
  }

  private void order(Client admin, String target, String label, Duration patience)
      throws InterruptedException {
    long before = lastSaved(admin, patience);
    admin.post(target, patience).succeeded();
    folder.add(new Note.Ordered(label, before, lastSaved(admin, patience)));
  }

  private static long lastSaved(Client client, Duration patience) throws InterruptedException {
    return client
        .get("/v1/status", "application/json", patience)
        .succeeded()
        .json()
        .required("lastSaved")
        .asLong();
  }

  /** Declares a time in which some tile had no majority, so that no wait counts it. */
  public void outage(Instant from, Instant until) {
    folder.add(new Note.Outage(from.toEpochMilli(), until.toEpochMilli()));
  }

  public void register(List<Client.SavedExposure> saved) {
    folder.add(new Note.Register(saved, clock.millis()));
  }

  /**
   * Once nothing more is being sent: records what the cluster has saved, gives the listeners time
   * to get all of it, and stops them. What they still lack then, the audit finds missing.
   */
  public void finish(Client client, Duration patience)
      throws InterruptedException, ExecutionException {
    List<Client.SavedExposure> saved = client.exposures(1);
    register(saved);
    folder.add(new Note.Listed(Orders.of(client), clock.millis()));
    long last = saved.isEmpty() ? 0 : saved.getLast().exposureId();
    long deadlineNanos = System.nanoTime() + patience.toNanos();
    while (System.nanoTime() - deadlineNanos < 0
        && !listeners.stream()
            .allMatch(l -> l.reading.isDone() || l.recording.completeThrough() >= last)) {
      Thread.sleep(20);
    }
    close();
    for (Listener listener : listeners) {
      listener.reading.get();
    }
  }

  @Override
  public void close() {
    listeners.forEach(listener -> listener.stream.close());
  }
}
