# A first start on a full disk ended as if by a bug

An independent test saw it once: status 70 and a stack trace, where a refused folder is promised 78 and a plain line. The first start must create the pid file and
the folders, and no failure of that was taken for the operator's to mend.

A start that fails for lack of space is now refused in plain words. Other failures of the disk have [a status of their own](disk-error-at-start-exits-as-a-bug.md): a service manager does not restart after 78, and those may pass by themselves.
Java tells the two apart only by the system's message, so in another language the status is that one too.

`OperationsEndToEndTest.aFirstStartOnAFullDiskIsRefusedInPlainWords` shows it.
