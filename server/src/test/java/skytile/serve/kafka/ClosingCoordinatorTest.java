package skytile.serve.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.AbstractList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import org.apache.kafka.common.message.ListGroupsRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestTopic;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestGroup;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestTopics;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.protocol.MessageUtil;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.RequestContext;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import skytile.publish.topic.FutureWaits;
import skytile.serve.coordinator.ConsumerGroups;
import skytile.serve.coordinator.RunningCoordinator;
import skytile.world.Await;

class ClosingCoordinatorTest {
  private static final short VERSION = 3;

  private final MadeUpSurvey survey = new MadeUpSurvey();
  private final TestFronts fronts = new TestFronts(1, survey, survey, TestFronts::usualLimits);
  private final KafkaFront front = fronts.front(0);
  private final CompletableFuture<Void> released = new CompletableFuture<>();

  @AfterEach
  void close() {
    released.complete(null);
    fronts.close();
  }

  static Stream<ApiMessage> requests() {
    var offsets =
        new OffsetCommitRequestTopic()
            .setName("alerts")
            .setPartitions(List.of(new OffsetCommitRequestPartition()));
    return Stream.of(
        new OffsetCommitRequestData().setGroupId("g").setTopics(List.of(offsets)),
        new OffsetFetchRequestData().setGroupId("g"),
        new SyncGroupRequestData().setGroupId("g").setMemberId("m"),
        new ListGroupsRequestData());
  }

  @ParameterizedTest
  @MethodSource("requests")
  void aRequestThatIsStillQueuedIsToldToTryAgain(ApiMessage request) throws Exception {
    Await.until("a coordinator", () -> front.groups().coordinator().isPresent());
    RunningCoordinator coordinator = front.groups().coordinator().orElseThrow();
    holdItsThread(coordinator);
    var answers =
        new GroupAnswers(
            front, contextOf(request), "", new CompletableFuture<>(), Duration.ofHours(1));
    var decoded = KafkaRequest.decode(ByteBuffer.wrap(RawKafkaClient.bytesOf(request, VERSION)));
    var answer = new FutureTask<>(() -> answers.answer(decoded));
    Thread client = Thread.ofPlatform().daemon().start(answer);
    Await.until("its place in the queue", () -> isIn(client, "LoginsGroups.await"));

    Thread closer = Thread.ofPlatform().daemon().start(coordinator::close);
    Await.until(
        "the queue's end",
        () ->
            isIn(closer, "MultiThreadedEventProcessor.close")
                && closer.getState() == Thread.State.WAITING);
    released.complete(null);

    var bytes = MessageUtil.toByteBufferAccessor(answer.get(), VERSION);
    ApiKeys key = ApiKeys.forId(request.apiKey());
    assertThat(AbstractResponse.parseResponse(key, bytes, VERSION).errorCounts())
        .containsOnlyKeys(
            key == ApiKeys.LIST_GROUPS
                ? Errors.COORDINATOR_LOAD_IN_PROGRESS
                : Errors.NOT_COORDINATOR);
  }

  /** By a request whose partitions cannot be read until the test lets them. */
  private void holdItsThread(RunningCoordinator coordinator) throws InterruptedException {
    CompletableFuture<Void> held = new CompletableFuture<>();
    Thread test = Thread.currentThread();
    List<Integer> partitions =
        new AbstractList<>() {
          @Override
          public Integer get(int index) {
            if (!Thread.currentThread().equals(test)) {
              held.complete(null);
              released.join();
            }
            return 0;
          }

          @Override
          public int size() {
            return 1;
          }
        };
    var topic = new OffsetFetchRequestTopics().setName("alerts").setPartitionIndexes(partitions);
    var group = new OffsetFetchRequestGroup().setGroupId("/other").setTopics(List.of(topic));
    Await.until(
        "a coordinator that has loaded",
        () -> {
          var fetched =
              coordinator
                  .service()
                  .fetchOffsets(contextOf(new OffsetFetchRequestData()), group, false);
          FutureWaits.forAny(List.of(fetched, held), Duration.ofMinutes(1).toNanos());
          return held.isDone();
        });
  }

  private static RequestContext contextOf(ApiMessage request) {
    return ConsumerGroups.contextOf(
        RawKafkaClient.header(request, VERSION), InetAddress.getLoopbackAddress());
  }

  private static boolean isIn(Thread thread, String method) {
    return Arrays.stream(thread.getStackTrace()).anyMatch(it -> it.toString().contains(method));
  }
}
