# DR8: two repairs choose the same epoch

**Found by** the review of the design.

**How it showed.** After two restores of both servers, both repairs in one clone chose epoch 2.

**Cause.** A clone that had never fetched stored no position.

**Fix.** It stores the servers' formats and positions after a repair. TO1 is the case of different clones.

**Test.** `TestRepairsInACloneThatHasNeverFetchedChooseDifferentEpochs` fails on 0.3. There is no script.
