# One push protocol

**Problem.** The program had two protocols behind a selector: 153,000 lines of source, against 116,000 in release 0.4. Only `remote upgrade` still needs formats 1 and 2, and only to read them.

**Decision.** Delete the old protocol with its tests, once each test had a row in [ported-tests](ported-tests). Package `protocol` assembles the one session, and `backend` keeps only the
interface that hides the remote from `tracking`, `lazy`, `branchsync` and `maintenance`. Keeping the old writer for the benchmarks was the other option. They drive an earlier `bkv` instead:
`bkv-bench history --upgrade --old-bkv PATH --old-release 0.4` ran 530 operations through 20 killed upgrades without a violation.

## What the two protocols had hidden

| hidden by | fault | now |
|---|---|---|
| the fixture, which added `--admit` to every repair on format 3 | In the clone that had saved a head, `verify` and `repair` exited 0 although its entry was zeroed. | fixed |
| the same | Another clone's repair of a single server does not end a remembered failed fsync. | fixed: the snapshot counts full repairs |
| the selector, which opened a remote that was never contacted with the old protocol | A second, empty remote turned a lazy clone's lost object from exit code 8 into 2. | fixed |
| a script that waited for the text about the checkpoint, which was always 0 | The script of detached maintenance made no step due, and so tested nothing. | it pushes 4 MiB |

## What went with it

- The urgent maintenance step, the step within a push, and the delay of a contended one. Format 3 never asked for them.
- The comparison of two object indexes by stored digests, and the digest section of each index file. `verify --quick` compares the listings of the packs. A full `verify` has two sorted lists, and merges them in 25 lines.
- The second entry size of the object index. Its tests had run only on the old one.

## Wrong guesses

- The simulator's checkpoint interval looked unused. Its draw also selected the default of `Sizes.ReadBack`, and without the draw every seed would have had another workload. The draw stays, under its real name.
- A header with a link without an address looked safe to reject. `TestMalformedLinksAndMovesCostOnlyTime` requires that it stays readable, so the decoder omits the link. A move without an address is rejected.
- `StepHealing` has no caller in the product. It stays, since two fault tests need a return to service without the scrub that would hide its result.

## Types with over 100 methods

`bkv.Repository` declared 153, `store.Store` 137, `replica.Member` 120 and `merge.merger` 108. Each now embeds a lower layer with the methods that need only that layer's fields, so the compiler checks the direction of the dependency.
Named fields would also have shrunk the method sets, and would have changed every call. With the promoted methods, those sets are as large as before.

## What the shifted seeds found

One session fewer before each maintenance step gave every schedule other nonces. Three seeds and one directed test then failed, and the two faults below are fixed.

- A comparison of packs failed if `remote gc` had removed a file since its listing.
- A merge of offers copied only the first parent of each offered merge into its header. Parents are in hash order, so a lazy fetch of 32 combined syncs read up to 13 packs. It now read at most 4 in each of 6 seeds.
