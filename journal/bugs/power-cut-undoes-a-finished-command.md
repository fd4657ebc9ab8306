# A power cut undid what a finished command had done

**Found by** cutting a disk's power just after `promote` had ended. The node then refused to start, since the folder `loading` was back. A fault run had also seen a file of the plan come back after `add-node` or `remove-node`.

**Cause.** Files were written durably, but each caller made folders, renamed and deleted in its own way, and several forgot to sync the folder above. These are the ones that mattered:

| what was not synced | what a power cut could bring |
| --- | --- |
| the deletion of `loading` after a promotion | A node that does not start |
| the deletion of `adding-node` | The next `add-node` takes the same node again |
| the renaming of a removed node's settings | `cluster up` starts a node that has left |
| the deletion of the next authority after a rekeying | A rekeying that seems unfinished |
| the making of a cluster's, a node's or a data folder | The loss of all that had been synced inside it |

ext4 commits its whole journal at any sync, so there only a command's last steps show the fault.

**Fix.** `FolderDisk.make`, `move` and `remove` are durable when they return, and commands use nothing else.

**Test.** `SyncedCommandsEndToEndTest` runs each command that writes a plan or a folder under `strace`, and replays the calls against the least that POSIX promises. Cutting the power of a real disk needs root, and finds less, for the reason above.
