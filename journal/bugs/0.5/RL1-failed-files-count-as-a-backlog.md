# RL1: conflicting files made `max-push-size` refuse every small commit

- **Found by** an independent review of the batches. Release 0.5 did not have it.
- **How it showed.** Ten conflicting files of 1 MiB, with a `max-size` of 8 MiB and a limit of 6 MiB: commits of six bytes declared 10 MB, and the lab saved nothing more. The watcher logged the ten files 73 times in 25 s, and read 1.5 GB.
  During an outage, the waiting files of a first import accumulated likewise, into one commit of four times `max-size`.
- **Cause.** A file is stored before its conflict is known. The job exempted such a file from the shares, but forgot that whenever nothing was deferred, and then found the same backlog again.
- **Fix.** The job keeps the paths that it has stored and then skipped. They have a share of their own, are retried in rounds at the pace of ordinary scans, and stay failed while they are deferred. The deferred files of a share are declared
  only once that share has committed an eighth of a full batch. The message is therefore prepared after the files are compared with their keys.
- **Test.** `TestConflictingFilesAreNoBacklog`, `TestFilesThatHaveFailedAreAnnouncedAndCommittedInBatches`.
