package skytile.serve.api;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import skytile.adql.TapSchema;
import skytile.alert.ObjectSchema;
import skytile.world.Allocation;

class XmlWriterTest {
  /** The collector stops every class of work, so a flood's garbage delays the live alerts. */
  @Test
  void aDocumentAllocatesASmallMultipleOfItsLength() {
    TapSchema tables = new TapSchema(ObjectSchema.PLAIN);
    int length = Vosi.tables(tables).length;
    assertThat(Allocation.of(() -> Vosi.tables(tables))).isLessThan(30L * length);
  }
}
