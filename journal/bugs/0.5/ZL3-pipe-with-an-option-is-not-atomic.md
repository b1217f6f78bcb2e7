# ZL3: `pipe` of a dictionary with an option is not atomic

- **Found by** an independent tester. Release 0.5 has it too.
- **Symptom.** `pipe({...}, mode="create")` raised `FileExistsError` for its second key, and the first stayed staged.
- **Cause.** With an option, `pipe` ran fsspec's loop, which stages each file by itself outside a transaction.
- **Fix.** It shares the code of `put` with options, which collects the files in one request. `copy`, `mv` and `rm` have one path for all options.
- **Cost.** Such a call needs temporary space for all of its values.
- **Tests.** `test_pipe_with_an_option_stages_all_keys_or_none`. `test_pipe_with_an_option_keeps_no_descriptor_for_each_key` excludes a fix by a plain transaction.
- **Two regressions,** which a test of the fix found: two spellings of one key passed `mode="create"`, and a trailing `/` hid the suffix from `compression="infer"`. The paths are now normalized and compared first. The test is `test_pipe_with_an_option_normalizes_its_paths`.
