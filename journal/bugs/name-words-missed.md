# name-words-missed

**Found by** an independent test of files. `--column flux=psfMag` saved magnitudes as nJy.

**Cause.** A flux's name was not split at capitals, `mag` had to be a whole word, and hours had one spelling.

**Fix.** Words are split in every name, and `mag` and `Jy` count inside a word. `h`, counts, `MJy`, old years and other frames count too.

**Cost.** `ra_h` is hours even if it meant the H band; `dec_h` is then refused, and `--unit` settles it.

**Test.** `MeaningTest`.
