# Recipes against the truth

## The problem

The tests showed that each recipe ran, and not that it found anything. Scored against a simulation's truth, the first recipe was nearly all cosmic rays and asteroids.
`altitude` answered for the survey's moment, which is daytime on another continent. And an exposure whose positions were off founded thousands of false objects unnoticed.

## Filters

These are from three simulated years of two fields (`--exposures 730 --fields 2 --crowded-fields 0 --detections 3000 --seed 2`). The manual's table has another seed, which no choice was made on.

| filter | sources that pass | of the wanted kind | wanted sources found |
| --- | --- | --- | --- |
| first detections brighter than 22, the old recipe | 20,092 | 156 | 156 of 2,707 supernovae |
| **`trigger.py`**, after day 30 | 1,563 | 1,511 | 1,502 of 2,532 |
| the same with `matchConfidence >= 0.9` | 1,558 | 1,506 | 1,497 |
| second night, last limit before the first, the old filter | 3,249 | 1,829 | 1,819 of 2,707 |
| the same, but the limit may be between the nights | 3,244 | 1,816 | 1,806 |
| **that, rising and unflagged** | 1,730 | 1,461 | 1,452 |
| `outburst > 0.15` | 199 | 146 | 146 of 205 outbursts |
| **the same, unflagged and not doubtful** | 193 | 145 | 145 |

We expected the confidence to clean the trigger. It dropped five supernovae and nothing else, so it is left out.
An alert has only its last limit, so no filter can see past a shallow visit between two nights. Allowing such a limit changed little here, where depths vary by only 15%.

## Visible hours

The dark hours are found once for each exposure's time, from the Sun's height every ten minutes. A place is up for one arc of each turn of the Earth, so an alert costs an
arccosine, an arctangent and the overlaps of that arc with the dark. Stepping each alert through the day would take 144 products, and was not built.

## New objects

| where to count | verdict |
| --- | --- |
| rows whose object's id is their own cell, from the two files | Wrong: a detection exactly on an older anchor has that id too |
| a replay of `isPrimary AND nHistory = 0` | Right for old exposures too, but it builds every alert for one number |
| **in the association, carried by the decision's log entry into the register's head** | Chosen. Mirrors and backups copy heads, and no digest reads the count. Older exposures have none |

Prometheus cannot compare by field without a label for each, so the leader does. In 660 simulated visits to three fields, one of them crowded, no count was over 1.45 times
the median of its field's last five. The alarm is at three times, plus 50. It cannot see one bad chip, or a field where a third of all detections are new anyway. Real depths vary more than these, and were not tried.
