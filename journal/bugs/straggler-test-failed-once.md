# straggler-test-failed-once

**Found by** a full test run of release 2 under heavy load, and left then.

**Repeated.** On three cores of a machine with a load of about 120, `StragglerEndToEndTest` failed once in 25 runs: the node answered 200 where 503 was expected.

**Cause.** The test was wrong. It took the client's first failure for the node's cut. But a client also leaves by itself a node that does not answer its probe within 0.6 s, and the log showed that this had happened. The node had not yet fallen behind. For the same reason the test could have passed without the node cutting any stream.

**Fix.** The test also keeps a plain reader on the node, which never leaves by itself, and demands that the node cut it within the same minute. Its other assertions, its load and its limits are as they were.
