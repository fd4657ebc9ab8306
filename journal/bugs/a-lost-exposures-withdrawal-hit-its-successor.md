# A lost exposure's withdrawal hit its successor

**Found by** an independent reading of the mirror's outlook, and then a run with real processes.

**How it showed.** A bad exposure was withdrawn, and then lost by a restore. A good one took its id, and a mirror was rewound. When that mirror was promoted, or its backup restored, the next exposure withdrew the good one for ever.
`/v1/exposures` showed no withdrawal, and exposures that were sent again without receipts got other bytes.

**Cause.** A ledger drops a waiting withdrawal as another content takes its id. A mirror keeps each until a row carries it, and also hears them from an upstream of another history. A founded log has no earlier rows, so it took them on trust.

**Fix.** `Outlook.cutAfter`, which every backup and promotion passes through, keeps a withdrawal of an id within the copy only if the copy has that content. Dropping it as the mirror takes the row would have missed those that are heard later.

**Cost.** One read of a row for each waiting withdrawal.

**Test.** `WithdrawalEndToEndTest.theWithdrawalOfALostExposureSparesItsSuccessorInAMirrorsHeirs`.
