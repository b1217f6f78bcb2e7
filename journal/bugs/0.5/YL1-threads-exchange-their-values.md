# YL1: threads that shared a Python transaction exchanged their values

- **Found by** the independent test of 0ae622d0.
- **How it showed.** Several threads called `put` on one `Repository.transaction`. Most runs raised `InvalidError`. About one in 90 succeeded, with the values of other keys in 4,221 of 12,000 keys.
- **Cause.** An edit has only the size of its value, and the values follow each other in one buffer. Nothing kept the two in the same order.
- **Fix.** One lock covers `put`, `delete` and the request. A thread that waits for it during the request gets `ValueError`.
- **Test.** `test_threads_that_share_a_transaction_keep_their_own_values`.
