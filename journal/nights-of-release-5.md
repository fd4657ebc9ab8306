# Whole nights on release 5

## The question

[The whole night](whole-night.md) collapsed on release 4 whenever its nodes were short of cores, and no night has run since delivery was rebuilt.
With a lost node and 100 s short of cores, are 300 subscribers on time within two minutes of the shortage's end, and within 1.5 s otherwise? How does 4.1.0 do on the same load?
And are [late streams still slow beside idle cores](bugs/late-streams-leave-cores-idle.md) when the nodes are separate machines?

A night needs 32 cores for over half an hour, and our one machine is taken by the release's other checks. So the six nights run side by side on borrowed machines:
three of eight cores and one of two for each, and one of eight for each release, which works out what the subscribers are due.
