# WR4: maintenance writes a marker into another remote

**Found by** a tester of the operator's tools. If the directory of another remote had no `format`, `maintain` created retirement markers in it.

It has the cause and the fix of [WR1](bug-WR1-test-copy-retires-a-server.md): the attempt at UI1 that wrote those markers is undone. The tester's script passes.
`TestMaintenanceWritesNothingIntoAnotherRemoteWithoutFormat` fails with that attempt.
