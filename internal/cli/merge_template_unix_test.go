//go:build unix

package cli

import "testing"

func TestResolveFileIsAsPrivateAsItsRepository(t *testing.T) {
	t.Parallel()
	shell := newTestShell(t)
	shell.runScript("bkv init && bkv put key 0 && bkv commit -m base && bkv branch lab && bkv put key 1 && bkv commit -m main && " +
		"bkv switch lab && bkv put key 2 && bkv commit -m lab")
	shell.runScript(`umask 022 && ! bkv merge main --write-resolve private && test -n "$(find private -perm 600)"`)
	shell.runScript(`umask 022 && chmod 755 .bkv && ! bkv merge main --write-resolve public && test -n "$(find public -perm 644)"`)
}
