package skytile.serve.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.SaslAuthenticationException;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.SaslAuthenticateRequestData;
import org.apache.kafka.common.message.SaslAuthenticateResponseData;
import org.apache.kafka.common.message.SaslHandshakeRequestData;
import org.apache.kafka.common.message.SaslHandshakeResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.SaslHandshakeRequest;
import org.apache.kafka.common.security.plain.PlainLoginModule;
import org.apache.kafka.common.security.scram.ScramCredential;
import org.apache.kafka.common.security.scram.ScramLoginModule;
import org.apache.kafka.common.security.scram.internals.ScramFormatter;
import org.apache.kafka.common.security.scram.internals.ScramMechanism;
import org.apache.kafka.common.security.scram.internals.ScramMessages.ClientFinalMessage;
import org.apache.kafka.common.security.scram.internals.ScramMessages.ClientFirstMessage;
import org.apache.kafka.common.security.scram.internals.ScramMessages.ServerFirstMessage;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skytile.cluster.security.Authority;
import skytile.cluster.security.NodeIdentity;
import skytile.cluster.security.Tls;
import skytile.limit.GroupAllowance;
import skytile.publish.topic.TopicDefinition;
import skytile.world.BadInput;

/**
 * SASL and TLS. The logins are "fink" and "lasair", whose passwords are their names and "-token".
 */
class KafkaLoginTest {
  private static final TopicPartition FIRST = new TopicPartition("alerts", 0);

  private final MadeUpSurvey survey = new MadeUpSurvey();

  @ParameterizedTest
  @ValueSource(strings = {"PLAIN", "SCRAM-SHA-256", "SCRAM-SHA-512"})
  void bothClientsReadOverTlsWithTheRightPasswordOnly(String mechanism, @TempDir Path folder)
      throws Exception {
    survey.expose(100, 3000);
    NodeIdentity identity = Authority.create(folder).issue(0, List.of(), folder);
    var tls = Optional.of(Tls.https(identity.certificate(), identity.key()));
    String authority = identity.ca().toString();
    try (var fronts =
        new TestFronts(1, survey, survey, TestFronts::usualLimits, tls, KafkaLoginTest::known)) {
      for (String name : List.of("fink", "lasair", "nobody")) {
        Map<String, Object> settings = login(mechanism, name, "fink-token");
        settings.put("security.protocol", "SASL_SSL");
        settings.put("ssl.truststore.type", "PEM");
        settings.put("ssl.truststore.location", authority);
        try (var consumer = fronts.consumer(settings)) {
          if (name.equals("fink")) {
            consumer.assign(TestFronts.partitionsOf(TopicDefinition.ALERTS));
            assertThat(new ConsumedRecords().readToEnd(consumer).values(0))
                .isEqualTo(survey.values(0, 8, 1));
          } else {
            assertThatThrownBy(consumer::listTopics)
                .isInstanceOf(SaslAuthenticationException.class);
          }
        }
      }
      Stream<String> settings =
          Stream.of(
              "security.protocol=SASL_SSL",
              "ssl.ca.location=" + authority,
              "sasl.mechanism=" + mechanism,
              "sasl.username=fink",
              "sasl.password=fink-token");
      String[] arguments =
          Stream.concat(
                  settings.flatMap(it -> Stream.of("-X", it)), Stream.of("-C", "-t", "alerts"))
              .toArray(String[]::new);
      assertThat(Kcat.toEnd(fronts.addresses(), arguments)).hasSize(100);
    }
  }

  @Test
  void noLoginSeesOrChangesTheGroupsOfAnother() throws Exception {
    try (TestFronts fronts = plain()) {
      List<Map<String, Object>> users =
          List.of(
              login("PLAIN", "fink", "fink-token"),
              login("SCRAM-SHA-256", "lasair", "lasair-token"),
              new HashMap<>());
      for (int user = 0; user < users.size(); user++) {
        try (Admin admin = fronts.admin(users.get(user))) {
          assertThat(admin.listGroups().all().get()).isEmpty();
          for (String group : List.of("g", "fink/g")) {
            var offsets = Map.of(FIRST, new OffsetAndMetadata(user));
            admin.alterConsumerGroupOffsets(group, offsets).all().get();
          }
        }
      }
      for (int user = 0; user < users.size(); user++) {
        users.get(user).put("group.id", "g");
        try (var consumer = fronts.consumer(users.get(user))) {
          assertThat(consumer.committed(Set.of(FIRST)).get(FIRST).offset()).isEqualTo(user);
        }
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"\0fink\0wrong", "\0fink\0", "lasair\0fink\0fink-token", "", "\0\0\0"})
  void aFailedLoginIsServedNothing(String token) throws Exception {
    try (TestFronts fronts = plain();
        var client = new RawKafkaClient(fronts.port(0))) {
      client.ask(handshake(), 1, SaslHandshakeResponseData.class);
      var attempt = new SaslAuthenticateRequestData().setAuthBytes(token.getBytes(UTF_8));
      assertThat(client.ask(attempt, 2, SaslAuthenticateResponseData.class).errorCode())
          .isEqualTo(Errors.SASL_AUTHENTICATION_FAILED.code());

      client.send(RawKafkaClient.bytesOf(new MetadataRequestData(), 12));
      assertThat(client.isClosedUnanswered()).isTrue();
    }
  }

  @Test
  void anOldClientSendsItsTokenWithNoHeader() throws Exception {
    try (TestFronts fronts = plain();
        var client = new RawKafkaClient(fronts.port(0))) {
      client.ask(handshake(), 0, SaslHandshakeResponseData.class);
      client.send("fink\0fink\0fink-token".getBytes(UTF_8));

      assertThat(client.receive().remaining()).isZero();
      assertThat(client.ask(new MetadataRequestData(), 12, MetadataResponseData.class).brokers())
          .hasSize(1);
    }
  }

  @Test
  void noSpoiltMessageOfScramLogsInOrFailsOtherwise() throws Exception {
    ScramMechanism mechanism = ScramMechanism.SCRAM_SHA_256;
    ScramFormatter hashes = new ScramFormatter(mechanism);
    KafkaLogins.Login fink = known("fink", mechanism).orElseThrow();
    ScramCredential credential = fink.credential();
    byte[] salted = hashes.saltedPassword("fink-token", credential.salt(), credential.iterations());
    var handshake = new SaslHandshakeRequestData().setMechanism(mechanism.mechanismName());
    SplittableRandom random = new SplittableRandom(1);
    for (int round = 0; round < 3000; round++) {
      SaslLogin login =
          new SaslLogin((name, _) -> Optional.of(fink).filter(_ -> name.equals("fink")));
      login.begin(new SaslHandshakeRequest(handshake, (short) 1));
      var opening = new ClientFirstMessage("fink", "nonce", Map.of());
      var challenged =
          login.answer(round % 3 == 1 ? spoil(random, opening.toBytes()) : opening.toBytes());
      if (challenged.errorCode() == Errors.NONE.code()) {
        var challenge = new ServerFirstMessage(challenged.authBytes());
        var last = new ClientFinalMessage("n,,".getBytes(UTF_8), challenge.nonce());
        last.proof(hashes.clientProof(salted, opening, challenge, last));
        login.answer(round % 3 == 2 ? spoil(random, last.toBytes()) : last.toBytes());
      }
      if (round % 3 == 0) {
        assertThat(login.name()).isEqualTo("fink");
      } else {
        assertThatThrownBy(login::name).as("round %s", round).isInstanceOf(BadInput.class);
      }
    }
  }

  /** It spares the last two bytes, which hold Base64's padding and may change with no effect. */
  private static byte[] spoil(SplittableRandom random, byte[] message) {
    int at = random.nextInt(message.length - 2);
    message[at] = (byte) (message[at] ^ random.nextInt(1, 256));
    return random.nextBoolean() ? message : Arrays.copyOf(message, at);
  }

  private TestFronts plain() {
    return new TestFronts(
        1, survey, survey, TestFronts::usualLimits, Optional.empty(), KafkaLoginTest::known);
  }

  private static SaslHandshakeRequestData handshake() {
    return new SaslHandshakeRequestData().setMechanism("PLAIN");
  }

  private static Map<String, Object> login(String mechanism, String name, String password) {
    Class<?> module = mechanism.equals("PLAIN") ? PlainLoginModule.class : ScramLoginModule.class;
    String jaas =
        "%s required username=\"%s\" password=\"%s\";".formatted(module.getName(), name, password);
    return new HashMap<>(
        Map.of(
            "security.protocol", "SASL_PLAINTEXT",
            "sasl.mechanism", mechanism,
            "sasl.jaas.config", jaas));
  }

  private static Optional<KafkaLogins.Login> known(String name, ScramMechanism mechanism) {
    GroupAllowance group = new GroupAllowance(name);
    group.limit(10, Optional.empty());
    try {
      return Optional.of(new ScramFormatter(mechanism).generateCredential(name + "-token", 4096))
          .filter(_ -> Set.of("fink", "lasair").contains(name))
          .map(it -> new KafkaLogins.Login(group, it));
    } catch (NoSuchAlgorithmException e) {
      throw new AssertionError(e);
    }
  }
}
