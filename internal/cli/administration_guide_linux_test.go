package cli

import (
	"fmt"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/cuvela/bkv/internal/sshtest"
	"github.com/cuvela/bkv/internal/transport/transporttest"
)

// runBackupSection runs, in order, the shell and console blocks of one section of docs/backups.md.
func (h guideHost) runBackupSection(heading string) {
	_, section, found := strings.Cut(h.readPage("docs/backups.md"), "\n## "+heading+"\n")
	if !found {
		h.Fatalf("docs/backups.md has no section %q", heading)
	}
	section, _, _ = strings.Cut(section, "\n## ")
	var script strings.Builder
	for _, block := range regexp.MustCompile("(?s)```(?:sh|console)(\n.*?)```").FindAllStringSubmatch(section, -1) {
		script.WriteString(strings.ReplaceAll(block[1], "\n$ ", "\n"))
	}
	if !strings.Contains(script.String(), "\nsync\n") {
		h.Errorf("the section %q has no sync command", heading)
	}
	h.runScript("set -e; umask 022\n" + h.relocateScript(script.String()))
}

func TestDocumentedRestoreWorksForTheConfinedAccount(t *testing.T) {
	host := newGuideHost(t)
	host.runGuideBlock("useradd")
	url := host.startConfinedSSHD().GetURL("/srv/bkv/results")
	host.environment = append(host.environment, "DIRECTORY="+host.directory+"/srv/bkv/results", "URL="+url)
	host.saveFirstValue(url)
	host.runBackupSection("Back up a server")
	host.commitToLab(2)
	// A copy to another machine and back can change the owner.
	host.runScript(`bkv -C lab push && bkv clone "$URL" operator && chown -R root backup`)

	host.runBackupSection("Restore a backup")
	values := host.runScript(`set -e
bkv -q clone "$URL" check
bkv -C check get key --at main~1
bkv -C check get key
bkv -q -C check put key 3
bkv -q -C check commit -m 3
bkv -q -C check push
stat -c ' %a' "$DIRECTORY"`)
	if expected := "12 700\n"; values != expected {
		t.Errorf("the two versions and the directory's mode are %q, expected %q", values, expected)
	}
}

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

func TestRepeatedDocumentedRestoreKeepsEachEarlierContent(t *testing.T) {
	host := newGuideHost(t)
	host.runGuideBlock("useradd")
	url := host.startConfinedSSHD().GetURL("/srv/bkv/results")
	host.environment = append(host.environment, "DIRECTORY="+host.directory+"/srv/bkv/results", "URL="+url)
	host.saveFirstValue(url)
	host.runBackupSection("Back up a server")
	host.commitToLab(2)
	host.runScript(`set -e
bkv -C lab push
bkv clone "$URL" operator
cp "$DIRECTORY"/store-*/heads/*/* first-record
mkdir outside
ln -s "$PWD/outside" "$DIRECTORY/.old"`)

	host.runBackupSection("Restore a backup")
	host.runBackupSection("Restore a backup")
	output := host.runScript(`ls -A outside; for path in "$DIRECTORY"/.old.*/store-*/heads/*/*; do cmp -s "$path" first-record && echo equal || echo other; done | sort`)
	if expected := "equal\nother\n"; output != expected {
		t.Errorf("the files outside the directory and the earlier length records are %q, expected %q", output, expected)
	}
}
