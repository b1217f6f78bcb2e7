# H7: a conflicted sync, or a switch, discards a staged change

**Found by** the tester of histories.

**How it showed.** The branch moved to a commit that had the staged value, and then back. The staged change was gone, with exit 0 or with
the message that nothing was changed.

**Cause.** `setHead` treated an equal change on both sides as a clean merge, after which the key was no longer staged.

**Fix.** No move of the branch may change a staged key, even to the staged value. `setHead` checks that, and a dry run predicts it.

**Test.** `TestNoMoveOfTheBranchAbsorbsAStagedValue` fails on 0.3. `repro_sync_drops_staged_change.py` passes. The model of
`TestRandomOperations` allowed the absorption, and now expects the refusal, as the documents always did.

**Cost.** Such a pull or switch exits 2 until the change is committed or discarded. One more tree merge while changes are staged.
