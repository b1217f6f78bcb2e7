# RO2: a lab adopted the empty pair of a rebuild

- **Found by** an independent tester, in a rebuild at the old URLs while labs synced. Release 0.5 has it too.
- **How it showed.** One lab pushed its refs to the pair that `remote init` had just created, with exit 0. `remote copy --replace` then exited 2, since the destination held another repository.
- **Cause.** Only the discovery compared the repository. It had found store directories that had no `state` yet, and the next read accepted whatever snapshot they had by then.
- **Fix.** `checkRepository` applies to the first snapshot of a directory, whichever read finds it. It costs no request.
- **Test.** `TestLabRefusesARemoteThatIsCreatedDuringItsCommand`.
