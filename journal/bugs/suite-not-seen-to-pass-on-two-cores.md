# The suite had not been seen to pass on two cores

**Found by** an audit of the journal. Release 4's [last runs on two cores](../test-time.md) had failed or been stopped.

**Cause.** The failures of the last one were mended, and nobody ran it again.

**Check.** From a fresh clone of 92329bf4, with warm caches of downloads, `./skytile demo` passed in 84 s with its build, and `scripts/test` in 64 minutes 44 s, at the first try. They had two cores of a busy machine.
That leaves out the long runs, which want four cores.
