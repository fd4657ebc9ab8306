# python-time-scale-dropped

**Found by** a reading of other projects' bug reports. `from_mjd=Time(..., format="mjd")` began 37 s early.

**Cause.** Each argument was sent as its text, which for such a time is a bare number in UTC. Likewise `follow="false"` counted as true.

**Fix.** [Every argument is converted or refused](../unclear-input.md).

**Test.** `test_arguments.py`.
