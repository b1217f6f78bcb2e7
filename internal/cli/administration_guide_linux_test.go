package cli

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cuvela/bkv/internal/sshtest"
	"github.com/cuvela/bkv/internal/transport/transporttest"
)

func TestDocumentedSecondSSHDServesOnlyTheConfinedAccount(t *testing.T) {
	host := newGuideHost(t)
	deployDirectory, err := filepath.Abs("../../deploy")
	transporttest.MustSucceed(t, err)
	sshdPath, err := sshtest.FindSSHD()
	transporttest.MustSucceed(t, err)
	host.runScript(fmt.Sprintf(`cp -R %q . && install -d etc/systemd/system &&
ssh-keygen -q -t ed25519 -N '' -f etc/ssh/ssh_host_ed25519_key`, deployDirectory))
	for _, text := range []string{"useradd", "ChrootDirectory", "bkv_sshd_config"} {
		host.runGuideBlock(text)
	}
	settings := host.runScript(sshdPath + " -T -f etc/ssh/bkv_sshd_config")
	for _, expected := range []string{"\nmaxstartups 1000:", "\nusepam no\n", "\nallowusers " + guideAccount + "\n"} {
		if !strings.Contains(settings, expected) {
			t.Errorf("the output of sshd -T lacks %q", expected)
		}
	}

	endpoint := sshtest.MustStart(t, sshtest.Config{
		Peer:       host.keyServer,
		Subsystem:  "none", // the included file defines it
		Directives: []string{"StrictModes yes", "Include " + host.directory + "/etc/ssh/bkv_sshd_config"},
	}).Endpoint
	endpoint.User = guideAccount
	_, port, _ := strings.Cut(endpoint.Address, ":")
	host.runScript(fmt.Sprintf(`echo "[127.0.0.1]:%s $(cat etc/ssh/ssh_host_ed25519_key.pub)" > "$BKV_KNOWN_HOSTS"`, port))
	host.saveFirstValue(endpoint.GetURL("/srv/bkv/results"))
	host.expectConfinement(endpoint)
}
