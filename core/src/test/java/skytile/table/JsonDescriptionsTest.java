package skytile.table;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class JsonDescriptionsTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'name':'%1$s','doc':'%2$s'}",
        "{'doc':'%2$s','type':['null','double'],'name':'%1$s'}",
        "{'metadata':{'comment':'%2$s'},'name':'%1$s'}"
      })
  void aDescriptionIsOfItsColumnWhereverTheNameStands(String field) {
    String fields =
        field.formatted("flux", "PSF fit [uJy]") + "," + field.formatted("sky", "its flux in ADU");
    FileText text = new FileText();
    text.addNote("schema", ("{'fields':[" + fields + "],'name':'D'}").replace('\'', '"'));
    assertThat(text.claimsOf("flux").against(Doubt.FLUX_UNIT, 1)).isPresent();
    assertThat(text.claimsOf("flux").against(Doubt.FLUX_UNIT, 1000)).isEmpty();
    assertThat(text.claims().isEmpty()).isTrue();
  }
}
