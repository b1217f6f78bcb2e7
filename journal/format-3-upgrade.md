# The upgrade to format 3 converts the data

## Problem

Format 3 gives a slice one address on both servers. Formats 1 and 2 have other offsets, links and even other slices on each server.
The upgrade must work in place on 1.5 TB, survive a crash at any step, and stop releases that know nothing of it.

## Options

| | A. legacy set (the first specification) | B. push from a clone | C. transcode slices (chosen) |
|---|---|---|---|
| idea | keep the old packs and indexes; a zero address leads into them by commit hash | fetch everything, and send it through the uploader | copy each old slice's records into a new slice, and translate its links |
| old formats stay in | every reader, healer, verifier, scrubber and `gc` | the old fetch | `upgrade`, which needs their decoders |
| old code that must stay | at least `lengthlog` (1,033 lines), `remote/download` (3,524) and `closure` (662), plus a second healing path | `fetch` (3,024) and all below it | `lengthlog`, and the read side of `remote` |
| healing of old data | by hash, or the peer's whole set; two sets must never mix | as any slice | as any slice |
| extra disk | indexes only | the store, on each server and on the operator's machine | 1.0 to 1.5 times the store on each server, until the old files are deleted |
| time for 1.5 TB | minutes | every tree is walked again | 1.5 to 4 hours at the rates below, with the labs online |

Only C was built, so the figures of A and B are counts of existing code and reasoning. A is faster once, and costs every later change to
format 3. It also leaves nearly all of the user's bytes outside the format whose point is that healing copies files. B needs a 1.5 TB clone, and
the uploader reads back the base of every delta. C keeps deltas, reuse paths and the split into parts as they are, and needs no local store.
The package has about 1800 lines.

## Measurements

One shared machine with a load average of 33 to 78 on 32 cores, 4 cores for the client, a pair written by release 0.4.

| data on each server | transport | copy | locked out | indexes | peak memory | old and new size |
|---|---|---|---|---|---|---|
| 1,000 values of 1 MB | local, 3 runs | 3.7, 3.8, 4.8 s in all | under 0.1 s | | 445 MiB | 954 MiB of values; 957 MiB |
| the same | OpenSSH on loopback, 3 runs | 5.9, 7.6, 9.6 s in all | 0.1 s | | 420 MiB | |
| 100,200 pushes, 600 branches, 4 million objects | local, 2 runs | 11.3, 16.8 s | 2.8, 3.1 s | 14, 17 s | 440 MiB | 769; 919 MiB |
| the same | OpenSSH, 1 run | 16.1 s | 5.1 s | 40 s | 421 MiB | |

Two `cp -r` and a `sync` of the same gigabyte took 2.0 s. The upgrade also hashes every record. Extrapolated, a year of 600 labs (5 million
pushes) locks the labs out for 3 to 4 minutes. The memory for such a history is an estimate from the sizes of the structures: 2 KB a push.

The cost elsewhere: packs are filled in the order of the pushes, so one lab's old pushes are no longer adjacent. A clone of one branch of the aged
pair takes 210 requests and 434 KB of index bytes, and took 142 and 145 KB. An order by ref would recurse deeply wherever branches merge each other.

## Decisions

- **Links are translated by commit, not by slice.** The second server's slices are then read only for commits that the first lacks, and the
  same lookup replaces a corrupt slice by the peer's, or by a repair's copy.
- **Each server's record gets that server's own moves.** The first plan merged the two logs, which needs ancestry, rules for diverged heads and
  `recovered/` branches. Format 3 has all of that already. Only the sequence numbers are aligned.
- **Random pack IDs and a journal, not deterministic addresses.** The content of a pack depends on provisional entries, on restores and on which copy
  was intact, so one derived name could stand for two contents, and a late replace could destroy one. Range files avoid that, but would cost each
  first lazy read two more round trips forever. A kill wastes at most one batch of 64 MiB, which `remote gc` frees.
- **A reserve, not a clean-up, protects the old format from a full disk.** Deleting the copied packs would race with a second upgrade that is about to publish
  them. The reserve is deleted after a failure, and also just before the fence, so that the records have room.
- **The whole log is read again in each pass.** A cursor would have to notice every power loss. The log is 6% of the aged store.
- **Dates** follow the rules of release 0.4; see [format-3-dates.md](format-3-dates.md#the-upgrade).

## The fence

The model (format-3-ref-model.md) assumed a fence that no release passes. Each part below was removed once, with this result:

| part | without it |
|---|---|
| an epoch entry with a foreign nonce, and an entry of an unknown kind | a paused push exits 0, and is missing |
| `packs/failed-fsync` as a directory with an entry | a paused repair writes the old `format` again, the next repair clears the mark, and a later push exits 0 and is missing |
| a step of 2^18 epochs | no test fails. It stays for releases before 0.4, which ignore that marker |

The released programs were then stopped before each request, through a proxy, while a whole upgrade ran. Afterwards each resumed, ran `repair`, and pushed again.

| release | operation | stops | exited 0 and missing |
|---|---|---|---|
| 0.4 | push, on a pair and on one server | 48, 25 | 0 |
| 0.4 | `maintain` that finds corruption, likewise (writes, and reads of `format` and `lengths`) | 94, 50 | 0 |
| 0.3 | push, `maintain`, on a pair | 44, 89 | 0 |
| 0.2, 0.1 | push, on a pair | 33, 29 | 0 |

Remotes and clones that each of 0.1 to 0.4 had written gave the same refs and reflog afterwards.

## Wrong guesses

- That accepted losses would have to be refused. Omitting the listed records sufficed, as the readers' rule for losses is common to all formats. But a value
  that a clone has restored since lives in a slice that no move reaches, and would have gone with the old files. It now becomes a part of the last move.
- That an old lazy clone would notice the upgrade. It read the old packs until those were deleted, and then reported a missing object.
- That a replay of the log gives the heads. With a corrupt entry before the checkpoint it gives old ones, while clients see the new ones. The upgrade compares both.
- That free space for the packs suffices. With small objects, the two further copies of the tables add half.

## Without the old protocol

The first version read the old files through the old client's packages. `oldformat` replaces them with 1,200 lines. It replays from offset 0 only, so it needs no
checkpoint buckets, selections or views. All earlier tests, which the old writer still fed, passed on it before they were rewritten.

| check of the old client | now |
|---|---|
| stale flag, damaged entry, failed fsync, witness, the peer's position and stale epoch | kept |
| the heads of the checkpoint equal those of the replay | the running hash at the checkpoint's position, which covers every entry |
| entry copies | kept. Without them the upgrade would refuse a record that release 0.4 finds intact, and so never repairs |
| retired directories | dropped at first, and restored. Release 0.3 heals a retired server once `buckets/` is deleted, and the upgrade of that pair left the replacement without a fence. The fixture `retired` has that case from the real programs |
| a position of a superseded epoch, a fence over a loss | dropped. Each server gets its own moves and both get all slices, so format 3 catches up a server that is merely behind. A superseded position still marks a gap in the dates |

A clone's old state is named by URL. Rewriting it at a `set-url` took 150 lines, so the clone now only remembers the URLs under which it is stored.

The new program cannot repair an old remote. The alternative was to keep 7,400 lines for that. The messages name release 0.4, and `--survivor` needs no repair.

### Tests without the old writer

| option | result |
|---|---|
| a test-only writer | It would encode what the decoders expect, and have no repair. It serves only the dates, whose clocks a real program cannot fake |
| build the releases in CI | The paused runs take 15 minutes, and need the history |
| **an archive that the releases have written** | 82 scenarios in 1.2 MB, with what release 0.4 reads from each, and the recorded writes of a push and a repair |

The first archive had 37 MB: each server's `reserve` is 256 KiB of random bytes. An upload in parts needs 4 MiB of incompressible records, so its values share one random block,
which the archive stores once. A delta needs 128 KiB.

A recording cannot react to a reply, so `generate.sh` also pauses each real release before each request of a push, and each write of a repair. In 395 runs no push exited 0 and was missing.

The new fault tests found no loss. They found that an unknown required feature was ignored, and that an
overtaken upgrade advised a repair. Of five mutations, three failed a test. One is also stopped by the membership check of every entry. The other, a fence that counts
without an acknowledgement, fails only in the model.

### The rollout

With one protocol in each program, some machines always wait. The copy takes hours and the fence seconds, so `--prepare` separates them.

Deleting the old files by hand, as the first manual said, also deleted the fence, and relied on the operator for the verification. `--delete-old-files` does that first, and keeps
`lengths` and the marker: 23 MB of 2,175. An automatic deletion would remove the only way back before anybody has taken a backup.

A pair with 2.2 GB, 50,400 pushes and 2 million objects; 4 cores, load average 26 to 54; three runs each, the builds alternating:

| | copy, before | copy, after | fenced | indexes | peak memory after |
|---|---|---|---|---|---|
| local | 27.7, 17.3, 14.7 s | 8.7, 8.5, 12.1 s | 1.6 to 3.3 s | 5 to 12 s | 750 to 800 MiB |
| OpenSSH on loopback | 39.9, 24.4, 29.6 s | 18.4, 16.2, 21.0 s | 2.5 to 5.7 s | 14 to 20 s | 610 to 620 MiB |

Two concurrent `cp -r` and a `sync` took 10.7 s. Three changes were measured only together: the next batch is read while the current one is encoded, the buffers of written packs are reused, and the reserve
comes from ChaCha8 instead of the kernel, which had 11% of a profile. They cost about 200 MiB. The verification and deletion took 24 s.

250,200 pushes with 10 million objects took 39, 6 and 91 s for the three phases, and 898 MiB. `GOMEMLIMIT=400MiB` gave 595 MiB, and 201 s in all.

## Memory

The heap followed the pushes, of which 3,000 labs make 25 million a year.

| option | outcome |
|---|---|
| Smaller structures | By their sizes about 500 bytes a push, so 12 GB and no bound. Not built |
| Stream each ref through files | Dates need all entries in record order, and sequences both servers' lists, so it would be a second implementation of both. Not built |
| The same structures in a mapped temporary file (chosen) | One allocator of 200 lines. It needs `unsafe`, and the rule that nothing in it is the only pointer to a heap object |

The moves of one ref share blocks of 16 KiB. A pass over one ref then reads few pages, and a pass in record order has one page open for each ref. Only the table of commits is read at random.
The first pack's worth of bytes stays on the heap, so with the tests' packs of 2 KiB every fixture uses the file.

A synthetic pair with a million pushes on 600 branches; local disk, 4 cores, a load average near 30, one run each:

| | peak anonymous memory | temporary files | copy | fenced |
|---|---|---|---|---|
| before | 2,074 MiB | | 48 s | 48 s |
| after | 396 MiB, which is the collector's limit | 1.5 GB | 31 s | 29 s |

The live heap grew by 953 bytes a push before; `TestHeapOfAnUpgradeIgnoresThePushCount` now allows 40. One of the two nonces of each receipt had also stayed in a map.

**Independent check (model-labelled).** No value in the file is the only pointer to a heap object, and no goroutine uses it after `Close`. With 60,000 pushes the program gave the same reflog with `TMPDIR` on a disk,
on tmpfs, on tmpfs of 100 KB and of 20 MB, and missing; the last three warn. A kill left no file and no used block. The package's tests pass as a 32-bit program, although no release is one. Three faults were found by reading:

| fault | now |
|---|---|
| Written zeros reserve nothing on a file system with copy-on-write, so a full disk raised SIGBUS | An error that names `TMPDIR`. The test truncates the file instead |
| After a failed write-back, an evicted page would return older bytes | An fsync before the refs are written, and another before the first snapshot |
| Windows cannot unlink an open file, so a kill left it | `FILE_FLAG_DELETE_ON_CLOSE`. Compiled only: the installed Wine cannot start a Go program |

## Left open

- The heap still follows the packs, and the moves of the largest branch at about 100 bytes each by the sizes of the structures. The temporary file was not measured on a machine that cannot cache it.
- The indexes, which follow the release of the temporary files, peaked at 397 MiB for 250,000 pushes, and at 492 and 706 MiB for a million, in about 200 s. In a profile, the blocks that one new segment of the ancestry
  index reads from the earlier ones grew from 26 to 64 MB during that phase. More than a million pushes were not measured.
- For small pushes, the object index is now the longest phase. The remote is in service meanwhile.
- With one server down, a command on an old remote waits for the retry timeout, since that server might be the upgraded one.
