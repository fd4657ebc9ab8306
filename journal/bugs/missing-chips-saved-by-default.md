# A tenth of the chip files could be missing

**Found** by a reading of the manual against its aim, and then shown: 180 of 200 files were saved with exit 0, and the whole folder then got
a 409.

**Cause.** The tenth was meant for chips that die or see nothing. Both already have a way to say so, and the allowance could not tell them
from files that are late.

**Fix.** Every chip with detections in the last two exposures, or anywhere in the same run, needs its file or its `.missing`. If nothing is
published yet, the check waits for what is saved.

**Cost.** A pipeline that writes no file for a chip without detections needs `--chips any`. A survey's first exposure has nothing to be
compared with, and needs `--chips`.

**Test.** `FilesTest.unaskedEachExposureNeedsEveryChipThatTheOthersHave`. `IngestEndToEndTest` had pinned the allowance with 199 of 200, and
now expects the refusal.
