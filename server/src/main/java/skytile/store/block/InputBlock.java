package skytile.store.block;

/** A checked block that a merge has read. */
public record InputBlock(byte[] bytes, int offset, int length, int rows, TimeTable.Stored times) {}
