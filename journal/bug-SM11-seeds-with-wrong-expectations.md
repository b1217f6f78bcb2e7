# SM11: seeds that seemed to show a loss or a wrong value

**Found by** the simulation. In these the check was wrong. Each passes at its own commit with only that check replaced.

| Seed and commit | How it showed | Cause | New check |
|---|---|---|---|
| 3000000721881 at b68a56b | A server lacks an object of an intact commit. | Its only record was the third delta of a chain on a destroyed base. The check followed chains in one pass, and that delta's part came before the part of its base. | It repeats the pass. It also requires an object that has any other record, which it used to excuse. |
| 900255089 at fb5325c, 900352414 at e146d16, 900382788 at 096caf7 | A wrong value. | Each read was of a commit in which `--accept-loss` keeps the intact values of a discarded one. The model expected the values of its parent. | Each key that such a commit changes must have the model's value for the discarded commit. |
| 900351090 at e146d16 | A fetch exits 3 after the recovery. | An unsaved tag of that clone had lost its name, for which the manual promises exit 3. | That error passes only if the tag was never saved, and a server that has lost data has accepted the name for another commit. The rest of the read is checked as before. |

Three more seeds were bugs: [GP1](bug-GP1-status-after-a-restored-discarded-head.md) and [GP2](bug-GP2-verify-during-a-power-loss.md).
