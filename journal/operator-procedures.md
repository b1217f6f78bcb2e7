# The operator's procedures

The check of 9dcd9345 found that most procedures of the manual worked only once, in the author's shell, and without a fault. The tests had run them with `set -e`,
the variables set, and the `sshd` and `systemctl` lines deleted, which hid each of those faults.

## Testing the manual

| option | result |
|---|---|
| rewrite the paths of a block, and run it on the machine | the earlier tests. A missed path or an empty variable reaches the real file system as root |
| stubs for every command | safe, but it shows only the arguments |
| a host for each server, in mount, process and network namespaces, whose root is a tmpfs with a read-only `/usr` | chosen. `useradd`, `sshd`, `pkill` and `chattr` are real, and end with the namespace. Only `systemctl` and `sync` are stubs |

A new cluster for each interrupted line would need about 70 of them. The test instead kills one cluster's procedure after its first line, starts it again and kills it after the second,
and so on, while a lab pushes. The 35 cases took about 20 s, three at a time. An interruption within a line is left to the tests of the commands.

## Stopping pushes to the old servers of a move

| option | result |
|---|---|
| make sshd read-only | bkv cannot check it, and the documented line had no effect. Reads still give old heads. It remains for a source of which one server is dead |
| a required feature | release 0.5 would advise an upgrade of bkv, and only `remote init` and `remote upgrade` may add one |
| let `--replace` retire a writable source | a rehearsed rebuild would retire the offsite copy |
| `--retire-source` writes the existing notice `retired:` for every member | chosen. Release 0.5 exits 8 and advises `set-url` |

The last copy must follow the notices, and so must read servers that serve nobody. The notice therefore keeps the ID of the snapshot before it, and that one session undoes it in memory.
Each member's notice is made from its own snapshot, which keeps the evidence of a stale one. A first copy precedes the notices, so that a wrong destination stops no lab.

A split branch used to make each copy exit 3 until a lab merged it. On a retired source nobody can, so the copy now keeps both heads.

## An admission that finds nothing new

It is either a repeat or a restore in place, and the servers have the same bytes in both cases. A flag in the snapshot for an unfinished admission would cover a killed command, but
not one that is repeated after it has succeeded. So the operator states the restore, with `--rolled-back`. This breaks a script that relied on the inference, which now gets a warning.

## Copying to a destination that has lost data

Teaching `repair` to read a second remote needs a new argument, and a clone with both. The copy has both sessions already, so it runs the existing healing with one more source of slices
(`rebuildSlice`) and of objects (`restoreObject`). Writing the replaced slices back was the first idea for an accepted loss. It misses values that the destination never had in any slice.

A copy back first rewrote only the slices that the scrub had reported. A seeded test with random kills failed in 15 of 80 seeds, apparently because a killed retry
leaves that list empty, and damage that only `verify` has seen is never in it. A copy back now hashes the whole destination, and 150 seeds pass.

The other costs: a copy reads `absent` once more, and a replacement reads the scrub's file. Restoring an accepted loss runs a closure check of the whole destination, once.

## The append-only job

Writing the real name of the store directory into the job is not enough, since a key can rename that directory. A sticky parent that belongs to root prevents the rename, and works with
release 0.5, but lets a key create another store and forge its admission. The immutable parent prevents both. Its cost is that the probe had to move into the store directory, so a clone of 0.5
that has never written fails there.
