package skytile.simulation;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import skytile.alert.AlertColumns;
import skytile.alert.AlertField;
import skytile.alert.HeadReader;
import skytile.alert.ObjectRows;
import skytile.alert.Recipe;
import skytile.publish.objects.ObjectSearch;
import skytile.publish.objects.ObjectView;
import skytile.publish.objects.Question;
import skytile.sky.Ranges;

/** Asks for the objects that were seen again, over and over, and for each page on any server. */
final class Enquirer {
  /** Its rows are ids with their numbers of detections, and begin so far into the answer. */
  private record Page(
      long asOf, int offset, List<Map.Entry<Long, Long>> rows, long[] last, long count) {}

  private static final int PAGE_ROWS = 7;
  private static final Question QUESTION =
      new Question(
          Optional.of("nDetections > 1"), Optional.of("nDetections DESC"), Optional.empty());

  private final Site site;
  private final Supplier<Listener.Server> servers;
  private final List<Page> pages = new ArrayList<>();
  private long answeredAsOf;

  Enquirer(Site site, Supplier<Listener.Server> servers) {
    this.site = site;
    this.servers = servers;
    ask(Optional.empty());
  }

  boolean hasAnswerAsOf(long exposureId) {
    return answeredAsOf == exposureId;
  }

  /** Holds every page against all the survey's alerts. */
  void check(Collection<byte[]> alerts) {
    List<AlertColumns> all =
        alerts.stream()
            .map(it -> HeadReader.decode(Recipe.of(Recipe.NEWEST).schema(), it, 1))
            .toList();
    for (Page page : pages) {
      List<Map.Entry<Long, Long>> whole =
          all.stream()
              .filter(it -> it.longs(AlertField.EXPOSURE_ID)[0] <= page.asOf)
              .collect(groupingBy(it -> it.longs(AlertField.OBJECT_ID)[0], counting()))
              .entrySet()
              .stream()
              .filter(it -> it.getValue() > 1)
              .sorted(
                  Map.Entry.<Long, Long>comparingByValue()
                      .reversed()
                      .thenComparing(Map.Entry::getKey))
              .toList();
      int end = Math.min(whole.size(), page.offset + PAGE_ROWS);
      assertThat(page.count).as("the count as of " + page.asOf).isEqualTo(whole.size());
      assertThat(page.rows)
          .as("a page as of " + page.asOf)
          .isEqualTo(whole.subList(page.offset, end));
      assertThat(page.last.length == 0).as("whether it is the last").isEqualTo(end == whole.size());
    }
  }

  private void ask(Optional<Page> before) {
    Listener.Server server = servers.get();
    site.ask(
        server.machine(),
        _ ->
            server
                .gate()
                .get()
                .thenCompose(_ -> server.lookups().batches())
                .thenApply(now -> ObjectView.of(now, before.map(Page::asOf), Runnable::run))
                .thenCompose(view -> pageOf(view, before)),
        page -> {
          pages.add(page);
          answeredAsOf = page.last.length == 0 ? page.asOf : answeredAsOf;
          site.timeline.after(
              (page.last.length == 0 ? 20 : 3) * 100L * Timeline.MILLI,
              () -> ask(Optional.of(page).filter(it -> it.last.length > 0)));
        },
        failure -> {
          Site.expectPassing(failure);
          ask(before);
        });
  }

  private static CompletableFuture<Page> pageOf(ObjectView view, Optional<Page> before) {
    ObjectSearch search = new ObjectSearch(view, QUESTION, Ranges.wholeSky(), _ -> {});
    int offset = before.map(it -> it.offset + PAGE_ROWS).orElse(0);
    return search
        .find(before.map(Page::last).orElse(new long[0]), PAGE_ROWS)
        .thenCompose(
            hits ->
                view.rows(hits.ids())
                    .thenCombine(
                        search.count(),
                        (rows, count) ->
                            new Page(view.asOf(), offset, entries(rows), hits.last(), count)));
  }

  private static List<Map.Entry<Long, Long>> entries(ObjectRows rows) {
    long[] counts = rows.cells(rows.schema().indexOf("nDetections").orElseThrow());
    return IntStream.range(0, rows.size())
        .mapToObj(row -> Map.entry(rows.ids()[row], counts[row]))
        .toList();
  }
}
