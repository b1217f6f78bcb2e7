# FP2: no snapshot can follow one with the highest encodable number

**Found** by the port of `TestRepairSucceedsAfterAnEntryWithTheHighestEncodableEpoch`.

**Shows as** "malformed snapshot" at the next repair or change of a setting, after a valid snapshot whose version, generation or epoch count is 2^59 - 1.

**Cause.** The next snapshot has a number that no decoder accepts. Format 2 treated an entry with such an epoch as damage.

**Fix.** A counter above 2^48 makes a snapshot malformed, and a malformed snapshot counts as a lost one, which `repair --admit` replaces.

**Test.** `TestRepairSucceedsAfterASnapshotWithTheHighestEncodableCounter`.
