# Nodes as pods

## The problem

Three things stopped a node on Kubernetes, or seemed to. It refused secrets of mode 0440. A new pod has lost its mark in `/dev/shm`. And a cluster is founded by a command that must run exactly once, on a stopped node.

## The mark

| option | why not, or why |
| --- | --- |
| keep it on the volume | It exists to show that the volume was rolled back, so it would prove nothing |
| keep it in the host's `/dev/shm` | It is sound, since a container sees the host's boot id. But the `restricted` policy forbids host paths, and a pod that moves loses it anyway |
| **let a new pod count as a reboot** | The guard is unchanged. The others vouch for the pod, and `/readyz` passes only then, so an update or a drain never takes the next one too soon |

The price is that of machines: of three, one that is down and one that is replaced wait for the first. So the plan has five pods unless told otherwise.

## Founding

A job for each volume would repeat the image and the disk's size in a second file. An init container that obeys a config map would found an emptied disk again if the operator forgot to delete the map.
We put the order on the disk itself, as a file that the pod deletes before it obeys. An empty disk can never hold it.

## Secrets

A kustomization names the nodes' own files, so the plan holds no second copy, and rotating a token needs no new code. Every pod can read every node's key. Nodes trust each other fully, so that gives nothing away.

## Addresses

We had not thought of this one. A pod comes back under a new address, and Java keeps a name for 30 s and its absence for 10. A node now keeps both for a second. We found this by reading, and did not see the test fail without the change.

## What was run

`PodsEndToEndTest` plays the kubelet, and replaces each of three pods twice. A real API server took the manifests, and its controller made pods of them under the `restricted` policy. No container was built or run.
