# A rewind deleted what its upstream had only not reached

**Found by** an independent test of restores.

**How it showed.** A mirror of 1,500 exposures was started with `--rewind` beside a restored cluster that was being sent them again. It went back to 147, though the histories never differed.

**Cause.** The bisection ends at the last id that both share, and the next id either differs or has not come yet. The code asked for that id a second time to tell which,
and took any digest for another history. An upstream that had moved in between gave one.

**Fix.** No id is asked for twice, so the verdict rests on the very answer that the bisection compared. Asking further upstreams when the first had not come so far [was a mistake](rewind-obeys-a-stale-peer.md).

**Cost.** An upstream that reaches another history during the rewind stops the mirror again, and it needs a second one.

**Test.** `RewindTest.anUpstreamThatIsCatchingUpAtAnyPaceCostsNothing`, with 40 seeded paces.
