package skytile.node.settings;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import skytile.cluster.Charter;
import skytile.cluster.ClusterMap;
import skytile.cluster.Member;
import skytile.cluster.Placement;
import skytile.deployment.ClusterFolder;
import skytile.world.BadInput;

class SettingsTest {
  @TempDir Path dir;

  @Test
  void defaultsFollowTheSizeOfTheCluster() {
    assertThat(local(1, Map.of()).charter()).isEqualTo(new Charter(10, 2, 64, 1));
    assertThat(local(12, Map.of()).charter()).isEqualTo(new Charter(10, 2, 256, 3));
    assertThat(local(100, Map.of()).charter()).isEqualTo(new Charter(10, 2, 512, 3));
    Settings mixed = local(3, Map.of("stream-only-nodes", "2", "zones", "east, west"));
    assertThat(mixed.charter().replicas()).isEqualTo(2);
    assertThat(mixed.members())
        .containsExactly(
            new Member(0, "127.0.0.1", 7400, "east", true),
            new Member(1, "127.0.0.1", 7410, "west", true),
            new Member(2, "127.0.0.1", 7420, "east", false));
  }

  @Test
  void aClusterFoundedOnThreeNodesGrowsEvenlyToAHundred() {
    Settings founder = local(3, Map.of());
    ClusterMap map = Placement.found(founder.charter(), founder.members());
    List<Member> members = new ArrayList<>(founder.members());
    while (members.size() < 100) {
      members.add(new Member(members.size(), "host", 7400, "", true));
      Placement placement = new Placement(members);
      List<Integer> voters = placement.voters(map.voters());
      map = map.withPlacement(voters, placement.replicas(map.charter(), voters, map.replicas()));

      double share = 3.0 * map.charter().shards() / members.size();
      assertThat(map.shardsByNode().values())
          .hasSameSizeAs(members)
          .allSatisfy(
              held -> assertThat((double) held.size()).isBetween(0.85 * share, 1.15 * share));
    }
  }

  @Test
  void aNodeKeepsToLoopbackOrElseSpeaksHttps() {
    assertThat(local(1, Map.of()).listenAt(1).getAddress().isLoopbackAddress()).isTrue();
    assertThat(local(1, Map.of()).url()).hasToString("http://127.0.0.1:7400");
    List<Address> machines =
        List.of(Address.parse("[2001:db8::1]:80"), Address.parse("b.example:1"));
    List<Settings> planned = new ClusterFolder(dir).draft(machines, Map.of());
    assertThat(planned.getFirst().url()).hasToString("https://[2001:db8::1]:80");
    assertThatThrownBy(() -> planned.getLast().with(Map.of("listen", "127.0.0.1")))
        .hasMessageContaining("Set listen=");
  }

  @Test
  void nodesOnLoopbackAddressesOfTheirOwnListenThere() {
    List<Address> hosts = List.of(Address.parse("127.0.0.1:7400"), Address.parse("127.0.0.2:7400"));
    Settings second = new ClusterFolder(dir).draft(hosts, Map.of()).getLast();
    assertThat(second.listenAt(1).getHostString()).isEqualTo("127.0.0.2");
    assertThatThrownBy(() -> second.with(Map.of("listen", "127.0.0.1")))
        .hasMessageContaining("Set listen=127.0.0.2");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          tile_order          | 9        | Did you mean 'tile-order'?
          max-backlog         | 9        | Did you mean 'max-backlog-exposures'?
          Replica             | 3        | Did you mean 'replicas'?
          xyzzy               | 3        | There are: cluster-id,
          tile-order          | 14       | from 0 to 13, not '14'
          match-radius-arcsec | NaN      | from 0.1 to 10
          match-radius-arcsec | 0.09     | from 0.1 to 10
          replicas            | 4        | only 3 nodes hold tiles
          stream-only-nodes   | 0,1,2    | no node to hold tiles
          stream-only-nodes   | 3        | nodes lists 3
          https               | yes      | true or false
          https-key           | key.pem  | set together
          kafka               | embeded  | 'embedded', or HOST:PORT
          kafka-topics        | snr > 5  | 'NAME: CONDITION'
          kafka-topics        | a: snr > 5; a: snr < 5 | 32 different names
          kafka-topics        | a: snrr > 5 | Did you mean snr?
          kafka-topics        | a: reliability > 0.5 | double quotes
          kafka-topics        | a: "reliability" > 0.5 AND snrr > 5 | Did you mean snr?
          marks-dir           | data/run | outside data-dir
          node-id             | 1        | cannot be given
          """)
  void aMistakeIsExplained(String key, String value, String explanation) {
    assertThatThrownBy(() -> local(3, Map.of(key, value)))
        .isInstanceOf(BadInput.class)
        .hasMessageContaining(explanation);
  }

  @Test
  void aFileReadsTheSameAfterAnEditorHasSavedIt() throws IOException {
    Settings written = local(3, Map.of("data-dir", "/données/a b\\c"));
    written.write();
    String text = Files.readString(written.file());
    Files.writeString(
        written.file(), "\uFEFF" + text.replace("\n", " \r\n\r\n").replace("=", " = "));
    assertThat(Settings.read(written.file()).values()).isEqualTo(written.values());
    Files.writeString(written.file(), text + "tile-order=9\n");
    assertThatThrownBy(() -> Settings.read(written.file()))
        .hasMessageContaining("'tile-order' is set twice");
  }

  @Test
  void everySettingIsInTheManual() throws IOException {
    assertThat(Files.readString(Path.of("docs/reference/settings.md")))
        .contains(Setting.all().stream().map(each -> "`" + each.key() + "`").toList());
  }

  /** {@code cluster up} compares values to tell whether a running node's settings would change. */
  @Test
  void everySettingsValueEqualsAnotherFromTheSameText() {
    List<String> texts =
        List.of("5", "true", "a:7400", "bright: snr > 5", "1-2-3-4-5", "10.0.0.0/8", "embedded");
    for (Setting<?> setting : Setting.all()) {
      List<String> valid =
          Stream.concat(texts.stream(), Stream.ofNullable(setting.fallback()))
              .filter(text -> catchThrowable(() -> setting.parse(text)) == null)
              .toList();
      assertThat(valid)
          .as(setting.key())
          .isNotEmpty()
          .allSatisfy(text -> assertThat(setting.parse(text)).isEqualTo(setting.parse(text)));
    }
    assertThat(Setting.KAFKA_TOPICS.parse("bright: snr > 5"))
        .isNotEqualTo(Setting.KAFKA_TOPICS.parse("bright: snr > 6"));
  }

  private Settings local(int nodes, Map<String, String> chosen) {
    List<Address> addresses =
        IntStream.range(0, nodes).mapToObj(id -> new Address("127.0.0.1", 7400 + 10 * id)).toList();
    return new ClusterFolder(dir).draft(addresses, chosen).getFirst();
  }
}
