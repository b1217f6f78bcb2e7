# PR2: after an interrupted replacement, a repair of the original server does not keep it in service

**Found** by reading the admission check.

**How it showed.** A `repair --start` on a replacement failed, or was killed, after it had recorded the admission on the other server. The operator kept the
original, and its `repair` exited 0. The next push exited 5, and maintenance did not heal that server. Nothing was lost.

**Cause.** The original was still in service, so the repair only appended a fence, which admits nothing. Each clone checks the admission in a new epoch.

**Fix.** The repair command checks the admission of a server in service too, and admits it again if it is retired.

**Test.** `TestRepairOfTheOriginalServerSupersedesAnInterruptedAdmission` fails without the fix.

**Cost.** Each `repair` lists the markers once more on each server. Without that `repair`, the original can still be found retired later, as after a complete `repair --start`.

A second URL of one directory does not retire it: the admission's marker is created in that directory first, and a server that has the marker passes.
