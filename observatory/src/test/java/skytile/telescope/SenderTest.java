package skytile.telescope;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.sun.net.httpserver.HttpExchange;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.Writer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import skytile.client.Client;
import skytile.client.Endpoints;
import skytile.client.FakeNode;
import skytile.client.Outcome;
import skytile.client.Upload;
import skytile.exposure.Band;
import skytile.exposure.UploadReceipt;
import skytile.table.ExposureStamp;
import skytile.table.UnitsHistory;
import skytile.telescope.Numbering.Step;

/** The leader holds each upload for a while, and answers 425 to those behind it. */
class SenderTest {
  private static final Duration HOLD = Duration.ofMillis(50);
  private static final long VISIT = 2026010500000L;

  private final AtomicLong lastSaved = new AtomicLong();
  private final List<Long> tooEarly = new CopyOnWriteArrayList<>();
  private final StringWriter reported = new StringWriter();

  @Test
  void anUploadThatCameTooEarlyIsSentAgainOnlyOnceItsPredecessorIsSaved() throws Exception {
    send(1, 20);

    assertThat(reported.toString().lines())
        .isEqualTo(
            LongStream.rangeClosed(1, 20)
                .mapToObj(id -> "renumbered " + (VISIT + id) + " -> " + id)
                .toList());
    assertThat(tooEarly).isNotEmpty().doesNotHaveDuplicates();
  }

  @Test
  void aPredecessorThatNobodySendsEndsTheRun() {
    assertThatThrownBy(() -> send(5, 9))
        .isInstanceOf(Sender.OutOfTurn.class)
        .hasMessageContaining("it follows 4, and the last saved is 0");
    assertThat(tooEarly).containsExactly(5L);
  }

  @Test
  void aReceiptThatTheClusterCannotReadIsNoFaultOfTheExposure() {
    String answer = catchThrowable(() -> UploadReceipt.parse("receipt", "r9+later")).toString();
    assertThat(Receipts.none().withRemedy(new Outcome.Refused(400, answer)).message())
        .contains("earlier release");
  }

  private void send(long first, long last) throws IOException, InterruptedException {
    List<Step> steps =
        LongStream.rangeClosed(first, last)
            .mapToObj(
                id -> {
                  var group = new SpooledExposure(new ExposureStamp(VISIT + id, 61_000, Band.R), 0);
                  group.ownId = VISIT + id;
                  return new Step(group, id, id - 1);
                })
            .toList();
    try (FakeNode node = new FakeNode(this::answer);
        Client client =
            new Client(new Endpoints(List.of(node.url()), Optional.empty(), Optional.empty()))) {
      IngestOutput output =
          new IngestOutput(new PrintWriter(reported), new PrintWriter(Writer.nullWriter()));
      var to =
          new Delivery.Destination(
              Optional.of(client),
              0,
              new SurveyColumns(List.of(), List.of(), UnitsHistory.NONE),
              SurveyCamera.NONE,
              Receipts.none());
      new Sender(to, Duration.ofSeconds(30), true, IngestSettings.DEFAULT, output)
          .send(
              "saved",
              steps,
              step -> new Upload(step.id(), 61_000, "r", Upload.CSV, new byte[1]),
              (_, _) -> {});
    }
  }

  private void answer(HttpExchange exchange) throws IOException {
    String path = exchange.getRequestURI().getPath();
    long id = Long.parseLong(path.substring(path.lastIndexOf('/') + 1));
    if (id - 1 > lastSaved.get()) {
      tooEarly.add(id);
      byte[] body = ("{\"lastSaved\": " + lastSaved + "}").getBytes(UTF_8);
      FakeNode.answering(425, Map.of(), body).handle(exchange);
    } else {
      LockSupport.parkNanos(HOLD.toNanos());
      lastSaved.accumulateAndGet(id, Math::max);
      FakeNode.acknowledge(exchange);
    }
  }
}
