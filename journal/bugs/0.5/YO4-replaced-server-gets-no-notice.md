# YO4: a replaced server got no notice from a repository that had only read it

- **Found by** an independent tester of the manual's procedures.
- **How it showed.** The operator's repository had run only `remote status`, `verify` and `metrics`. After `set-url` and the admission, the old server still served `--allow-partial` reads, and nothing warned.
- **Cause.** Those commands store no directory, and `set-url` remembered the old URL only together with one.
- **Fix.** It now remembers the URL alone. An admission of exactly one server of a pair then expects the directory that it replaces at that URL. One of both servers writes nothing there, since a rehearsal may have had a real URL by mistake.
  If that URL does not answer, or the admission is killed first, there is still neither a notice nor a warning.
- **A regression (YR1).** The first version also warned of a silent URL, and advised wiping that disk. After a mere change of address, that was the only intact server. `TestAdmissionAdvisesNoWipeOfAnUnknownURL` guards that.
- **Test.** `TestAdmissionMarksAReplacedServerThatItsRepositoryHasNeverStored`.
