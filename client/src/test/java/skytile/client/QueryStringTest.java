package skytile.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;

class QueryStringTest {
  @Test
  void aReceiptTakesNoMoreRoomInARequestThanItsText() {
    assertThat(QueryString.encode(Map.of("receipt", "r4-0a.withdrawal~1~0-3_7")))
        .isEqualTo("receipt=r4-0a.withdrawal~1~0-3_7");
    assertThat(QueryString.encode(Map.of("where", "%7E&"))).isEqualTo("where=%257E%26");
  }
}
