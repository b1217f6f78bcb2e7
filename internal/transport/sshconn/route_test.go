package sshconn

import (
	"path/filepath"
	"testing"

	"github.com/cuvela/bkv/internal/sshtest"
	"github.com/cuvela/bkv/internal/transport"
	. "github.com/cuvela/bkv/internal/transport/transporttest" //nolint:staticcheck // assertion helpers
)

func (f *fixture) getIdentity() string {
	route, err := ResolveRoute(f.t.Context(), Target{Host: "store"}, transport.Options{})
	MustSucceed(f.t, err)
	defer route.Close()
	return route.GetIdentity()
}

func TestIdentityChangesWithEverySettingOfALogin(t *testing.T) {
	f := newFixture(t)
	f.writeFile("id_ed25519", f.readFile(f.KeyPath))
	_, err := sshtest.WriteKey(filepath.Join(f.sshDirectory, "other"))
	MustSucceed(t, err)
	settingsByIdentity := map[string]string{}
	for _, settings := range []string{
		"", "User other", "Port 2", "HostName other", "HostKeyAlias other", "IdentityFile ~/.ssh/other",
		"UserKnownHostsFile /dev/null", "RevokedHostKeys /dev/null", "ProxyJump first", "ProxyJump second",
		"ProxyJump first\nHost first\nIdentityFile ~/.ssh/other",
	} {
		f.writeFile("config", "Host store\n"+settings+"\n")
		identity := f.getIdentity()
		if other, isDuplicate := settingsByIdentity[identity]; isDuplicate || identity != f.getIdentity() {
			t.Errorf("the identity with %q is unstable, or equals that with %q", settings, other)
		}
		settingsByIdentity[identity] = settings
	}
}
