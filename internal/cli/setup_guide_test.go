//go:build linux

package cli

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/cuvela/bkv/internal/sshtest"
	"github.com/cuvela/bkv/internal/transport"
	"github.com/cuvela/bkv/internal/transport/dial"
	"github.com/cuvela/bkv/internal/transport/transporttest"
)

// guideAccount replaces the account that docs/setup.md creates.
const guideAccount = "nobody"

// guideHost runs the server commands of docs/setup.md, with every path of the host below its directory.
type guideHost struct {
	*testShell
	keyServer *sshtest.Server // provides the client's key and known_hosts file
}

func newGuideHost(t *testing.T) guideHost {
	if os.Geteuid() != 0 {
		t.Skip("sshd needs root for ChrootDirectory")
	}
	// sshd refuses a chroot below a world-writable directory such as /tmp.
	directory, err := os.MkdirTemp("/run", "bkv-test-")
	if err != nil {
		t.Skipf("no directory for a chroot: %v", err)
	}
	t.Cleanup(func() { os.RemoveAll(directory) })
	host := guideHost{&testShell{T: t, directory: directory}, sshtest.MustStart(t, sshtest.Config{})}
	host.environment = host.keyServer.GetEnvironment()
	host.runScript(fmt.Sprintf("chmod 755 . && install -d srv etc/cron.d etc/ssh/sshd_config.d && cp %q id_ed25519.pub",
		host.keyServer.GetAuthorizedKeysPath()))
	return host
}

// runGuideBlock runs the shell block of docs/setup.md that contains text.
func (h guideHost) runGuideBlock(text string) {
	blockPattern := regexp.MustCompile("(?s)```sh\n(.*?)```")
	for _, block := range blockPattern.FindAllStringSubmatch(h.readPage("docs/setup.md"), -1) {
		if strings.Contains(block[1], text) {
			h.runScript("set -e; umask 077\n" + h.relocateScript(block[1]))
			return
		}
	}
	h.Fatalf("docs/setup.md has no shell block with %q", text)
}

// relocateScript returns script for h's directory and guideAccount, without the lines that affect the machine's
// accounts, services, processes, file attributes and ports.
func (h guideHost) relocateScript(script string) string {
	script = regexp.MustCompile(`(?m)^(useradd|chattr|sshd|systemctl|pkill|Port) .*$`).ReplaceAllString(script, "")
	script = regexp.MustCompile(`(-o|-R|Users?) bkv\b`).ReplaceAllString(script, "$1 "+guideAccount)
	return strings.NewReplacer(" /srv/", " "+h.directory+"/srv/", " /etc/", " "+h.directory+"/etc/").Replace(script)
}

func (h guideHost) startSSHD(directives ...string) sshtest.Endpoint {
	endpoint := sshtest.MustStart(h, sshtest.Config{Peer: h.keyServer, Directives: directives}).Endpoint
	endpoint.User = guideAccount
	return endpoint
}

func (h guideHost) startConfinedSSHD() sshtest.Endpoint {
	h.runGuideBlock("ChrootDirectory")
	return h.startSSHD("StrictModes yes", "Include "+h.directory+"/etc/ssh/sshd_config.d/*.conf")
}

// expectConfinement checks that the account can use nothing but the remote, which no other account can read.
func (h guideHost) expectConfinement(endpoint sshtest.Endpoint) {
	client, err := dial.Open(endpoint.GetURL("/"), endpoint.GetOptions())
	transporttest.MustSucceed(h.T, err)
	defer client.Close()
	_, err = client.Read(h.Context(), filepath.Join(h.directory[1:], "id_ed25519.pub"), 0, 1)
	transporttest.ExpectError(h.T, err, fs.ErrNotExist)
	transporttest.ExpectError(h.T, client.Mkdir(h.Context(), ".ssh"), transport.ErrRejected)
	transporttest.ExpectError(h.T, client.Mkdir(h.Context(), "srv/other"), transport.ErrRejected)
	exposed := h.runScript("find etc ! -user root -o -perm /022; find srv/bkv/results -perm /077")
	if exposed != "" {
		h.Errorf("other accounts have access to:\n%s", exposed)
	}
}

// saveFirstValue creates the remote at url, and its clone "lab".
func (h guideHost) saveFirstValue(url string) {
	h.runScript(fmt.Sprintf("bkv remote init %[1]q && bkv clone %[1]q lab", url))
	h.commitToLab(1)
	h.runScript("bkv -C lab push")
}

func TestDocumentedServerConfinesItsAccount(t *testing.T) {
	host := newGuideHost(t)
	host.runGuideBlock("useradd")
	endpoint := host.startConfinedSSHD()
	host.saveFirstValue(endpoint.GetURL("/srv/bkv/results"))
	host.expectConfinement(endpoint)

	output := host.runScript(": > etc/ssh/bkv_authorized_keys; ! bkv -C lab fetch 2>&1")
	if !strings.Contains(output, "accepted none") {
		t.Errorf("a fetch with a withdrawn key printed %q, expected a rejection", output)
	}
}

func TestDocumentedUpgradeKeepsDataAndPath(t *testing.T) {
	host := newGuideHost(t)
	host.runScript(fmt.Sprintf("install -d -o %[1]s srv/bkv srv/bkv/.ssh && "+
		"install -m 600 -o %[1]s id_ed25519.pub srv/bkv/.ssh/authorized_keys", guideAccount))
	unconfined := host.startSSHD("AuthorizedKeysFile " + host.directory + "/srv/bkv/.ssh/authorized_keys")
	host.saveFirstValue(unconfined.GetURL(host.directory + "/srv/bkv/results"))

	host.runGuideBlock("/srv/bkv/.ssh")
	endpoint := host.startConfinedSSHD()
	host.commitToLab(2)
	values := host.runScript(fmt.Sprintf(`bkv -q -C lab remote set-url origin %[1]q && bkv -q -C lab push &&
bkv -q clone %[1]q check && bkv -C check get key --at main~1 &&
bkv -C check get key`, endpoint.GetURL("/srv/bkv/results")))
	if values != "12" {
		t.Errorf("the two versions are %q, expected 12", values)
	}
	host.expectConfinement(endpoint)
}
