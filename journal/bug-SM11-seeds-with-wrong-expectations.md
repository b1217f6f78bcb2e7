# SM11: seeds that seemed to show a loss or a wrong value

**Found by** the simulation. In these the check was wrong. Each passes at its own commit with only that check replaced.

| Seed and commit | How it showed | Cause | New check |
|---|---|---|---|
| 3000000721881 at b68a56b | A server lacks an object of an intact commit. | Its only record was the third delta of a chain on a destroyed base. The check followed chains in one pass, and that delta's part came before the part of its base. | It repeats the pass. It also requires an object that has any other record, which it used to excuse. |
| 900255089 at fb5325c, 900352414 at e146d16, 900382788 at 096caf7 | A wrong value. | Each read was of a commit in which `--accept-loss` keeps the intact values of a discarded one. The model expected the values of its parent. | Each key that such a commit changes must have the model's value for the discarded commit. |
| 900351090 at e146d16 | A fetch exits 3 after the recovery. | An unsaved tag of that clone had lost its name, for which the manual promises exit 3. | That error passes only if the tag was never saved, and a server that has lost data has accepted the name for another commit. The rest of the read is checked as before. |

Three more seeds were bugs: [GP1](bug-GP1-status-after-a-restored-discarded-head.md) and [GP2](bug-GP2-verify-during-a-power-loss.md).
Seed 900317424 at ff6d2b0 passes with the fix of [SM9](bug-SM9-corrupt-local-copy-blocks-accept-loss.md).

## Not fixed

None of these has a directed test. Each ends with an error.

| Seed and commit | How it showed |
|---|---|
| 900318264 at ff6d2b0 | `verify` exits 8 for a missing commit. A power loss had removed its unsynced entry, and a repair had rolled its pack back, while `verify` ran. |
| 900301946 at ff6d2b0 | A push is partial, because a seal or an epoch has voided its entry for corrupt objects. |
| 900250939 at fb5325c | Maintenance by release 0.1 fails on a stale server. |
| 900283728 at fb5325c, 900212065 at f50ad53 | Both servers leave service, although one is intact. The second has the message of [SM5](bug-SM5-late-entry-flags-the-intact-server.md). |
| 3000000801804, during the fix of UG20 | `--accept-loss` exceeds the simulated hour. One lost value is in many commits, and it was still accepting one about every 73 s. |
| 3000001100128 at 376afd3 | After an accepted loss and a sync, `remote status` in a lab exits 8 for a head that the lab has not pushed back. |
