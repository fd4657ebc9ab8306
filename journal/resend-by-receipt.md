# A resend depends on its receipt alone

**Problem.** Independent tests showed in eight ways that the manual's own restore failed: a resend was read under today's camera and units. A receipt holds only a hash of the content, and that covers the missing chips, the outlines that counted, and the rows after conversion. Chips from many workers say none of this.

| option | verdict |
| --- | --- |
| Put the missing chips and the units into the receipt | A receipt is a function of the register's row, so each row would need a new field, and each node the new level. It does nothing for the receipts that 5.0.0 gave out, so a search would be needed anyway |
| Have the clients keep `missingChips` and send it along | It helps only our own clients, and changes the lines of Python's file. A stated `missingChips` is used if it comes |
| Take the camera that stood when the exposure was saved | After a restore, repeated declarations all lie after the backup's last exposure, so their places say nothing. The ledger also forgets old declarations |
| **Try each way, and let the hash decide** | Chosen. It needs no format, and a wrong guess can only wait |

**The search.** The content's hash has two levels, so the rows are hashed once, and each try costs a few blocks of SHA-256 and the coverage (`ContentHash.OfRows`). The cluster tries the stated missing chips, each camera that it remembers, each camera without a gap (at most 16,512), and any one or two missing chips (32,896). So an operator need repeat a lost camera only if it had gaps and three or more of its chips were missing.

Units cannot be guessed, so the operator must repeat them. The watcher's log could have let it go on without that. We chose to hold it: the hold is what reminds the operator, before new exposures are saved 1,000 times off.

**When to refuse.** A first design refused chips as soon as they filled every known camera. But workers resend by themselves, before the operator has repeated a larger camera, and a refusal makes them give up. So the refusal also waits for 10 s of quiet.

**Skips.** A receipt's past names every earlier exposure. If that is all that is saved, the ids between were given up, so the leader takes the resend without the lost `skip`. It decides this before it logs, as it does for a skip, so no rule of the log changes. A skip of the resent id itself still refuses it, since that is an operator's order.

**Turns.** A watcher with only some chips cannot hold them against the receipt, and its log may leave two things open: the units, if 5.0.0 wrote it, and whether a manifest that was never acknowledged came late or was brought over from a dead sender. Dropping such a manifest always would break the second case. Moving on at each 409 fails twice: chips that fill no camera get none, and a restart puts one watcher out of step for good. Sending every reading would need a new request. So the time of day chooses, in turns of 15 s, and all watchers try the same way at once. A wrong way can only wait or be refused.

**What stays.** 5.0.0 could join chips that were read under two statements of units, if `units` ran while they waited. No search tries such a mixture: state each chip's unit in its header.
