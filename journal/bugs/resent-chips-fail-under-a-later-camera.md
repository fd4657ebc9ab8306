# resent-chips-fail-under-a-later-camera

This is `senders/resent-chips-fail-under-a-later-camera`. **Fixed.** **Found by** an independent test of senders. After a restore and a smaller camera, one worker got a 400, and the others were told that their rows differed.

**Cause.** The route held chips with a receipt against today's camera, and the gathering took that camera's chips for the whole exposure.

**Fix.** Neither a receipt's chips nor a repeat's are held against the camera, which need not even exist. Chips that do not add up are refused only when no camera so far could bring more (`ResentChips`). [The design](../resend-by-receipt.md) has the options.

**Cost.** A resend with wrong rows gets its 409 after 10 s, and not at once. If an earlier camera had more chips, it waits, and `status` lists it.

**Tests.** `ResentChipsTest`, `ResendModelEndToEndTest`.
