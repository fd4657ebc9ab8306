# Input that would be passed over

**Problem.** Independent tests kept finding input that got a 200 and was not used: a filter in the body of a GET, a region's second table, an Astropy time's scale, a unit in a comment.
Each had been mended where it was found, and the next form of it appeared. The rule is now that a route, command or argument uses all that it is given, or refuses it and says what settles the doubt.

## One place for each kind

| kind | options | chosen |
| --- | --- | --- |
| a request's body | a check in each handler; a check after the handler that the body was read; a flag on the route | `Route.withBody`. A check afterwards comes too late for a POST that has acted, and a handler that forgets the flag fails at its first test |
| a command's option that belongs to one mode | a check in each command; picocli's argument groups; the help text | The help text. Six options of `ingest` said "With --watch:" and nothing enforced it. `OptionCheck` reads those words. Groups reorder the help, and cannot span two mixins |
| a Python argument | refuse all but plain numbers; convert | `arguments.py` converts times and angles, which say what they mean, and refuses the rest. `str()` of a user's object is never sent |
| a region in FITS | add sums and a loop to its own reader; the tables' reader | The tables' reader, which also brought its checks for zeroed sectors, repeated keywords and frames |

## Prose and further tables

Both used to be read only if a list of known forms matched, and passed over otherwise. Widening the lists had refused sound files, with no way out but to edit them.

- **Using the remark** as the unit lost: `# flux in uJy was converted` would scale by 1,000 for ever.
- **No default unit** would end the doubt for good, but the public contract says that a bare `flux` is nJy.
- **Chosen:** any unit of janskys in a comment is a doubt, and a declaration ends it. Three rules for particular sentences were deleted. Of the suite's 20 sound remarks, six now need that declaration.
  Other units are common words (`mag`, `hours`), so they count only in a clause with their subject. At first only listed words could lie between the two. `UnitPhrases` reverses that: any may, and the list is of those that clear the clause, such as a number or `against`. [Free prose](bugs/unit-in-free-prose-passed-over.md) still gets past.
- **Refusing every further table** would refuse SExtractor's LDAC and VizieR's notes. **Chosen:** pass one over only if units, UCDs or values show that it holds no place. Integers first all counted as numbering, since nearly every table of notes has two, and so `210, 30` was dropped. Now a column's name must say so, or the value be its row's number.

The old and new readers were compared on about 860 files: the tests' and Astropy's samples, and 20 ordinary remarks in seven formats. The first version refused 20 ECSV files for the description of another column, so an ECSV's header is now read only as YAML.

**Wrong guesses.** The first rule for remarks waited for a following row, as the rule for later headers does, and so missed a footer. It also read "ra and dec of 1950" as an equinox.

## What stays unused, and why

- A table's other columns, by the contract. A watchlist's proper motions are among them, and the manual says so.
- Unknown parameters of the schema registry, since stock clients send their own, and of the cone search, whose standard says that they must be ignored. Its answer names them.
- A declared charset, unless a watchlist's names are handed back and are sound but different in it and in UTF-8, which is a 415. Refusing every other charset lost: clients put `ISO-8859-1` on plain ASCII. Decoding by it lost, since they put it on UTF-8 too. All else that is read is ASCII, or a unit that is refused if unknown.
- `Accept` with no type on offer, as HTTP allows. The answer names its type.
- A range whose end is before its start is empty, since a reader that resumes asks for just that.
