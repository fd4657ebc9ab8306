package skytile.deployment;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.StringReader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import skytile.node.KernelSettings;
import skytile.node.settings.Address;
import skytile.node.settings.Setting;
import skytile.node.settings.Settings;

/** The files that ship beside the jars agree with the code. */
class ShippedFilesTest {
  @Test
  void theUnitWaitsForTheDiskThatHoldsTheData() throws IOException {
    Path file = Path.of(find("deploy/skytile.service", "--settings (.*)"));
    Settings planned =
        new ClusterFolder(Path.of("unused"))
            .draft(List.of(Address.parse("127.0.0.1:7400")), Map.of())
            .getFirst();
    Path data = new Settings(file, planned.values()).path(Setting.DATA_DIR);

    assertThat(find("deploy/skytile.service", "RequiresMountsFor=(.*)").split(" ", -1))
        .contains(data.toString());
  }

  @Test
  void aRelaysCacheListensOnlyWhereItsProxyLooksForIt() throws IOException {
    assertThat(find("deploy/relay-varnish.conf", " -a (\\S+)"))
        .isEqualTo(find("deploy/relay.conf", "server (127.0.0.1:6081)"));
    assertThat(Path.of("docs/subscribers/mirror.md"))
        .content()
        .contains("deploy/relay-varnish.conf");
  }

  @Test
  void thePythonPackageHasTheVersionOfTheJars() throws IOException {
    assertThat(find("python/pyproject.toml", "\nversion = \"(.*)\""))
        .isEqualTo(find("pom.xml", "<revision>(.*)</revision>"));
  }

  @Test
  void aNodeAsksForJustWhatTheKernelSettingsGive(@TempDir Path sysctls) throws IOException {
    Path ipv4 = Files.createDirectories(sysctls.resolve("net/ipv4"));
    Files.writeString(ipv4.resolve("tcp_congestion_control"), "cubic\n");
    Files.writeString(ipv4.resolve("tcp_wmem"), "4096\t16384\t4194304\n");
    assertThat(KernelSettings.missing(sysctls))
        .hasSize(2)
        .contains("net.ipv4.tcp_congestion_control is cubic, and should be bbr");

    Properties shipped = new Properties();
    shipped.load(new StringReader(Files.readString(Path.of("deploy/90-skytile.conf"))));
    for (String name : shipped.stringPropertyNames()) {
      Files.writeString(sysctls.resolve(name.replace('.', '/')), shipped.getProperty(name));
    }
    assertThat(KernelSettings.missing(sysctls)).isEmpty();
  }

  @Test
  void theLauncherGivesJavaUtf8FileNamesAndLatinDigitsWithNoLocale(@TempDir Path dir)
      throws Exception {
    Files.copy(Path.of("skytile"), dir.resolve("skytile"), StandardCopyOption.COPY_ATTRIBUTES);
    Files.copy(
        Path.of("scripts/find-jdk.sh"),
        Files.createDirectory(dir.resolve("scripts")).resolve("find-jdk.sh"));
    ProcessBuilder cron = new ProcessBuilder(dir + "/skytile").redirectErrorStream(true);
    cron.environment().keySet().retainAll(List.of("PATH"));
    cron.environment().put("JAVA_HOME", System.getProperty("java.home"));
    cron.environment().put("JAVA_TOOL_OPTIONS", "-Duser.language=ar -Duser.country=EG");
    cron.environment().put("SKYTILE_JAVA_OPTS", "-XshowSettings:properties -version");
    assertThat(cron.start().getInputStream())
        .asString(StandardCharsets.UTF_8)
        .contains("sun.jnu.encoding = UTF-8", "user.language = en");
  }

  private static String find(String file, String pattern) throws IOException {
    String text = Files.readString(Path.of(file));
    return Pattern.compile(pattern).matcher(text).results().findFirst().orElseThrow().group(1);
  }
}
