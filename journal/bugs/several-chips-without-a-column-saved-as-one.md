# several-chips-without-a-column-saved-as-one

**Found by** an independent tester, who sent a table with no `chip` column to `/chips/0-2`, and got 201. The manual says that such a table needs the column.

**Cause.** Rows with no chip are chip 0's, and a listed chip without rows was quiet. So all the rows were saved as chip 0's, with its ids, and a withdrawal of chip 1 would have missed them. Any list without 0 was refused, by chance.

**Fix.** The reader is told that the table is of several chips, and refuses rows that name none.

**Test.** `ChipsEndToEndTest.chipsOnAnyNodesAreOneUploadAndEachRepeatIsHeldAgainstIt`.
