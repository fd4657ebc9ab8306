package skytile.serve.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import org.junit.jupiter.api.Test;
import skytile.adql.TapSchema;
import skytile.alert.ObjectSchema;

class XmlWriterTest {
  /** The collector stops every class of work, so a flood's garbage delays the live alerts. */
  @Test
  void aDocumentAllocatesASmallMultipleOfItsLength() {
    TapSchema tables = new TapSchema(ObjectSchema.PLAIN);
    var thread = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    var _ = Vosi.tables(tables);
    long before = thread.getCurrentThreadAllocatedBytes();
    int length = Vosi.tables(tables).length;
    assertThat(thread.getCurrentThreadAllocatedBytes() - before).isLessThan(30L * length);
  }
}
