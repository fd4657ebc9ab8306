package skytile.peer;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.DataOutputStream;
import java.io.IOException;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Arrays;
import java.util.List;
import org.postgresql.PGConnection;
import org.postgresql.copy.PGCopyOutputStream;
import skytile.sky.Healpix;
import skytile.sky.Position;

/**
 * One connection, and all of the peer's SQL. A light curve is kept as encoded detections, in rows
 * that each hold those that begin within one span of its bytes. With a span of 1, that is a row for
 * each detection, which is only ever inserted and is read from a covering index.
 */
final class DatabaseSession implements AutoCloseable {
  static final double RADIUS_ARCSEC = 2;
  static final long NO_OBJECT = -1;

  private static final String MATCH =
      """
      SELECT d.n, o.id, q3c_sindist(d.ra, d.dec, o.ra, o.dec)
      FROM unnest(?::float8[], ?::float8[]) WITH ORDINALITY d(ra, dec, n), object o
      WHERE q3c_join(d.ra, d.dec, o.ra, o.dec, %s::float8 / 3600)
      """
          .formatted(RADIUS_ARCSEC);
  private static final String READ =
      """
      SELECT (SELECT string_agg(records, '')
              FROM (SELECT records FROM history WHERE object_id = id ORDER BY span) h)
      FROM unnest(?::int8[]) id
      """;
  private static final String EXTEND =
      """
      INSERT INTO history SELECT * FROM unnest(?::int8[], ?::int4[], ?::bytea[])
      ON CONFLICT (object_id, span) DO UPDATE SET records = history.records || excluded.records
      """;

  /** Detections that go at this offset in an object's light curve. At 0, they found it. */
  record Piece(long objectId, int offset, byte[] records) {}

  private final Connection connection;
  private final int spanBytes;
  private final PreparedStatement match;
  private final PreparedStatement read;
  private final PreparedStatement extend;

  DatabaseSession(Connection connection, int spanBytes) throws SQLException {
    this.connection = connection;
    this.spanBytes = spanBytes;
    match = connection.prepareStatement(MATCH);
    read = connection.prepareStatement(READ);
    extend = connection.prepareStatement(EXTEND);
  }

  void createTables() throws SQLException {
    execute("CREATE EXTENSION q3c");
    execute("CREATE TABLE object (id int8 NOT NULL, ra float8 NOT NULL, dec float8 NOT NULL)");
    // Room in the page lets a row grow without a new index entry.
    execute(
        "CREATE TABLE history (object_id int8 NOT NULL, span int4 NOT NULL, records bytea NOT NULL)"
            + (spanBytes == 1 ? "" : " WITH (fillfactor = 60)"));
    execute("ALTER TABLE history ALTER records SET STORAGE PLAIN");
  }

  void createIndexes() throws SQLException {
    execute("CREATE INDEX place ON object (q3c_ang2ipix(ra, dec))");
    execute("CLUSTER object USING place");
    execute(
        "CREATE UNIQUE INDEX ON history (object_id, span)"
            + (spanBytes == 1 ? " INCLUDE (records) WITH (fillfactor = 80)" : ""));
    execute("VACUUM (FREEZE, ANALYZE) object, history");
  }

  void vacuum() throws SQLException {
    execute("VACUUM (INDEX_CLEANUP OFF) object, history");
  }

  void checkpoint() throws SQLException {
    execute("CHECKPOINT");
  }

  /** For each place, the nearest object within the radius, or {@link #NO_OBJECT}. */
  long[] nearest(double[] ra, double[] dec) throws SQLException {
    long[] ids = new long[ra.length];
    double[] least = new double[ra.length];
    Arrays.fill(ids, NO_OBJECT);
    match.setObject(1, ra);
    match.setObject(2, dec);
    try (ResultSet pairs = match.executeQuery()) {
      while (pairs.next()) {
        int i = (int) pairs.getLong(1) - 1;
        double distance = pairs.getDouble(3);
        if (ids[i] == NO_OBJECT || distance < least[i]) {
          ids[i] = pairs.getLong(2);
          least[i] = distance;
        }
      }
    }
    return ids;
  }

  /** The light curves of known objects, in the order asked for. */
  byte[][] curves(long[] objectIds) throws SQLException {
    byte[][] curves = new byte[objectIds.length][];
    read.setObject(1, objectIds);
    try (ResultSet rows = read.executeQuery()) {
      for (int i = 0; rows.next(); i++) {
        curves[i] = rows.getBytes(1);
      }
    }
    return curves;
  }

  /** Saves an exposure's pieces, at most one for an object, in one transaction. */
  void append(List<Piece> pieces) throws SQLException, IOException {
    connection.setAutoCommit(false);
    if (spanBytes == 1) {
      insert(pieces);
    } else {
      insert(pieces.stream().filter(piece -> piece.offset == 0).toList());
      List<Piece> later = pieces.stream().filter(piece -> piece.offset > 0).toList();
      extend.setObject(1, later.stream().mapToLong(Piece::objectId).toArray());
      extend.setObject(2, later.stream().mapToInt(piece -> piece.offset / spanBytes).toArray());
      extend.setObject(3, later.stream().map(Piece::records).toArray(byte[][]::new));
      extend.executeUpdate();
    }
    connection.commit();
    connection.setAutoCommit(true);
  }

  /** Saves pieces that each begin a span. */
  void insert(List<Piece> pieces) throws SQLException, IOException {
    try (DataOutputStream out = copyInto("object")) {
      for (Piece piece : pieces) {
        if (piece.offset == 0) {
          Position anchor = Healpix.centre(piece.objectId);
          beginRow(out, piece);
          out.writeInt(Double.BYTES);
          out.writeDouble(anchor.raDeg());
          out.writeInt(Double.BYTES);
          out.writeDouble(anchor.decDeg());
        }
      }
    }
    try (DataOutputStream out = copyInto("history")) {
      for (Piece piece : pieces) {
        beginRow(out, piece);
        out.writeInt(Integer.BYTES);
        out.writeInt(piece.offset / spanBytes);
        out.writeInt(piece.records.length);
        out.write(piece.records);
      }
    }
  }

  private DataOutputStream copyInto(String table) throws SQLException, IOException {
    String copy = "COPY " + table + " FROM STDIN (FORMAT binary)";
    DataOutputStream out =
        new DataOutputStream(new PGCopyOutputStream(connection.unwrap(PGConnection.class), copy));
    out.write("PGCOPY\n\377\r\n\0".getBytes(ISO_8859_1));
    out.writeLong(0); // no flags, and no extension
    return out;
  }

  private static void beginRow(DataOutputStream out, Piece piece) throws IOException {
    out.writeShort(3);
    out.writeInt(Long.BYTES);
    out.writeLong(piece.objectId);
  }

  private void execute(String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }

  @Override
  public void close() throws SQLException {
    connection.close();
  }
}
