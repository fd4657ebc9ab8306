# small-nodes-exceed-their-memory

**Found by** load tests of small nodes, and by reading `NodeJvm`. It had three parts.

- **Half-sent requests** were in no budget. [They now are](pipelined-requests-stop-node.md), and so are [unfinished blocks](unfinished-blocks-fill-the-memory.md).
- **Nodes of one machine under two host names** each took the machine for its own, and touched all of its memory at the start. A member now counts as a neighbour if its name leads to any address of this machine, or to none. `NodeJvmTest` had pinned the mistake, by taking 127.0.0.2 for another machine. Its rows now use addresses that are not local.
- **The JVM's own code and stacks** take about 100 MiB more than a setting under 2048, as the manual says. That stays: the heap sets the stated limit on detections, so shrinking it would refuse exposures that such nodes take today.

At 512 MiB the process's own memory peaked at 620 MiB, in nine floods of 900 to 4,000 connections, one after another. The manual allows 640. Mapped files come on top, and the kernel can drop those.
