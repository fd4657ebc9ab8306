# The rear

## The question for nine machines

On one machine every node of three holds every shard, and links cost nothing. What does a backlog of 40 take to reach 300 subscribers on nine machines of four cores, with the leader frozen, where two thirds of the histories must cross a real link?
