# YO4: a replaced server got no notice from a repository that had only read it

- **Found by** an independent tester of the manual's procedures.
- **How it showed.** The operator's repository had run only `remote status`, `verify` and `metrics`. After `set-url` and the admission, the old server still served `--allow-partial` reads, and nothing warned.
- **Cause.** Those commands store no directory, and `set-url` remembered the old URL only together with one.
- **Fix.** It now remembers the URL alone. An admission of exactly one server of a pair then expects the directory that it replaces at that URL. One of both servers writes nothing there, since a rehearsal may have had a real URL by mistake.
  If the admission is killed before it has stored that directory, the old server still gets no notice.
- **Test.** `TestAdmissionMarksAReplacedServerThatItsRepositoryHasNeverStored`.
