# A revert of several commits is one merge

A resolve file has one resolution for a key, so a revert may have only one conflict for it. Release 0.5 ran a merge for each run of the selected
commits, which gave three bugs (ME1, ME6, TL1).

| option | result |
|---|---|
| Keep the rounds, and apply a resolution where its ID matches | Not built. Two conflicts of one key need two resolutions, and TL1 remains. |
| Replay the other authors' edits onto the oldest version | Not built. With `--author 'lab-*'` the commits are concurrent, and the difference between two of them looks like somebody's undo, so one stays. |
| Undo the changes in the newest selected version | Built first. Right on a line of history, but concurrent commits conflicted in many of the 90 test histories, because that version lacks the other branch's edits. |
| Undo them in the current value; where that lacks a change, put the change into the base | Chosen. The merge then reports exactly the elements that somebody else has edited. The previous option is the second attempt, for rules without cell resolutions. |

If the rule cannot separate the changes, the base is a sentinel, and the key is a conflict of the whole value. A wrong guess: a sentinel alone does not
make a conflict if both sides are equal, and they are when the author overwrote a correction with the original value.

The model found two more cases in the first version: a correction that restores the value from before one commit, with an earlier commit behind it, and an edit
back to the value that the author had left. The first is fixed. The second is the limit of every three-way merge, and the manual states it. Release 0.5
reported some of those as conflicts, by accident of its rounds.

Cost: a key that other commits changed in between is parsed two more times for each run of commits. Other keys are not read. This was not timed.

A second wrong guess: comparing the *names* of the edited elements is enough. An object that the author added is one element, so a field that somebody added
within it was deleted silently. The base and the target must differ by exactly the contents of the change (`TestRevertKeepsEditsWithinAnAddedElement`).
