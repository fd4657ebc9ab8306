# A refused upload named a group's file, which was then deleted too early

**Found by** an independent test of saving, as `late-upload-misnames-a-groups-file`. On 5.0.0 its script lost four acknowledged exposures after a crash of all three nodes, with every disk intact.

**Cause.** Nodes delete a file once the watermark has passed the id in its name. `SaveGroups` named a group for its last member, on the belief that ids rise within a group. But the leader also appends an upload that only the committed ledger admits, while higher ids are in flight. That late upload is void when it is applied, and its name stays.

**Fix.**

- A group is named for its highest id. A name that is too high only keeps the file longer.
- The ledger no longer trusts the name. `MisnamedFiles` follows, from the held exposures, which of them lie in a file of a lower name. The leader then keeps the watermark clear of that file. If 5.0.0's watermark has already passed the name, the leader tells the nodes a lower id to delete through, and has the replicas sync those exposures at once.
- `go-on` looks for the files that held exposures need, and not only for those that `Custody` lists. So a survey that has already lost such a file can go on. A resend restores it too.
- After a cut, a group from before it is always set aside. Its name was the only evidence that the cut had not split it.

| option | verdict |
| --- | --- |
| Only the name | It leaves the files that 5.0.0 has written |
| The ledger voids a save whose file has a lower name | It changes how entries apply, so it needs a feature level, and helps no earlier file |
| `Custody` keeps a file while a held exposure lies in it | The same, and nodes would still delete by name |
| Rename the files on upgrade | Each name is in the log and on several disks |
| The leader chooses its watermark and its bulletin | Chosen. No entry, message or format changes, and it protects the nodes of 5.0.0 as soon as an upgraded one leads |

**The same mistake elsewhere.** Rows of one exposure are named for their own id, and decisions for the last of exposures that are all saved. `SaveRequests.newest`, `noteArrival` and the resolver's offers also take ids from requests that may be refused, but only as guesses that the ledger checks.

**A suspect that held,** and that an independent test then showed as `lost-decision-across-the-watermark`. The watermark could rest within a batch of decisions. A lost one could then never be worked out again, since the batch's first rows were gone. It now rests only at a batch's end. That costs at most one batch of files more on a full disk.

**Why the simulation missed it.** Its telescope sent no rival under an id that might still be saved, and `FileAudit` checked only the files that `Custody` listed, which is just what the bug corrupted. It now starts from the held exposures.

**Tests.** `RivalSendersTest` sends bursts with gaps, and late, repeated and rival uploads, with no slack and with crashes. With 5.0.0's naming it fails, at seed 59 for one. `CustodyTest` has the files that were misnamed before, and the batch. `StoredFolderTest.aMisnamedGroupGoesOnlyOnceACrashCannotLoseIt` opens a folder in which 5.0.0 had made this very mistake.
