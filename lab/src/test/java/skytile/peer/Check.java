package skytile.peer;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.apache.avro.io.BinaryDecoder;
import org.apache.avro.io.DecoderFactory;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import skytile.alert.Recipe;
import skytile.association.Association;
import skytile.bench.BenchFilter;
import skytile.exposure.Decision;
import skytile.exposure.DetectionCodec;
import skytile.exposure.Exposure;
import skytile.exposure.Ids;
import skytile.sky.Healpix;
import skytile.sky.Vector;
import skytile.verify.ReceivedAlert;

/** Holds one exposure's alerts against a catalog in memory, once the clock has stopped. */
final class Check {
  /**
   * @param differing the alerts to which skytile's rule, on the same catalog, gives another object
   */
  record Outcome(int alerts, long matches, long history, long bytes, long differing) {}

  private final Exposure exposure;
  private final PeerCatalog catalog;
  private final ReceivedAlert[] seen;

  Check(Exposure exposure, PeerCatalog catalog) {
    this.exposure = exposure;
    this.catalog = catalog;
    seen = new ReceivedAlert[exposure.size()];
  }

  /** Reads with Kafka's own consumer, and gives the offset at which later exposures begin. */
  long replay(Brokers brokers, TopicPartition partition, long offset) {
    Map<String, Object> settings =
        Map.of(
            "bootstrap.servers",
            brokers.bootstrap(),
            "receive.buffer.bytes",
            -1,
            "fetch.max.wait.ms",
            10);
    var bytes = new ByteArrayDeserializer();
    try (var consumer = new KafkaConsumer<>(settings, bytes, bytes)) {
      consumer.assign(List.of(partition));
      consumer.seek(partition, offset);
      long end = consumer.endOffsets(List.of(partition)).get(partition);
      while (consumer.position(partition) < end) {
        for (var record : consumer.poll(Duration.ofSeconds(1))) {
          if (read(record.value()).exposureId() > exposure.id()) {
            return record.offset();
          }
          got(ByteBuffer.wrap(record.key()).getLong(), record.value());
        }
      }
      return end;
    }
  }

  void got(long key, byte[] value) {
    ReceivedAlert alert = read(value);
    int row = Arrays.binarySearch(exposure.keys(), Ids.keyOf(alert.alertId()));
    require(row >= 0 && alert.alertId() == exposure.alertId(row), "has no detection", alert);
    require(alert.objectId() == key, "has another key", alert);
    Vector place = Vector.of(exposure.ra()[row], exposure.dec()[row]);
    require(Vector.of(alert.ra(), alert.dec()).chordSquared(place) == 0, "has moved", alert);
    require(
        Healpix.centreVector(key).separationArcsec(place) < DatabaseSession.RADIUS_ARCSEC + 1e-3,
        "is too far from its object",
        alert);

    byte[] curve = catalog.curve(key);
    int count = 0;
    for (var reader = new DetectionCodec.Reader(curve, 0, curve.length); reader.next(); ) {
      count++;
    }
    int end = value.length - 1;
    require(
        alert.nHistory() == count
            && end >= curve.length
            && Arrays.equals(value, end - curve.length, end, curve, 0, curve.length),
        "has the wrong history",
        alert);
    synchronized (seen) {
      require(seen[row] == null, "came twice", alert);
      seen[row] = alert;
    }
  }

  /** Also adds the exposure to the catalog, as the peer matched it. */
  Outcome finish(List<BenchFilter> filters, long[] selected) {
    long[] ours =
        catalog
            .associate(Association.prepare(exposure, DatabaseSession.RADIUS_ARCSEC, Recipe.NEWEST))
            .objectIds();
    int differing = 0;
    for (int row = 0; row < seen.length; row++) {
      require(seen[row] != null, "never came", exposure.alertId(row));
      if (seen[row].objectId() != ours[row]) {
        differing++;
        // Where the rules part, the peer must have had an object that is no farther than ours,
        // unless ours is beyond its radius.
        Vector place = Vector.of(seen[row].ra(), seen[row].dec());
        require(
            catalog.curve(ours[row]).length == 0
                || Healpix.centreVector(ours[row]).separationArcsec(place)
                    > DatabaseSession.RADIUS_ARCSEC
                || (seen[row].nHistory() > 0
                    && Healpix.centreVector(seen[row].objectId()).separationArcsec(place)
                        < Healpix.centreVector(ours[row]).separationArcsec(place) + 1e-3),
            "missed a nearer object",
            seen[row]);
      }
    }
    IntStream.range(0, filters.size())
        .parallel()
        .forEach(
            i -> {
              long due = Arrays.stream(seen).filter(filters.get(i).selects()).count();
              require(
                  selected[i] == due, "was wrongly passed or held back", filters.get(i).where());
            });
    catalog.add(
        exposure,
        Decision.ofRecipe1(Arrays.stream(seen).mapToLong(ReceivedAlert::objectId).toArray()));
    return new Outcome(
        seen.length,
        Arrays.stream(seen).filter(alert -> alert.nHistory() > 0).count(),
        Arrays.stream(seen).mapToLong(ReceivedAlert::nHistory).sum(),
        Arrays.stream(seen).mapToLong(ReceivedAlert::bytes).sum(),
        differing);
  }

  /** The fields up to {@code nHistory}, with no digests, and with the alert's plain length. */
  private static ReceivedAlert read(byte[] value) {
    int length = value.length - Producers.FRAMING_BYTES;
    BinaryDecoder in =
        DecoderFactory.get().binaryDecoder(value, Producers.FRAMING_BYTES, length, null);
    try {
      long alertId = in.readLong();
      long objectId = in.readLong();
      long exposureId = in.readLong();
      in.readLong(); // detectionId
      in.readDouble(); // mjd
      in.readEnum(); // band
      double ra = in.readDouble();
      double dec = in.readDouble();
      float flux = in.readFloat();
      float fluxErr = in.readFloat();
      in.readInt(); // flags
      boolean isPrimary = in.readBoolean();
      return new ReceivedAlert(
          alertId,
          objectId,
          exposureId,
          isPrimary,
          in.readInt(),
          Float.NaN,
          ReceivedAlert.LastLimit.NONE,
          Optional.empty(),
          ra,
          dec,
          flux,
          fluxErr,
          0,
          0,
          ReceivedAlert.Additions.NONE,
          length);
    } catch (IOException e) {
      throw new IllegalStateException("an alert is cut short", e);
    }
  }

  private static void require(boolean holds, String otherwise, Object alert) {
    if (!holds) {
      throw new IllegalStateException("an alert " + otherwise + ": " + alert);
    }
  }
}
