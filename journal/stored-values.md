# Values that the server already has

## Problem

A push compared each key only with the same key in the parents. With `bkv-bench bytes --cases stored`, a rename, copy or revert of
500 values of 37 KB moved 1.003 times their size, and a revert in a lazy clone 6.0 times. The [closure check](closure-check.md) required
that: it is local only because an upload lists all that its commits add.

## How an omission is justified

Only the last option was built.

| option | result |
|---|---|
| Ask the object index | It adds round trips, trusts derived data, and finds objects that a fetch of one branch does not get. |
| No proof; the check tries every value that the commit removes | Renames only, and the check needs a set of unbounded size. |
| A link to the slice that has the object | A position proves nothing about content, and a repair would have to translate it. |
| An ancestor and a list of keys | The ancestry needs its own proof, the descent takes a round trip for each level, and a key has up to 4 KB. |
| **The hashes on the way from the parent to the object** | Chosen. |

The check follows only references that it has read, so no path can prove a wrong claim, and it requests the members in batches. A path
names no slice, so a repair copies it unchanged. It costs 32 bytes for a leaf of about 32 values, and as much for each commit of distance.
The writer omits what the checker's own function reaches.

The four ratios became 0.0013, 0.0016, 0.0002 and 0.0031. [performance.md](figures-of-formats-1-and-2.md#stored-values-and-small-pushes) has other sizes.

## Finding the path

Nothing maps a value to its keys, and an ordinary push must not pay for a search. The order of the local packs is the hint: a value that
was stored before the parent commit is not new, and justifies a long search. A full fetch stores its heads once more, so that they follow
their closures. The CPU time of a push of 50 new values was 27.3 ms without the search and 27.6 ms with it, as medians of 30 alternating
runs on a loaded machine. Pushes of a million values took 13.5 and 14.4 s without it, and 12.8 and 18.4 s with it, in the same memory.

## Wrong guesses

- An ancestor on the server seemed to imply its objects. After an accepted loss it does not, and the user who puts the lost value back
  must get it saved. Waiting for the answer would add a round trip, so the request runs beside the upload, which is repeated if necessary.
  Deltas use the same check. It trusts `buckets/`: if that is deleted, such a push relies on the lost object like on any unnoticed bit rot.
- A lazy clone that exports values stores them after the parent, so their copies looked new, and the search ended with 19% of them
  unmatched. The first match of such a value now extends the search.
- A loss that a repair has reported, and nobody has accepted yet, needs the same check. A push now also reads the scrub's missing commits.
- An import of many commits stores new values before their parents, so each got a long search. A push of 20,000 appends took 184 CPU seconds.
  It takes 41 now that an upload ignores that order after 24 such searches.

## Not done

- Merge commits are not searched, and at most 524,288 objects of one commit are.
- A lazy clone searches only the commits and nodes that it has. It recognizes a renamed file at `import` only with `--delete`, and
  only under the imported prefix. Otherwise it stores the value locally once, although it does not send it.
- A repair that rebuilds an upload, or copies it to a server of format 1, writes every object.
