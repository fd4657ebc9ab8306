package skytile.store.shard;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.SortedMap;
import java.util.TreeMap;
import org.apache.avro.io.BinaryData;
import org.apache.commons.lang3.ArrayUtils;
import skytile.exposure.Slice;
import skytile.exposure.Visit;
import skytile.store.index.IndexNode;
import skytile.store.layer.Run;
import skytile.store.migration.runs.PlainRun;
import skytile.wire.Checksum;
import skytile.world.Disk;

/** Writes shard 0 as release 1 did, with one run for each slice and one leaf for each table. */
final class Format1Shard {
  private Format1Shard() {}

  static void write(Disk disk, List<Slice> slices) {
    ByteBuffer manifest = ByteBuffer.allocate(20 + 20 * slices.size());
    manifest.putInt(1).putInt(0).putLong(slices.getLast().visit().exposureId());
    for (int number = 1; number <= slices.size(); number++) {
      byte[] run = run(slices.get(number - 1));
      disk.write(String.format(Locale.ROOT, "shard-0000-%08d.run", number), run);
      int footer = PlainRun.FOOTER_BYTES;
      manifest.putLong(number).putLong(run.length);
      manifest.putInt(Checksum.of(run, run.length - footer, footer));
    }
    manifest.putInt(Checksum.of(manifest.array(), 0, manifest.position()));
    disk.write("shard-0000.manifest", manifest.array());
  }

  private static byte[] run(Slice slice) {
    SortedMap<Long, byte[]> curves = new TreeMap<>();
    Visit visit = slice.visit();
    for (int row = 0; row < visit.size(); row++) {
      curves.merge(visit.objectIds()[row], ModelShard.record(slice, row), ArrayUtils::addAll);
    }
    SortedMap<Long, byte[]> visits = new TreeMap<>();
    visits.put(visit.exposureId(), visit(visit));
    ByteArrayOutputStream file = new ByteArrayOutputStream();
    file.writeBytes(Run.header(PlainRun.FORMAT));
    List<byte[]> roots = new ArrayList<>();
    for (SortedMap<Long, byte[]> table : List.of(curves, visits)) {
      for (int level = 0; level < 3; level++) {
        long last = table.lastKey();
        byte[] parent = writeChildren(file, table);
        table.clear();
        table.put(last, parent);
      }
      roots.addAll(table.values());
    }
    SortedMap<Long, byte[]> tables = new TreeMap<>();
    roots.forEach(root -> tables.put((long) tables.size(), root));
    file.writeBytes(writeChildren(file, tables));
    return file.toByteArray();
  }

  private static byte[] writeChildren(ByteArrayOutputStream file, SortedMap<Long, byte[]> values) {
    IndexNode.Builder parent = new IndexNode.Builder();
    values.forEach(
        (key, value) -> {
          file.writeBytes(value);
          parent.add(key, value.length, Checksum.of(value, 0, value.length));
        });
    return parent.take(file.size());
  }

  private static byte[] visit(Visit visit) {
    byte[] bytes = new byte[10 + 14 * visit.size()];
    int at = BinaryData.encodeLong(visit.size(), bytes, 0);
    long previous = 0;
    for (long id : visit.objectIds()) {
      at += BinaryData.encodeLong(id - previous, bytes, at);
      previous = id;
    }
    ByteBuffer.wrap(bytes).position(at).asIntBuffer().put(visit.keys());
    return Arrays.copyOf(bytes, at + 4 * visit.size());
  }
}
