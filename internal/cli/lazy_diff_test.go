//go:build unix

package cli

import "testing"

func TestDiffOfALazyCloneListsTheCellsOfAFullClone(t *testing.T) {
	shell := newTestShell(t)
	shell.runScript(`set -e; export BKV_AUTHOR=tester
		bkv remote init "$PWD/server"; bkv clone "$PWD/server" full
		for gain in 1 2; do printf 'id,gain\nprobe,%s\n' $gain | bkv -C full put gains.csv; bkv -C full commit -m $gain; done
		bkv -C full push; bkv clone --lazy "$PWD/server" lazy`)
	if actual, expected := shell.runScript("bkv -C lazy diff main~1 main"), shell.runScript("bkv -C full diff main~1 main"); actual != expected {
		t.Errorf("the lazy clone prints %q, expected %q", actual, expected)
	}
}
