# Small queries evicted a large one at every try

**Found by** a reading of the limits. When the memory for queries is full, a waiting request evicts any that is twice its size. So beside enough small scans, a wide page was cut each time that it was asked for.

**Fix.** `Shelter` keeps one large query of each client from eviction, unless it stalls. Such queries take at most three quarters of the share, so four scans always have room.
Sheltering every query that is under way lost, since three slow readers would then shut out all others.

**Cost.** Small queries wait for room, or get a 503, where they took it. A large one still waits behind smaller ones for its start, and may get a 503 too.

**Test.** `ShelterTest`.
