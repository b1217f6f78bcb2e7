# TL2: one lab's tag `origin/main` freezes that revision in every clone

**Found by** the tester of clients, and by the tester of the core protocol (TC3).

**How it showed.** After a lab pushed a tag named `origin/main`, `get --at origin/main` gave the old value in every clone, with exit 0.

**Cause.** A name was looked up among tags before remote branches and namespaced names.

**Fix.** A tag comes last, since any lab can create one and nobody can delete it. A local branch that would hide another ref at another
commit exits 2.

**Test.** `hidden_refs.txtar` fails without the fix. The tester's script passes.

**Cost.** Such a tag needs `tags/NAME`, and such a branch `heads/NAME`.
