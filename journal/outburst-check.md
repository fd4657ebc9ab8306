# Checking the outburst score from outside

## The problem

The score's weights were fitted to the project's own simulator, so its figures there say little about
other light curves. The goal is 90% of slow outbursts found by the time they are half risen, with under
1 in 10,000 other objects flagged. Everything below is on simulated data.

The check (`scripts/outburst-census`, package `skytile.census`) was written without reading the simulator,
the score's source, its tests or its journal entry. The formula is in the public docs, and had been seen.
The population and the definitions were committed before any score was read, and have not changed since.
Two seeds were run, once each, and both are reported.

## The population

Six fields are watched for four years, in seasons of 180 to 255 days. One night in three has a pair of
visits, in two of six bands (or twice in y), at Rubin-like depths that vary with the weather. The template
is the mean of six earlier images. A detection is a difference of 5 sigma, of either sign.

| class | drawn for a seed | model |
| --- | --- | --- |
| outburst | 6,000 | a young star of r = 18 to 23 that rises by 1 to 4 mag in r over 20 to 200 days, from the second year on |
| flare star | 36,000 | red dwarfs, with a power law of blue flares |
| supernova | 36,000 | 65% like Ia, 30% with a plateau, 5% that rise for 30 to 110 days |
| noise | 30,000 | stray detections, and bright stars that subtract badly |
| short period | 20,000 | RR Lyrae stars, eclipses, Cepheids and spots |
| long period | 10,000 | 1 to 4 mag, 80 to 700 days, with unequal cycles |
| calm young star, quasar, dwarf nova | 3,000, 3,000, 2,000 | reported, but not among the "others", as the goal does not name them |

## The definitions

- *Found* means an alert above the threshold between the onset and the deadline. An earlier one does not count.
- *Half risen* is half of the magnitudes. Half of the flux comes later, and is the kinder reading.
- Every outburst counts, even one that rose between seasons. The others count only if they were ever detected.
- A run fails unless there are as many alerts as detections, and each detected star is exactly one object.
  Both runs passed, with 27.8 and 27.6 million alerts.

## What it showed

The goal is missed by a wide margin, on every reading. [The curve](../docs/reference/alerts.md#how-well-it-does) pools these:

| | seed 1 | seed 2 |
| --- | --- | --- |
| others detected | 123,211 | 122,954 |
| others above 0.5 | 11 (0.9 in 10,000) | 15 (1.2 in 10,000) |
| found by half the magnitudes, at 0.5 | 24.7% | 24.8% |
| found by half the flux, at 0.5 | 37.5% | 37.5% |
| lowest threshold that flags under 1 in 10,000 | 0.488 | 0.519 |
| found by half the magnitudes, at that threshold | 25.2% | 24.2% |
| the same, of those with an alert between onset and half rise | 35.9% | 33.8% |

So the recommended 0.5 sits at about 1 in 10,000 on a population that it was not chosen for. With 26 events,
the check cannot say on which side.

| class, both seeds | detected | above 0.15 | above 0.3 | above 0.5 |
| --- | --- | --- | --- | --- |
| flare star | 70,225 | 718 | 5 | 0 |
| supernova | 59,184 | 168 | 1 | 0 |
| noise | 57,521 | 10 | 0 | 0 |
| short period | 39,235 | 0 | 0 | 0 |
| long period | 20,000 | 2,131 | 232 | 26 |
| calm young star | 5,829 | 66 | 2 | 0 |
| quasar | 5,980 | 500 | 52 | 7 |
| dwarf nova | 3,975 | 285 | 1 | 0 |

The miss has two parts. 29% of outbursts have no alert between onset and half rise, so 90% is out of reach for
any score with these seasons and depths. The rest is the price of keeping giants out: at 0.15, where 69% of
the outbursts with an alert are found, one giant in nine is flagged.

Of the outbursts with an alert by half rise (seed 1, at 0.5), it finds 18% of those of 1 to 2 mag and 48% of those of
3 to 4 mag; 23% of the rises under 80 days and about 41% of the longer ones; and none of the 144 stars that had
never been detected before.

## Thirty days of history

A cluster never forgets, and calling the score directly would no longer be a check from outside. A new object
for each alert would give an exact window, at some 20 times the rows. Moving each star every 30 days is free,
but leaves 15 days on average, which is unfair to the short history. The check does something between: one
star in 11 gets a new copy elsewhere on the sky every 5 days, and only the copy that is 25 to 30 days old counts.

On those 1,092 outbursts and 22,360 others, at about equal false alarms, the whole history finds 51% by half
rise (115 others in 10,000) and 30 days find 6% (136 in 10,000). Near 1 in 10,000 it is 25% against 0.2%.
This shows what this formula loses. A formula made for 30 days could do better than that.

## What the check leaves out

Saturation, blends, renewed templates, the dips and short bursts of young stars, flags, and outbursts in the survey's
first year. The shares of the classes are a choice, and the false-alarm rate follows the share of giants. 96% of the
outbursting stars flicker enough to be detected before they rise, which favours a score that needs a past.
