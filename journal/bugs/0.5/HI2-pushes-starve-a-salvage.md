# HI2: pushes restart a repair for as long as they continue

**Found by** the independent check of 9dcd9345.

**How it showed.** A `repair` that had objects to restore checked the whole store nine times and exited 6, while another lab pushed to `main`.

**Cause.** The salvage read the records before its check, and any later move of the ref that was to get its move restarted the whole operation.

**Fix.** A move that keeps the ref's head follows the pushes that have arrived meanwhile. It needs a new slice of links, and no new check. A push onto a head that the salvage replaces still restarts it, once: that head is then no fast-forward, and goes to a new `recovered/` branch.

**Test.** `TestPushesDoNotRestartASalvage`
