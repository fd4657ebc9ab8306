# A deadline that asks before it gives up

## The problem

Seven bugs of 5.0.0 lost sound chips in one way. The deadline ran unless something held it off, and the watcher held it off for the two faults that I had thought of: a copy in progress, and a slow reading.
A kill, a pause, a blind spot in its search, an I/O error and a bad coverage all looked like writers that had failed. Each new kind of fault needed new code to be safe.

## The options

Only the last was built, so the others have reasons and no numbers.

| option | why not, or why |
| --- | --- |
| Hold it off for each further fault | A killed or frozen watcher can hold nothing off |
| Let the watcher time the deadline itself | It cannot see other senders' chips, and two watchers would each save short |
| A lease: the deadline runs for a second after each "no more" | The word may be old when it arrives, as after a pause. And the watcher would have to look at everything every second |
| **A roll call when the time is up** | Chosen. The leader draws a number, and the watcher returns it after a look that began later. No delay makes that wrong, and the whole look is needed only when chips really are missing |

Every fault now holds the deadline by doing nothing, and only one place in the watcher lets it pass (`Watcher.answer`).

## The parts

- **Waiting senders.** A node already checks that its client is there before it asks the leader again. So each such question proves a sender, and nodes of 5.0.0 give the proof too. The leader now answers after half a second, and at once at a roll call.
  My first version counted the 1.5 s that it takes to notice an absence, and that time is now taken back. I saw that while reading one failed seed of 200, whose model also let writers be too slow by up to 0.2 s. I corrected both.
- **Watchers report even with nothing to send,** four times a second. Otherwise one that is blind to an exposure's first chip would be unknown, and other senders would let the deadline pass.
- **Each run has its own number, and its folder a name.** A restarted watcher thus releases its predecessor after 2 s. The name alone would have two watchers of one folder replace each other's chips without end.
- **An offer** is all that a watcher has. It replaces the one before, so a deleted or retracted chip is gone. An answer counts only while the leader holds that very offer.
- **A mixed cluster** answers the watcher's report with 404. The watcher then holds the deadline off in the old way, for every fault that it survives.

## When a watcher stops counting

At first one that stayed away counted as dead 15 s after the deadline's time, or two minutes later while its connection was open. [That lost sound chips](bugs/cut-off-watcher-counts-as-dead.md), and any other time would only move the edge.

| option | why not, or why |
| --- | --- |
| Only an operator gives one up | A watcher that was tried once, or last night's with another folder, would lie in wait until the first dead chip |
| It is not needed once an exposure has all the chips of the one before | A watcher whose only writer had missed the last exposure would be given up |
| It is replaced once another sender brings one of its chips | Wrong where chips go to whichever machine is free, and a watcher that has yet to send has none |
| A watcher that is told to end says so, and is given up | A reboot tells it to end, while writers go on filling its share |
| **Only on evidence that fits the way it left** | Chosen |

After a fault, the evidence is a new run on its folder, or an exposure that lacks no chip and has none from it. One that said that it was stopped is also given up once any of its last chips comes from elsewhere, or if it had none. For the rest there is `skip --watcher`.

## Who remembers the watchers

At first only the leader's memory did, and [a new leader waited for nobody](bugs/new-leader-forgets-watchers.md).

| option | why not, or why |
| --- | --- |
| Every new leader waits the deadline and 15 s | Each failover would cost that, also where no watcher runs. `ChipWorkersEndToEndTest` allows 5 s |
| A declaration in the log | It would reach mirrors and the public with the folders' names, and push earlier cameras and units out of the bounded past |
| The watchers carry the list | The only watcher may be the one that is frozen |
| **The leader tells the voters, who keep a file** | Chosen. It costs nothing without watchers, and covers a restart of all nodes. A new leader takes the newest copy among a majority |

At first the leader told the voters only while somebody was sending. In 3 of 30 simulated seeds, dead voters were replaced during a quiet spell, and their successors knew no watcher. It now repeats the list every 2 s.

## The whole look

It compares the size and time of every folder and manifest, on all cores, and reads what has changed. Folders alone would be quicker, but miss a manifest that is written again in place, as when each night uses the same names.
The kernel's notices of changes miss what other machines write to a share.

With 438,000 manifests in 365 folders, a year of whole exposures, five exposures under a deadline of 2 s were saved 3.4 to 3.7 s after their chips were sealed. The node and the watcher shared three cores of a busy machine. The first took 25 s, for the watcher's start.
The look grows with the number of manifests, as the watcher's memory does. A year with one for each of 200 chips was not tried.

## What was checked

Against 5.0.0, `DeadlineSimulationTest` failed in 21 of 30 seeds, and `ManifestIndexTest` in 29 of 30. Run one trouble at a time, `WayInModelEndToEndTest` failed there for 12 of the 16 that it then had. A faulty chip, a stalled copy and a killed leader were already safe, and the pause of the leader is shown only by the simulation.

On real processes, two watchers fed three nodes under a deadline of 3 s. One was frozen for 25 s, or killed for 9 s, and lost no chip. A new watcher worked with a node of 5.0.0, and the reverse.
Replacing the token in mid-exposure lost nothing, but showed a hang: the open request went on retrying with the client that had been closed. The watcher now sends it anew.

## What is left

- Two watchers whose earliest chips differ by under a second send different times. The smaller group now holds the deadline, where it used to be lost. The manual asks for the line `mjd` there.
- A watcher that has never reached this cluster is unknown to it. [Backups and mirrors carry the list](bugs/restore-forgets-a-watcher-that-is-away.md), but not a watcher that began after their copy.
- A share's client may cache a folder's times, and then hides new files from any look.
- Chips that a plain `ingest` has sent keep the units under which it read them, if others are stated while they wait. [A watcher's no longer do](bugs/watchers-chips-keep-earlier-units.md).
