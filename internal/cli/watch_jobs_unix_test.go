//go:build unix

package cli

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"strings"
	"testing"
	"time"
)

// newLabShell has the clone "lab" with the watch.toml of the guide and importSettings, and the clone "admin" with an approved calibration.
func newLabShell(t *testing.T, importSettings string) *testShell {
	shell := newTestShell(t)
	config := regexp.MustCompile("(?s)```toml\n(.*?)```").FindStringSubmatch(shell.readPage("docs/unattended.md"))[1]
	config = strings.NewReplacer("/data/", "../", "/etc/", "../", "[[import]]", "[[import]]\n"+importSettings).Replace(config)
	shell.runScript(`bkv remote init first second; bkv clone first admin --mirror second; bkv clone first lab --mirror second --branch lab/17
mkdir runs; bkv -C admin put calibration/gain 1.00; bkv -C admin put calibration/old 1; bkv -C admin put lab/18/result other
bkv -C admin commit -m first; bkv -C admin push origin main:approved
cat > lab/.bkv/watch.toml <<'END'
` + config + "END")
	return shell
}

// waitForOutput repeats script until its output is expected.
func (s *testShell) waitForOutput(script, expected string) {
	s.Helper()
	var actual string
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(50 * time.Millisecond) {
		if actual = s.runScript("(" + script + ") 2> /dev/null || true"); actual == expected {
			return
		}
	}
	s.Fatalf("%s prints %q, expected %q", script, actual, expected)
}

const listSavedFiles = "bkv -C admin fetch -q origin lab/17 && bkv -C admin export - --at origin/lab/17"

func TestWatcherSavesFilesAndFollowsApprovals(t *testing.T) {
	t.Parallel()
	shell := newLabShell(t, `min-age = "100ms"`)
	shell.runScript("echo 1 > runs/a.csv; echo 1 > runs/b.tmp; echo 1 > runs/run.log; bkv -C lab put draft 1; mkdir instrument; echo own > instrument/own")
	shell.startWatchProcess("lab", 200*time.Millisecond)
	shell.waitForOutput("cat instrument/*", "1.001own\n")
	shell.runScript(`echo 2 >> runs/run.log; bkv -C admin put calibration/gain 1.07; bkv -C admin rm calibration/old; bkv -C admin commit -m second
bkv -C admin put calibration/gain 9.80; bkv -C admin commit -m unapproved; bkv -C admin push origin main main~1:approved`)
	shell.waitForOutput(listSavedFiles, `{"key":"lab/17/a.csv","value":"1\n"}`+"\n"+`{"key":"lab/17/run.log","value":"1\n2\n"}`+"\n")
	shell.waitForOutput("cat instrument/*", "1.07own\n")
	shell.waitForOutput("bkv -C lab status | tail -5 | sed 's,/.*/,,'", "1 staged change:\n  added    draft\nThe import of runs is up to date\nThe export of approved to instrument is up to date\nThe garbage collection for max-size is up to date\n")
	shell.runScript("rm instrument/gain")
	shell.waitForOutput("cat instrument/gain", "1.07")
	shell.waitForOutput("mv first first-off; mv second second-off; BKV_RETRY_TIMEOUT=10ms bkv -C lab get lab/18/result --at origin/approved || echo not downloaded", "not downloaded\n")
}

func TestStatusShowsFailingAndStaleJobs(t *testing.T) {
	t.Parallel()
	shell := newLabShell(t, `min-age = "0s"`)
	const printHealth = `bkv -C lab status --json | grep -o '"watch_healthy":[a-z]*\|"stale":true\|"error":"skipped [^ ]*' | tr '\n' ' '`
	shell.waitForOutput(printHealth, `"watch_healthy":false "stale":true "stale":true "stale":true `)
	watcher := shell.startWatchProcess("lab", 200*time.Millisecond)
	shell.waitForOutput(printHealth, `"watch_healthy":true `)
	shell.runScript("bkv -C lab put lab/17/a staged; echo 1 > runs/a; echo edited > instrument/gain")
	shell.waitForOutput(printHealth, `"watch_healthy":false "error":"skipped \"a\": "error":"skipped key `)
	shell.runScript("bkv -C lab reset; rm instrument/gain runs/a")
	shell.waitForOutput(printHealth, `"watch_healthy":true `)
	if err := watcher.command.Process.Kill(); err != nil {
		t.Fatal(err)
	}
	shell.waitForOutput(printHealth, `"watch_healthy":false "stale":true "stale":true "stale":true `)
	shell.waitForOutput(`echo 'typo = 1' >> lab/.bkv/watch.toml; bkv -C lab sync --watch; echo $?; bkv -C lab status | grep -c 'unknown setting'`, "2\n1\n")
}

func TestWatcherFollowsEditsOfItsConfigAndReportsFailingImports(t *testing.T) {
	t.Parallel()
	shell := newLabShell(t, `min-age = "0s"`)
	const printHeartbeatError = `bkv -C admin remote status origin --branches --json | grep -c '"error":"the import of'`
	shell.runScript("echo 1 > runs/a.csv")
	shell.startWatchProcess("lab", 200*time.Millisecond)
	shell.waitForOutput("bkv -C lab status | grep '^Saved'", "Saved on origin\n")
	shell.runScript(`sed 's/"\*.tmp"/"*.env"/' lab/.bkv/watch.toml > edited; mv edited lab/.bkv/watch.toml; echo secret > runs/a.env; echo 2 > runs/b.tmp; ln -s .. runs/link`)
	shell.waitForOutput(listSavedFiles, `{"key":"lab/17/a.csv","value":"1\n"}`+"\n"+`{"key":"lab/17/b.tmp","value":"2\n"}`+"\n")
	shell.waitForOutput(printHeartbeatError, "1\n")
	shell.waitForOutput(`bkv -C lab status | grep -o '^Saved\|^Not every file\|not saved: "[a-z.]*"'`, "Not every file\nnot saved: \"link\"\n")
	shell.waitForOutput(`bkv -C lab metrics | grep '^bkv_job_unsaved_files' | sed 's/.* //'`, "1\n")
	shell.runScript("rm runs/link")
	shell.waitForOutput(printHeartbeatError, "0\n")
}

func TestHeartbeatFollowsTheFailingJobWhileTheWatcherStaysUnhealthy(t *testing.T) {
	t.Parallel()
	shell := newLabShell(t, `min-age = "0s"`)
	const printFailingJob = `bkv -C admin remote status origin --branches --json | grep -o '"error":"the [a-z]* of [^ ]* fails' | cut -d ' ' -f 2`
	shell.runScript("echo 1 > runs/a.csv; echo not a directory > instrument")
	shell.startWatchProcess("lab", 200*time.Millisecond)
	shell.waitForOutput(printFailingJob, "export\n")
	shell.runScript("ln -s .. runs/link")
	shell.waitForOutput(printFailingJob, "import\n")
	shell.runScript("rm runs/link")
	shell.waitForOutput(printFailingJob, "export\n")
}

func TestWatcherSharesItsStateWithTheGroupOfItsClone(t *testing.T) {
	t.Parallel()
	shell := newLabShell(t, `min-age = "0s"`)
	output := shell.runScript(`chmod 2770 lab/.bkv; umask 077; bkv -C lab sync --watch --interval 200ms > /dev/null 2>&1 & watcher=$!
trap 'kill $watcher; wait $watcher' EXIT
until [ -e lab/.bkv/watch-branches.json ] && [ -e lab/.bkv/watch-state.json ]; do kill -0 $watcher || exit 1; sleep 0.05; done
ls -l lab/.bkv/watch-*.json | cut -c 1-10`)
	if output != "-rw-rw----\n-rw-rw----\n" {
		t.Errorf("the modes are %q, expected access for the group", output)
	}
}

func TestAdviceForAnEditedExportWorks(t *testing.T) {
	t.Parallel()
	shell := newLabShell(t, `min-age = "0s"`)
	shell.startWatchProcess("lab", 200*time.Millisecond)
	shell.waitForOutput("cat instrument/gain", "1.00")
	shell.runScript("echo 1.05 > instrument/gain")
	const printAdvice = "bkv -C lab status | grep -o '`bkv [^`]*`' | tr -d '`' | grep 'put\\|commit'"
	shell.waitForOutput(printAdvice, "bkv put KEY --file FILE\nbkv commit -m MESSAGE\n")
	shell.runScript(printAdvice + ` | sed 's,KEY,calibration/gain,; s,FILE,../instrument/gain,' > advice; cd lab; sh -e ../advice`)
	shell.waitForOutput("bkv -C lab status | grep -o 'merge that commit'; cat instrument/gain", "merge that commit\n1.05\n")
}

func TestWatcherOutlivesTheReaderOfItsLog(t *testing.T) {
	t.Parallel()
	shell := newLabShell(t, `min-age = "0s"`)
	shell.runScript(`mkfifo log; bkv -C lab sync --watch --interval 200ms > /dev/null 2> log & watcher=$!
trap 'kill $watcher; wait $watcher' EXIT
head -n 1 log > /dev/null; echo 1 > runs/a
until bkv -C lab get lab/17/a --at origin/lab/17 > /dev/null 2>&1; do kill -0 $watcher || exit 1; sleep 0.05; done`)
}

// Every commit must hold a prefix of the log's lines, and nothing may stay staged or conflict.
func TestKilledWatchersSaveEveryLineOfARotatedLog(t *testing.T) {
	t.Parallel()
	shell, random := newLabShell(t, `min-age = "0s"`), rand.New(rand.NewPCG(1, 2))
	for step := range 24 {
		watcher := shell.startWatchProcess("lab", 20*time.Millisecond)
		watcher.readEvent("started")
		shell.runScript(fmt.Sprintf("seq %d %d >> runs/run.log", 100*step, 100*step+99))
		if step%8 == 6 {
			shell.runScript(fmt.Sprintf("mv runs/run.log runs/run.%02d; : > runs/run.log", step))
		}
		time.Sleep(time.Duration(random.IntN(150)) * time.Millisecond)
		if err := watcher.command.Process.Kill(); err != nil {
			t.Fatal(err)
		}
		_ = watcher.command.Wait() // it reports the signal
	}
	shell.startWatchProcess("lab", 200*time.Millisecond)
	shell.waitForOutput(`rm -rf copy; bkv -C admin fetch -q && bkv -C admin export -q ../copy --at origin/lab/17 && seq 0 2399 > lines &&
cat copy/lab/17/run.* | cmp - lines && bkv -C lab diff --name-only && bkv -C lab verify -q > /dev/null && echo complete`, "complete\n")
	shell.waitForOutput(`for commit in $(bkv -C admin log origin/lab/17 --oneline | cut -d ' ' -f 1); do
bkv -C admin get lab/17/run.log --at $commit > version; [ $? = 8 ] && echo corrupt; awk 'NR > 1 && $1 != last + 1 { print "gap" } { last = $1 }' version; done; echo checked`, "checked\n")
}
