# TS2: `status --json` listed an unsaved file under another path

- **Found by** a test of 8ab3b144, with a file name in Latin-1.
- **How it showed.** The list was complete by its count, and had U+FFFD in place of the byte. A script that deletes every unlisted file deleted the only copy.
- **Fix.** Such a path sets `unsaved_files_error`, so the list is incomplete. Each skipped file in JSON, also of `import`, has `path_base64` in that case.
- **Rejected.** `path_base64` alone, which an existing script ignores. Lone surrogates, which only Python decodes to the same bytes.
- **Elsewhere.** Keys are always UTF-8, and so are the paths of imported files. No other JSON names a file below an import.
- **Test.** `TestPathThatIsNotUTF8MakesTheUnsavedListIncomplete`.
