# The manual, by reader

## The problem

The manual had 46,000 words in 33 pages, one for each mechanism. Models that tried it as four kinds of user found it accurate, but their jobs took them through 16 pages.
The page on mirrors had a broker's first command, and also the feed's rule for hedging. An operator met the byte layout of a run two links from the runbook.

## Options

| option | verdict |
| --- | --- |
| A better index over the same pages | The index was by job already. It led to the right page, where the job was mixed with the rules |
| A short "how to" at the head of each page | A job crosses pages. Watching a folder needs ingest, tables, coverage, security and monitoring |
| Tutorials on top of the unchanged pages | Every command would stand twice, and the copies would drift |
| A guide for each job, with its commands and remedies moved out of the other pages | Chosen |

A guide gives one safe way to do its job. The watcher has five kinds of evidence that a file is whole, and the guide has only markers, since they alone let it restart
with nobody there. What a user looks up is in `docs/reference/`, and what only a developer needs is in `docs/internals/`.

The pages were moved in a commit that changed nothing but paths, so that git could carry edits in progress along. For the same reason no guide took an old page's path.

## What is left

A guide has to repeat a few facts, such as the main fields of an alert, or its job could not be done from it alone. Tests run the recipes from their page, and check every link.
The other guides' commands were run once, on one machine, and no test holds them.
