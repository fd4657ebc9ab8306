# Loading, backing up and restoring

## The problem

A survey with an archive cannot wait to play it through the log, and a trial on 100 machines needs
2 billion objects in minutes. A backup must be consistent while exposures keep coming. All three
must end in the alert bytes that the live path gives.

## Backup: pages, not files

Copying run files would be faster, but replicas flush at different moments, so a set of files is
not the cluster at any one exposure, and no one machine has all shards. A shard's content *as of*
an exposure is the same on every replica, and repair already reads it in pages. So a backup is a
repair into a folder, over HTTP, and a restore is a repair out of it. Nodes keep nothing between
pages, and a failed node costs one retry.

With 32 million detections (1.9 GB) on three local nodes, a backup took 10.9 s, a restore to one
node 6.5 s, and an export to Parquet 26 s (620 MB). These are single runs on a shared 32-core
machine at a load of about 50.

## Loading: why each node decides everything

My first idea was for each node to decide only the detections in its own tiles, with a margin. No
margin is enough. Whether a detection joins an object depends on whether a nearer one took it, and
on whether the object was ever founded, and those chains cross any number of edges and nights. They
are short in practice, but a loader that is almost always right makes replicas that differ. So a
node runs the resolver's own code on every detection, and keeps other shards' anchors in a scratch
store. Only the writing is divided.

That is no way to 2 billion objects on each of 100 machines. For trials there is a grid of stars too
far apart to interact, where an object's id follows from its number. A node makes its own share, and
later exposures find the grid's anchors by arithmetic. A test holds this against deciding the same
detections one by one. The register still needs each exposure's true hash, which only a node that
may found the cluster has to compute.

One node of 100, with 400 shards, 3 replicas and 2 billion objects in all (so about 60 million and
3.9 GB of its own), on 8 shared cores: 31 s, or 81 s for a voter. Only those two nodes were loaded;
that cluster was not started. Three local nodes took 20 million grid objects and a field with 12
million detections in 32 s, in a heap of 1 GB, and the verifier found every later alert right.

## Nodes that were loaded differently

Nothing stops an operator from giving one machine other files. That node would then answer with
other objects, and nothing would notice. Putting a fingerprint into the cluster's identity would
keep it out, but every node added later would need it too. Instead a loaded node opens no shard
until it has compared its exposures' hashes with the cluster's register. That also lets in a node
that holds only the start of the register, which is merely behind.
