# old-listing-saves-a-sealed-entry-short

**Found by** a reading of the watcher, and shown by pausing the cluster during an upload. With default options, a sealed exposure of four loose chip files was saved with two, and another without the coverage in its seal.
Under `--chip-deadline`, a chip that was sealed in time was left out.

**Cause.** The watcher lists the folder once, and then sends all that is whole. It took an entry's files from that listing, but its seal, its marker and the clock from the moment of its turn.
A file that came in between was found and hashed, as a log in a seal is, and never parsed. The time of the earlier uploads counted as silence. The model moves files only between looks, so it could not show this.

**Fix.** An entry is judged as of the listing. A table that its seal lists must be among the files that are read, a marker must be in the listing, and silence is counted only up to the listing.
Listing again before each upload would make a backlog quadratic, and leave a shorter gap of the same kind.

**Test.** `OldListingTest`.
