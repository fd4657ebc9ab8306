package skytile.serve.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.LinkedHashMap;
import java.util.List;
import org.junit.jupiter.api.Test;

class JsonTest {
  @Test
  void equalMapsGiveTheSameBytesWhateverTheirOwnOrder() {
    var map = new LinkedHashMap<String, Integer>();
    map.put("units", 2);
    map.put("columns", 1);
    byte[] body = Response.json(200, List.of(map, map.reversed())).body();
    assertThat(new String(body, UTF_8))
        .isEqualTo("[{\"columns\":1,\"units\":2},{\"columns\":1,\"units\":2}]");
  }
}
