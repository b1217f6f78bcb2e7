# One failed read hid a lost head's slice for the life of a process

- **Found by** a tester's reading of commit 7927783a.
- **How it showed.** A lazy clone with a read-only key had seen a head whose entry the server then lost. After one failed read of that slice, each `Get` at that commit exited 8 in the same process. A new process succeeded.
- **Cause.** That commit made an unreadable slice of a lost head final, so that a sync does not read hundreds of them for each object. It did not distinguish an absent slice from a server that had not answered.
- **Fix.** Such a slice is read again if a server has failed its last read.
- **Test.** `TestLazyReadOfALostHeadSucceedsAfterAFailedReadOfItsSlice`.
