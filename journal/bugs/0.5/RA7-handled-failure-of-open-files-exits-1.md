# RA7: a handled failure in a block of `fsspec.open_files` exits 1

- **Found by** the review of 64e0ab3e, which introduced it.
- **Symptom.** A program caught an exception from a block with two files, wrote another value, and exited 1.
- **Cause.** The first `close` raised the exception again. `OpenFiles.__exit__` then skipped the other files, which counted as unclosed.
- **Fix.** `close` does not raise an exception that this `__exit__` is already propagating.
- **Test.** The case "handled failure of several files" in `test_discard_reports.py`.
- **Open.** Libraries that leave a file unclosed after their own failure have the same effect. The finalizer cannot tell that from an omitted `close`. Exempting empty files would silently lose an empty value, so that was not done. `open` checks its text options before it creates a file, so an unknown encoding leaves none.

Two other programs exit 0 and store nothing, with bkv and with fsspec's local file system alike: one removes its open file, and one compresses through the method `open` of `simplecache` (PY1). An attempt to report the second [was undone](PY1-YL3-writes-behind-a-cache.md).
