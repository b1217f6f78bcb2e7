# CL15: a hung local disk hangs the push

**Found by** the tester of clients.

**How it showed.** With the first disk of a local-path pair frozen, `push` hung and the second server got nothing.

**Cause.** The local transport checked its context only on entry.

**Fix.** `local.Interruptible` runs each call in a goroutine, and returns once the context is done. The late call is a request in transit,
which the protocol allows.

**Test.** `TestOperationOnAHungLocalDiskEndsWithItsContext` hangs on 0.3. `repro_local_path_hang.py` passes.

**Cost.** One goroutine for each call, and a copy of written data. The kernel still keeps the process from exiting until an uninterruptible
call returns.
