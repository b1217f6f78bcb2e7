# TE2: the report of a table conflict among several heads can be wrong (open)

**Found by** a tester's random daily merges, in one of 14 runs.

**How it shows.** Three or more heads conflict in a table, and one forked before most rows were rewritten with equal values. The merge is refused, as it must be.
The report can claim renumbered rows, quote a value that no head has changed, and omit a conflicting cell.

**Cause.** Not diagnosed. This script shows it, with a control:

```sh
#!/bin/bash
# l0 and l3 conflict in row 2, gain (l0d6, l3d6). l1 forked earlier, and conflicts with main in row 2, off.
# Defect: the reason names "l1d3", which no head wrote since its base, and the conflict in "off" is not listed.
# Control: the merges of two heads name the right cells and values. The fold order follows the hashes, so the script runs 8 times.
cd "$(mktemp -d)" || exit
commit_table(){ printf '%s\n' ch,gain,off "$@" | bkv put -q cal.csv; bkv commit -q -m "$run"; }
for run in 1 2 3 4 5 6 7 8; do bkv init -q $run; cd $run
printf '[[rule]]\npattern="*.csv"\nmerge="csv"\nkey="ch"\n' | bkv put -q .bkv-merge.toml
commit_table 0,r4,0 1,l1d4,0 2,l1d3,l3d3 3,r5,l1d2 4,l1d5,0 5,r4,0
bkv switch -q -c l1; commit_table 0,r4,0 1,l1d4,0 2,l1d3,l1d6 3,r5,l1d2 4,l1d5,0 5,r4,0
bkv switch -q main; commit_table 0,r9,0 1,r9,0 2,r9,0 3,l2d5,0 4,r10,0 5,r9,l3d5
bkv switch -q -c l0 main; commit_table 0,r9,0 1,r9,0 2,l0d6,0 3,l2d5,0 4,r10,0 5,r9,l3d5
bkv switch -q -c l2 main; commit_table 0,r9,0 1,r9,0 2,r9,0 3,l2d5,0 4,r10,l2d6 5,r9,l3d5
bkv switch -q -c l3 main; commit_table 0,r9,0 1,r9,0 2,l3d6,0 3,l2d5,0 4,r10,0 5,r9,l3d5
bkv switch -q main; bkv merge l0 l1 l2 l3 2>/dev/null | head -1
[ $run = 8 ] && for heads in "l0 l3" "l0 l1"; do echo "control: $(bkv merge $heads 2>/dev/null | head -1)"; done; cd ..; done
```
