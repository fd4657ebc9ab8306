# What a copied marker proves

**Overtaken** by [seals](seals.md). A marker that was copied with its time now always waits for a `touch`.

## The problem

rsync sends all of a folder's files before it enters any subfolder, so `e9.done` comes before `e9/`. Take two histories. In one, an earlier
run copied e9 when its last chip was whole. In the other, that chip was half written. Then a run brings the marker, and stops. The receiver
holds the same names, with times that either history could give. No rule can send the first and hold the second, so both must wait for
something more.

## What the receiver can see

We watched rsync 3.5.0 with `stat`. A copy is born after its time of last write, which no file written in place is. Markers came first, and
all subfolders were made at once, empty. A subfolder got its original's time back within 1 ms of its last file, and did not when rsync was
interrupted in it.

We hoped that this time was the sign. But the next run sets it too, on its first visit, while the files are still missing. So it counts only
within 100 ms of a file that came after the marker. A second sign is a file that arrives in a subfolder that rsync enters later. The third
is a person's `touch`.

## Options that lost

| option | why it lost |
| --- | --- |
| wait some seconds after the marker | an interrupted run leaves the folder quiet for any time |
| refuse every copied marker | it stops all who copy finished folders with a list of chips, which is safe |
| doubt every file that came before its marker | it lost at first, since it stops those who copy the folder and then the marker with `rsync -a`. It [won later](bugs/rsync-link-delay-hides-a-stale-chip.md) |
| a list of sizes inside the marker | sound, but every pipeline would have to change |

## What it costs, and what remains

With a plain `rsync -a` over a folder that is written in place, an exposure that was copied before its marker was made waits for the next
exposure's files, and the night's last for a person. The signs assume one rsync at a time. The guide's loop needs none of this, since it copies a marker only
after its folder, and without its time.
