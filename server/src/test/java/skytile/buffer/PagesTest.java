package skytile.buffer;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import skytile.world.Await;

class PagesTest {
  @Test
  void aPageCountsUntilItsLastReleaseOrUntilNobodyCanReleaseIt() throws Exception {
    Pages pages = new Pages();
    Slab held = pages.take().retain();
    assertThat(pages.take().capacity()).isEqualTo(Pages.BYTES);
    held.release();

    Await.until(
        "the forgotten page is free",
        () -> {
          System.gc();
          return pages.takenBytes() < 2 * Pages.BYTES;
        });
    assertThat(pages.takenBytes()).isEqualTo(Pages.BYTES);
    held.release();
    assertThat(pages.takenBytes()).isZero();
  }
}
