# Whole nights with the rear

## The question

[Release 5's nights](nights-of-release-5.md) ran on separate machines, and one of three never recovered from a shortage of cores. [The rear](the-rear.md) is meant to cure that, but has only had nights of half the size on one machine, where 5.0.0 did as well.
At full size, with real links and 200 readers on one survivor, are all on time within 120 s of the shortage's end, in three nights of three?
