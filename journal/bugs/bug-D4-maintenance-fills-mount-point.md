# D4: maintenance fills an empty mount point

**Found by** the tester of durability.

**How it showed.** A server rebooted without its volume during a step, which then admitted the empty directory.

**Cause.** Only the step's first read decided whether the directory was empty.

**Fix.** Maintenance creates no root or claim, starts no epoch in an empty directory, and reads `format` again before it replaces that.

**Test.** `TestMaintenanceAdmitsNoDirectoryThatIsEmptiedDuringAStep` fails on 0.3. The script passes.
