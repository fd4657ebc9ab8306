package skytile.serve.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import skytile.client.AlertStream;
import skytile.client.Client;
import skytile.client.Outcome;
import skytile.client.StreamEvent;
import skytile.client.Subscription;
import skytile.client.Upload;

/** A telescope that sees the same stars each time, and what the HTTP stream then has of them. */
final class StarField {
  static final Duration PATIENCE = Duration.ofMinutes(2);

  /** A record without its offset. */
  record Keyed(long key, ByteBuffer value) {}

  private final Client client;
  private final int stars;
  private volatile long last;

  StarField(Client client, int stars) {
    this.client = client;
    this.stars = stars;
  }

  long last() {
    return last;
  }

  /** After a loss. */
  void goBackTo(long exposureId) {
    last = exposureId;
  }

  /** The stars lie half a degree apart along dec 10, and their fluxes rise from this one. */
  void expose(int exposures, int leastFlux) throws InterruptedException {
    String rows =
        IntStream.range(0, stars)
            .mapToObj(star -> star * 0.5 + ",10," + (leastFlux + star % 100) + ",5\n")
            .collect(Collectors.joining("", "ra,dec,flux,fluxErr\n", ""));
    for (int made = 0; made < exposures; made++) {
      long id = last + 1;
      var upload = new Upload(id, 61_000 + id / 1000.0, "r", Upload.CSV, rows.getBytes(UTF_8));
      assertThat(client.save(upload, PATIENCE)).isInstanceOf(Outcome.Saved.class);
      last = id;
    }
  }

  Subscription from(long exposureId) {
    return Subscription.range(exposureId, last);
  }

  /** By part, in the framing of Confluent, with the id that the registry gives. */
  List<List<Keyed>> streamed(Subscription wanted, int parts) throws InterruptedException {
    String versions = "/subjects/alerts-value/versions/";
    // The latest is in its form for readers, which may have another id than the written one.
    int schemaId =
        client.json(versions + client.json(versions + "latest").get("version")).get("id").asInt();
    List<List<Keyed>> all = new ArrayList<>();
    for (int part = 0; part < parts; part++) {
      all.add(new ArrayList<>());
      try (AlertStream stream = client.alerts(wanted.with("part", part + "/" + parts))) {
        for (Optional<StreamEvent> next = stream.next(); next.isPresent(); next = stream.next()) {
          if (next.get() instanceof StreamEvent.Alert alert) {
            ByteBuffer value = ByteBuffer.allocate(5 + alert.bytes().length);
            value.put((byte) 0).putInt(schemaId).put(alert.bytes());
            all.getLast().add(new Keyed((Long) alert.decode().get("objectId"), value.flip()));
          }
        }
      }
    }
    return all;
  }

  static List<List<Keyed>> byPart(List<Kcat.Read> records, int parts) {
    return IntStream.range(0, parts)
        .mapToObj(
            part ->
                records.stream()
                    .filter(it -> it.partition() == part)
                    .map(it -> new Keyed(it.key(), it.value()))
                    .toList())
        .toList();
  }

  static String addressesOf(List<URI> urls) {
    return urls.stream().map(URI::getAuthority).collect(Collectors.joining(","));
  }
}
