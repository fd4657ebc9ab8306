# format-three-test-failed-once

**Found by** a full run of the suite on a busy machine. `FormatThreeTest.aMirrorAloneHoldsTheSameAlerts` got 1,610 alerts and expected 2,016.

**Cause.** Both numbers came from the server on the mirror's port: one from its stream, one from its list of exposures. The fixture has 6,487 alerts, and no
first part of it has either count, so that server held another survey, which was still growing. The failure was not seen again, so this is inferred. Two holes allow it:

- The test took any answer on the port for its own mirror's.
- Java tests claim a range of ports by holding one spare port open. The Python tests, which run beside them, picked from the same range and held nothing. For a mirror they did not even look at the spare port.

**Fix.** Python's `free_ports` checks and holds the spare ports as `Ports.freeBase` does. `LocalMirror` trusts its port only once its own process has logged that it listens, and otherwise fails with the mirror's log.

**Not covered.** A program outside the suite can still take a claimed port. The test then fails with "cannot listen", which names the cause.
