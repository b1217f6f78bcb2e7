# OU4: a pickled file system reads another clone

**Found by** the independent check of 9dcd9345.

**How it showed.** A relative `repository` was resolved in the working directory of the reader.

**Cause.** fsspec's metaclass stores the arguments after `__init__`. It also derives equality from them, so two different clones were equal.

**Fix.** A derived metaclass stores the absolute path, and computes the token from it.

**Cost.** None.

**Tests.** `test_copy_of_a_file_system_keeps_its_clone`.
