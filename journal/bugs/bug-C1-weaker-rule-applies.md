# C1: a weaker rule applies although nobody accepted it

**Found by** the testers of the core protocol, of histories (H5) and of merges (MG5).

**How it showed.** One lab replaced a `conflict` rule with `union`. A merge of two labs that both had that change, or the leader of
concurrent syncs, applied it with exit 0.

**Cause.** With three or more heads, `newRuleFilter` compared the rule only with that of ours, and accepted any rule on which the other
heads agreed.

**Fix.** The rule is compared with that of every step's base, whichever head is ours. The comparison with ours stays as a further refusal.

**Test.** `TestNoSetOfHeadsWeakensTheRuleOfItsBase` fails on 0.3. The three scripts pass.

**Cost.** After a weakening, `--rules` is needed until every merged branch has pulled it.
