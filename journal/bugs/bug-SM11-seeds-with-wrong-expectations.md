# SM11: seeds that seemed to show a loss or a wrong value

**Found by** the simulation. In these the check was wrong. Each passes at its own commit with only that check replaced.

| Seed and commit | How it showed | Cause | New check |
|---|---|---|---|
| 3000000721881 at b68a56b | A server lacks an object of an intact commit. | Its only record was the third delta of a chain on a destroyed base. The check followed chains in one pass, and that delta's part came before the part of its base. | It repeats the pass. It also requires an object that has any other record, which it used to excuse. |
| 900255089 at fb5325c, 900352414 at e146d16, 900382788 at 096caf7 | A wrong value. | Each read was of a commit in which `--accept-loss` keeps the intact values of a discarded one. The model expected the values of its parent. | Each key that such a commit changes must have the model's value for the discarded commit. |
| 900351090 at e146d16 | A fetch exits 3 after the recovery. | An unsaved tag of that clone had lost its name, for which the manual promises exit 3. | That error passes only if the tag was never saved, and a server that has lost data has accepted the name for another commit. The rest of the read is checked as before. |

Three more seeds were bugs: [GP1](bug-GP1-status-after-a-restored-discarded-head.md) and [GP2](bug-GP2-verify-during-a-power-loss.md).
Seed 900317424 at ff6d2b0 passes with the fix of [SM9](bug-SM9-corrupt-local-copy-blocks-accept-loss.md).

## Later diagnoses

| Seed and commit | How it showed | Result |
|---|---|---|
| 900318264 at ff6d2b0 | `verify` exits 8 for a missing commit. | [GP7](bug-GP7-vanished-head-reported-as-a-loss.md), fixed. |
| 900301946 at ff6d2b0 | A push is partial. | [GP8](bug-GP8-fence-voids-a-rewrite.md), fixed. |
| 3000001100128 at 376afd3 | `remote status` exits 8 after an accepted loss. | [GP9](bug-GP9-discarded-heads-stay-pending.md), fixed. |
| 900250939 at fb5325c | Maintenance by release 0.1 fails. | The check was wrong. That release takes an unfinished fence for the stale flag. Like its sync, its maintenance must now succeed once a current client has finished the fence. The seed passes at its commit with that check. |
| 900283728 at fb5325c | Both servers leave service. | [SM5](bug-SM5-late-entry-flags-the-intact-server.md). It passes at its commit with the comparison of heads of 8a4a9ae and 5bb80b0. |
| 900607088 at ea0f47e | A timeout, with appends of 7 bytes. | [SM8](bug-SM8-pieces-of-two-bytes.md). It passes at its commit with 8cc4ce9. |
| 900212065 at f50ad53 | Both servers leave service. | The open case of [UO7](bug-UO7-old-backup-flags-the-intact-server.md). The restored server had accepted a push that the other one lacked. |
| 900639194 at cb058cb | The same. | The open case of UO7. The length record of the backup had bit rot. |
| 3000000801804, during the fix of UG20 | `--accept-loss` exceeds the simulated hour, while it accepts a commit about every 73 s. | That code was never committed, so it does not replay. At f5a1ca0 the seed passes, but the command takes 778 s and about 14,000 requests, which is [GP15](bug-GP15-accept-loss-rereads-corrupt-copies.md). |
