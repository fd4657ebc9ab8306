package skytile.publish.objects;

import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import skytile.alert.ObjectSchema;
import skytile.catalog.CatalogLabel;
import skytile.catalog.CatalogShelf;
import skytile.catalog.Catalogs;
import skytile.filter.ObjectFilter;
import skytile.filter.ObjectNames;
import skytile.filter.ObjectOrder;
import skytile.sky.Cone;
import skytile.sky.Position;

/**
 * What is asked of the objects, in words that each owner compiles for itself.
 *
 * @param catalogs those that the condition names
 */
public record Question(
    Optional<String> where,
    Optional<String> orderBy,
    Optional<Circle> circle,
    List<CatalogLabel> catalogs) {
  public Question(Optional<String> where, Optional<String> orderBy, Optional<Circle> circle) {
    this(where, orderBy, circle, List.of());
  }

  /** A cone that the anchors must lie in. */
  public record Circle(double raDeg, double decDeg, double radiusArcsec) {
    public Position centre() {
      return new Position(raDeg, decDeg);
    }

    public Cone cone() {
      return new Cone(centre().vector(), radiusArcsec);
    }

    private String condition() {
      return "cone(%s, %s, %s)".formatted(raDeg, decDeg, radiusArcsec);
    }
  }

  /** A row must pass all the filters. */
  record Compiled(List<ObjectFilter> filters, ObjectOrder order) {}

  public boolean isPlainCone() {
    return circle.isPresent() && where.isEmpty() && orderBy.isEmpty();
  }

  /** Whether release 4.1 marks its pages of this question, which a client may bring here. */
  public boolean wasReadOtherwise() {
    return Stream.concat(where.stream(), orderBy.stream())
        .anyMatch(Pattern.compile("(?i)\\b(log10|power)\\b").asPredicate());
  }

  /** Pages are marked with it, so without catalogues it must stay what release 4.1 made it. */
  public String wording() {
    return "Question[where=%s, orderBy=%s, circle=%s]".formatted(where, orderBy, circle)
        + catalogs.stream().map(CatalogLabel::hash).collect(Collectors.joining());
  }

  Compiled compile(ObjectSchema schema, CatalogShelf shelf) {
    ObjectNames names =
        new ObjectNames(schema, circle.map(Circle::centre), new Catalogs(catalogs, shelf));
    return new Compiled(
        Stream.concat(where.stream(), circle.map(Circle::condition).stream())
            .map(text -> new ObjectFilter(names, text))
            .toList(),
        new ObjectOrder(names, orderBy));
  }
}
