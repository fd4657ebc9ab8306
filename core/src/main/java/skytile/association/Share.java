package skytile.association;

import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import skytile.association.Calibration.Shifted;
import skytile.association.Calibration.Trial;
import skytile.sky.Cone;

/**
 * One owner's pieces of an exposure. Each step is a function of values that gives the next, and
 * works on the pieces side by side. Answers are in the order of the pieces.
 */
public final class Share {
  private record Draft(
      Piece piece, Detections detections, KnownObjects objects, Optional<OwnedPiece> measured) {}

  private final List<Piece> pieces;
  private final List<Detections> detections;
  private final Scale scale;
  private final Rule rule;
  private final SearchArea area;

  public Share(List<Piece> pieces, double radiusArcsec, int recipe) {
    rule = Rule.ofRecipe(recipe);
    this.pieces = pieces;
    scale = Scale.ofRadius(radiusArcsec);
    detections = Chunks.map(pieces, piece -> new Detections(piece.rows(), scale));
    area = SearchAreas.around(detections, scale.radians(Scale.REACH));
  }

  /** As {@link Association#area}. It reaches into other owners' tiles. */
  public SearchArea area() {
    return area;
  }

  /** As {@link Association#thinned}. */
  public KnownObjects thinned(KnownObjects objects) {
    return Association.thinned(objects, detections, scale);
  }

  /**
   * Works ahead, while earlier exposures are still being decided.
   *
   * @param stored at least the area's objects in this owner's tiles, and none of any other tile
   * @param unsettled where those exposures lie. It only saves work that would be done again
   */
  public Loaded load(KnownObjects stored, List<Cone> unsettled) {
    return new Loaded(
        Chunks.map(
            IntStream.range(0, pieces.size()).boxed().toList(),
            at -> {
              Piece piece = pieces.get(at);
              Detections rows = detections.get(at);
              KnownObjects own = stored.between(piece.fromId(), piece.toId());
              return new Draft(
                  piece,
                  rows,
                  own,
                  unsettled.stream().anyMatch(rows::areWithin)
                      ? Optional.empty()
                      : Optional.of(new OwnedPiece(piece, rows, own, scale, rule)));
            }));
  }

  /** With the objects as some earlier exposure left them. */
  public final class Loaded {
    private final List<Draft> drafts;

    private Loaded(List<Draft> drafts) {
      this.drafts = drafts;
    }

    /** Measures, given what each exposure since has added in this owner's tiles. */
    public Measured measure(List<KnownObjects> addedSince) {
      return new Measured(Chunks.map(drafts, draft -> measure(draft, addedSince)));
    }

    private OwnedPiece measure(Draft draft, List<KnownObjects> addedSince) {
      Piece piece = draft.piece();
      KnownObjects change =
          addedSince.stream()
              .map(added -> area.select(added.between(piece.fromId(), piece.toId())))
              .reduce(KnownObjects.NONE, KnownObjects::plus);
      return draft
          .measured()
          .filter(_ -> change.size() == 0)
          .orElseGet(
              () ->
                  new OwnedPiece(
                      piece, draft.detections(), draft.objects().plus(change), scale, rule));
    }
  }

  /** With the objects as the exposure just before left them. */
  public static final class Measured {
    private final List<OwnedPiece> pieces;

    private Measured(List<OwnedPiece> pieces) {
      this.pieces = pieces;
    }

    public List<Piece.Measured> answers() {
      return pieces.stream().map(OwnedPiece::measured).toList();
    }

    public List<Shifted> measureAgain(Trial trial) {
      return Chunks.map(pieces, piece -> piece.measureAgain(trial));
    }

    public Settled settle(Fit fit) {
      return new Settled(Chunks.map(pieces, piece -> piece.settle(fit)));
    }
  }

  /** With all verdicts but the seam's. */
  public static final class Settled {
    private final List<OwnedPiece.Settlement> pieces;

    private Settled(List<OwnedPiece.Settlement> pieces) {
      this.pieces = pieces;
    }

    public List<Piece.Settled> answers() {
      return pieces.stream().map(OwnedPiece.Settlement::answer).toList();
    }

    /** What those verdicts add to their objects, all of which are in this owner's tiles. */
    public KnownObjects added(long exposureId) {
      return KnownObjects.sum(Chunks.map(pieces, piece -> piece.added(exposureId)));
    }
  }
}
