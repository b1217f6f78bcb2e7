package cli

import (
	"bufio"
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/cuvela/bkv/internal/transport/transporttest"
)

// sandboxHostNames have the addresses 127.0.0.1 and up, in this order.
var sandboxHostNames = []string{"workstation", "store1", "store2", "new1", "new2"}

// sandboxScript is the first process of a host. It replaces the root directory by a tmpfs with a read-only /usr, and the only other
// directory of the machine that stays visible is the test's own, as /mnt. The host ends with the script's standard input.
const sandboxScript = `set -e
mount -t tmpfs -o mode=755,size=256m tmpfs "$ROOT"
cd "$ROOT"
mkdir -p usr proc dev mnt srv root old run/sshd var/log etc/cron.d etc/ssh/sshd_config.d etc/systemd/system
mkdir -m 1777 tmp
ln -s usr/bin usr/sbin usr/lib usr/lib64 .
mount -o bind,ro /usr usr
mount -t tmpfs -o mode=755 tmpfs usr/local
mkdir usr/local/bin
touch usr/local/bin/bkv
mount -o bind,ro "$PROGRAM" usr/local/bin/bkv
mount -o bind "$SHARED" mnt
mount -t proc -o ro proc proc
mknod -m 666 dev/null c 1 3
mknod -m 666 dev/urandom c 1 9
cp -R "$DEPLOY" root/deploy
pivot_root . old
umount -l old
ip link set lo up
printf 'root:*:0:0::/root:/bin/bash\nsshd:*:100:100::/run/sshd:/usr/sbin/nologin\n' > /etc/passwd
printf 'root:x:0:\nsshd:x:100:\n' > /etc/group
touch /etc/login.defs
printf %s "$HOSTS" > /etc/hosts
printf 'Include /etc/ssh/sshd_config.d/*.conf\n' > /etc/ssh/sshd_config
sed -i "1i ListenAddress $ADDRESS\nSubsystem sftp internal-sftp" /etc/ssh/sshd_config
ssh-keygen -q -t ed25519 -N '' -f /etc/ssh/ssh_host_ed25519_key
# The real sync would write every file system of the machine.
printf '#!/bin/sh\necho >> /run/syncs\n' > /usr/local/bin/sync
cat > /usr/local/bin/systemctl <<'END'
#!/bin/sh -e
stop_sshd() { while pkill -F /run/sshd.pid 2> /dev/null; do sleep 0.01; done; rm -f /run/sshd.pid; }
start_sshd() { test -s /run/sshd.pid || /usr/sbin/sshd < /dev/null > /dev/null 2>&1; until test -s /run/sshd.pid; do sleep 0.01; done; }
case $* in
'stop ssh') stop_sshd ;;
'start ssh') start_sshd ;;
'reload ssh' | 'restart ssh') stop_sshd; start_sshd ;;
daemon-reload) ;;
'enable --now bkv-sshd') ! mkdir /run/bkv-sshd 2> /dev/null || $(sed -n 's/^ExecStart=\(.*\) -D/\1/p' /etc/systemd/system/bkv-sshd.service) < /dev/null > /dev/null 2>&1 ;;
*) exit 1 ;;
esac
END
chmod 755 /usr/local/bin/sync /usr/local/bin/systemctl
echo ready
read -r _`

const sandboxPath = "PATH=/usr/local/bin:/usr/sbin:/usr/bin"

// sandbox is a set of hosts on a network of their own. The manual's commands run there unchanged, as root.
type sandbox struct {
	*testShell
	// processIDs has the first process of each host that has started.
	processIDs map[string]int
}

func newSandbox(t *testing.T) *sandbox {
	t.Parallel()
	check := exec.Command("unshare", "--mount", "--pid", "--net", "--fork", "bash", "-c", "hash sshd rsync ip pkill chattr jq nsenter")
	check.Env = []string{sandboxPath}
	if output, err := check.CombinedOutput(); err != nil && os.Getenv("BKV_TEST_REQUIRE_SSHD") == "1" {
		t.Fatalf("no sandbox: %v: %s", err, output)
	} else if err != nil {
		t.Skipf("no sandbox: %v: %s", err, output)
	}
	s := &sandbox{newTestShell(t), map[string]int{}}
	s.startHost("workstation")
	return s
}

func (s *sandbox) startHost(host string) {
	s.Helper()
	program, err := exec.LookPath("bkv")
	transporttest.MustSucceed(s.T, err)
	deployDirectory, err := filepath.Abs("../../deploy")
	transporttest.MustSucceed(s.T, err)
	arguments := []string{"unshare", "--mount", "--propagation", "private", "--pid", "--kill-child", "bash", "-c", sandboxScript}
	if len(s.processIDs) == 0 {
		arguments = slices.Insert(arguments, 1, "--net")
	} else {
		arguments = slices.Insert(arguments, 0, "nsenter", fmt.Sprintf("--net=/proc/%d/ns/net", s.processIDs["workstation"]))
	}
	var hostsFile, stderr bytes.Buffer
	for index, name := range sandboxHostNames {
		fmt.Fprintf(&hostsFile, "127.0.0.%d %s\n", index+1, name)
	}
	command := exec.Command(arguments[0], arguments[1:]...)
	command.Stderr, command.Env = &stderr, []string{
		sandboxPath, "ROOT=" + s.TempDir(), "PROGRAM=" + program, "SHARED=" + s.directory, "DEPLOY=" + deployDirectory, "HOSTS=" + hostsFile.String(),
		fmt.Sprint("ADDRESS=127.0.0.", slices.Index(sandboxHostNames, host)+1),
	}
	stdin, err := command.StdinPipe()
	transporttest.MustSucceed(s.T, err)
	stdout, err := command.StdoutPipe()
	transporttest.MustSucceed(s.T, err)
	transporttest.MustSucceed(s.T, command.Start())
	s.Cleanup(func() {
		stdin.Close()
		_ = command.Wait() // its last read fails
	})
	if line, _ := bufio.NewReader(stdout).ReadString('\n'); line != "ready\n" {
		s.Fatalf("the host %s has not started: %v: %s", host, command.Wait(), &stderr)
	}
	s.processIDs[host] = command.Process.Pid
}

// pasteScript gives script to a new shell of host, which has only variables, and continues after an error as an interactive one does.
func (s *sandbox) pasteScript(host, script string, variables ...string) (stdout, stderr string, _ error) {
	namespaces := fmt.Sprintf("/proc/%d/ns/", s.processIDs[host])
	command := exec.CommandContext(s.Context(), "nsenter", "--mount="+namespaces+"mnt", "--net="+namespaces+"net", "--pid="+namespaces+"pid_for_children",
		"env", "-C", "/root", "bash", "--norc")
	var outputs [2]strings.Builder
	command.Env = append([]string{sandboxPath, "HOME=/root", "BKV_NO_DETACH=1", "BKV_RETRY_TIMEOUT=20s", "GORACE=atexit_sleep_ms=0"}, variables...)
	command.Stdin, command.Stdout, command.Stderr = strings.NewReader(script+"\n"), &outputs[0], &outputs[1]
	err := command.Run()
	return outputs[0].String(), outputs[1].String(), err
}

// runOn returns the stdout of script, every command of which must succeed on host. It has the variables of s.environment.
func (s *sandbox) runOn(host, script string) string {
	s.Helper()
	stdout, stderr, err := s.pasteScript(host, "set -e\n"+script, s.environment...)
	if err != nil {
		s.Fatalf("%s: %v\n%s\n%s%s", host, err, script, stdout, stderr)
	}
	return stdout
}

// manualBlock is a block of commands, and the host that it is for.
type manualBlock struct{ host, script string }

var manualBlockPattern = regexp.MustCompile("(?s)```(sh|console)\n(.*?)```")

// listManualBlocks returns the commands of each block in text.
func listManualBlocks(text string) (scripts []string) {
	for _, block := range manualBlockPattern.FindAllStringSubmatch(text, -1) {
		if block[1] == "console" {
			block[2], _ = parseConsoleBlocks(block[0])
			block[2] = regexp.MustCompile(`(?m)^case \$\? .*\n`).ReplaceAllString(block[2], "")
		}
		scripts = append(scripts, block[2])
	}
	return scripts
}

// readProcedure returns the blocks between heading and the next one in docs/page. hosts has an element for each.
func (s *sandbox) readProcedure(page, heading string, hosts ...string) (blocks []manualBlock) {
	s.Helper()
	_, section, _ := strings.Cut(s.readPage("docs/"+page), "# "+heading+"\n")
	section, _, _ = strings.Cut(section, "\n##")
	scripts := listManualBlocks(section)
	if len(scripts) != len(hosts) {
		s.Fatalf("the section %q of %s has %d blocks, expected %d", heading, page, len(scripts), len(hosts))
	}
	for index, host := range hosts {
		blocks = append(blocks, manualBlock{host, scripts[index]})
	}
	return blocks
}

// splitCommands divides script after each line, except within a here-document or a list of commands.
func splitCommands(script string) []string {
	return regexp.MustCompile(`(?m)^.*<<'END'\n(?:.*\n)*?END\n|^(?:.*&&\n)*.*\n`).FindAllString(script, -1)
}

// manualScenario runs the procedures of one test in one mode.
type manualScenario struct {
	*sandbox
	mode string
}

// runInEachMode runs test in a sandbox for each way in which runProcedure can follow the manual.
func runInEachMode(t *testing.T, test func(*manualScenario)) {
	t.Parallel()
	for _, mode := range []string{"once", "twice", "interrupted"} {
		t.Run(mode, func(t *testing.T) { test(&manualScenario{newSandbox(t), mode}) })
	}
}

// runProcedure runs blocks, each in a new shell. In the mode "once", every command must succeed. In "twice", each block is then pasted
// again, which must not change the result of readState. In "interrupted", the shell is killed after the first line, the procedure
// begins again and is killed after the second, and so on. afterInterruption, unless it is nil, runs after each of those kills.
func (s *manualScenario) runProcedure(blocks []manualBlock, readState func() string, afterInterruption func()) {
	s.Helper()
	pasteBlocks := func(blocks ...manualBlock) {
		for _, block := range blocks {
			_, stderr, err := s.pasteScript(block.host, block.script, s.environment...)
			s.Logf("%s: %v: %s", block.host, err, stderr)
		}
	}
	if s.mode != "interrupted" {
		for _, block := range blocks {
			if s.runOn(block.host, block.script); s.mode == "once" {
				continue
			}
			before := readState()
			if pasteBlocks(block); readState() != before {
				s.Fatalf("the repeat of\n%s\nhas changed the state from\n%s\nto\n%s", block.script, before, readState())
			}
		}
		return
	}
	for index, block := range blocks {
		commands := splitCommands(block.script)
		for count := 1; count <= len(commands); count++ {
			pasteBlocks(blocks[:index]...)
			pasteBlocks(manualBlock{block.host, strings.Join(slices.Insert(slices.Clone(commands), count, "kill -KILL $$ $BASHPID\n"), "")})
			if afterInterruption != nil {
				afterInterruption()
			}
		}
	}
	pasteBlocks(blocks...)
}

// describeFiles returns the name, mode, owner and digest of each file below paths on host.
func (s *sandbox) describeFiles(host, paths string) string {
	s.Helper()
	return s.runOn(host, `for path in `+paths+`; do test ! -e "$path" || find "$path" ! -name '.old.*' ! -name 'backup.partial.*' -printf '%p %m %u\n' -type f -exec md5sum {} +; done | sort`)
}
