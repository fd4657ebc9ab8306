# repeated-header-drops-rows

**Found by** an independent test of uploads. Three NumPy files joined with `cat` lost all but the last, with a 201.

**Cause.** The last comment that named the columns was the header, and all above it a title.

**Fix.** The header is the last such comment above the first line that looks like a row. A row above any header, or a repeat in another order, is refused.

**Test.** `WholeOrRefusedTest`.
