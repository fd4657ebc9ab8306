# resend-refused-under-a-later-camera-and-column

This is `operators/resend-refused-under-a-later-camera-and-column`. **Fixed.** **Found by** an independent test of the operator's tools. In a survey with its own columns, a whole resend or repeat was a 400 under a later camera.

**Cause.** The route excused a resend from the camera only if its hash matched, and it had read the body under a guess of the columns.

**Fix.** Any upload with a receipt or a saved id is excused. That is safe, since the ledger takes it only with the saved content.

**Cost.** Other content under a saved id that also lacks chips is now a 409, and not a 400.

**Tests.** `ResendModelEndToEndTest`.
