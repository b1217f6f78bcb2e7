# YL10: after two interrupted exports, a file no longer followed its key

- **Found by** an independent test with SIGTERM, and by 700 rounds of exports that were killed at random times. Release 0.5 has it too.
- **How it showed.** One export deleted a file, and another wrote it again. Each later one kept it as "not known to be in any commit", until a person deleted it.
- **Cause.** The claim of a killed export was dropped only if the file had its recorded version, which a deleted file has not. Two claims with different versions merge into an unknown one.
- **Fix.** While no export runs, the claim on an absent file is dropped, and its version is stored as unknown, which is how every command already saw it. No round of about 1,000 showed it afterwards.
- **The first fix had a regression (YM1),** which an independent test found. It also stored an unknown version if the claim was for the recorded one, as when an export restores a deleted file.
  The running export still saw the old version, and so recorded none. Such a claim is now only dropped.
- **A directory at the path also kept the claim,** in 18 of 1,200 rounds whose keys changed between files and directories. It now counts as an absent file.
- **Rejected.** Letting a new claim replace that of a deletion. If it has the recorded version, and its export is killed too, `import --delete` would take the absent file for the user's deletion.
- **Tests.** `TestFileThatKilledExportsHaveDeletedAndWrittenKeepsItsVersion`, `TestFileThatIsRestoredAfterAKilledExportKeepsItsVersion`,
  `TestFileThatKilledExportsHaveTurnedIntoADirectoryAndBackKeepsItsVersion`.
