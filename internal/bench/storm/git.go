package storm

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"github.com/cuvela/bkv/internal/bench"
	"github.com/cuvela/bkv/internal/sshtest"
)

// gitConfig makes git sync what it writes, as bkv does, and otherwise configures it for speed: no delta
// search, no loose objects and no garbage collection.
const gitConfig = `[core]
bare = true
fsync = all
compression = 1
bigFileThreshold = 1
[transfer]
unpackLimit = 1
[gc]
auto = 0
[receive]
autogc = false
`

// gitSSHOptions select cheaper algorithms than the defaults of ssh. The control socket, in the repository,
// exists only in a warm run.
const gitSSHOptions = " -o KexAlgorithms=curve25519-sha256 -c aes128-gcm@openssh.com -o ControlPath=control-%C"

// concurrentPushScript pushes the branch $0 to each URL of "$@" at once, and fails if any push does.
const concurrentPushScript = `
for url; do git push --quiet "$url" "$0" & jobs="$jobs $!"; done
for job in $jobs; do wait "$job" || failed=1; done
exit "${failed:-0}"`

// git is a program that pushes the same values as bkv with git over SSH.
type git struct {
	*storm
	variables []string
}

func initGitRepository(ctx context.Context, directory string) error {
	command := exec.CommandContext(ctx, "git", "init", "--quiet", "--bare", "--template=", directory)
	if err := bench.StartProcess(command).Wait().Err(); err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(directory, "config"), []byte(gitConfig), 0o666)
}

func (g *git) getRepositoryPath(index int) string {
	return g.environment.GetPath(phaseGit, fmt.Sprint(index))
}

// newCommand prepares a command in the repository of one pusher.
func (g *git) newCommand(ctx context.Context, index int, program string, args ...string) *exec.Cmd {
	command := g.environment.NewCommand(ctx, program, args...)
	command.Dir = g.getRepositoryPath(index)
	command.Env = append(command.Env, g.variables...)
	return command
}

func (g *git) runGit(ctx context.Context, index int, args ...string) (string, error) {
	result := bench.StartProcess(g.newCommand(ctx, index, "git", args...)).Wait()
	return string(result.Stdout), result.Err()
}

// setVariables makes git log in with the credentials of bkv, and ignore the user's configuration.
func (g *git) setVariables() error {
	credentials := sshtest.Endpoint{
		KeyPath:        g.environment.GetVariable("BKV_SSH_KEY"),
		KnownHostsPath: g.environment.GetVariable(knownHostsVariable),
	}
	if !filepath.IsAbs(credentials.KeyPath) || !filepath.IsAbs(credentials.KnownHostsPath) {
		return fmt.Errorf("--git-urls requires absolute paths in BKV_SSH_KEY and %s", knownHostsVariable)
	}
	// Without GIT_SSH_VARIANT, git may run ssh a second time to identify it.
	g.variables = []string{"GIT_SSH_VARIANT=ssh", "GIT_CONFIG_NOSYSTEM=1", "GIT_CONFIG_GLOBAL=" + os.DevNull}
	if len(g.Mix) > 0 {
		// The default threshold lets git send deltas.
		g.variables = append(g.variables, "GIT_CONFIG_COUNT=1", "GIT_CONFIG_KEY_0=core.bigFileThreshold", "GIT_CONFIG_VALUE_0=512m")
	}
	for _, setting := range credentials.GetEnvironment() {
		if strings.HasPrefix(setting, "GIT_SSH_COMMAND=") {
			g.variables = append(g.variables, setting+gitSSHOptions)
		}
	}
	return nil
}

func (g *git) createClients(ctx context.Context) error {
	if err := g.setVariables(); err != nil {
		return err
	}
	return g.runForEachPusher(ctx, func(ctx context.Context, index int) error {
		if err := initGitRepository(ctx, g.getRepositoryPath(index)); err != nil || !g.Warm {
			return err
		}
		return g.startControlMasters(ctx, index)
	})
}

// startControlMasters gives one pusher a connection to each server, which lasts until the end of the run.
func (g *git) startControlMasters(ctx context.Context, index int) error {
	var masters []*bench.Process
	for _, gitURL := range g.GitURLs {
		destination, err := url.Parse(gitURL)
		if err != nil {
			return err
		}
		destination.Path = ""
		const script = `eval "exec $GIT_SSH_COMMAND" -M -N '"$0"'`
		command := g.newCommand(context.WithoutCancel(ctx), index, shellPath, "-c", script, destination.String())
		master := bench.StartProcess(bench.SetOwnSession(command))
		g.environment.AddCleanup(master.Stop)
		masters = append(masters, master)
	}
	return bench.WaitUntil(ctx, time.Minute, func() error {
		sockets, err := fs.Glob(os.DirFS(g.getRepositoryPath(index)), "control-*")
		if err != nil || len(sockets) == len(masters) {
			return err
		}
		err = fmt.Errorf("ssh created %d control sockets; expected %d", len(sockets), len(masters))
		return errors.Join(err, bench.CheckRunning(masters...))
	})
}

func (g *git) runRound(ctx context.Context, round int) error {
	err := g.runForEachPusher(ctx, func(ctx context.Context, index int) error {
		return g.commitBatch(ctx, index, round)
	})
	if err != nil {
		return err
	}
	samples, err := g.timePhase(ctx, phase{round: round, name: phaseGit, newCommand: func(index int) *exec.Cmd {
		args := append([]string{"-c", concurrentPushScript, g.getLabName(index)}, g.GitURLs...)
		return addGateWait(g.newCommand(ctx, index, shellPath, args...))
	}})
	if err != nil {
		return err
	}
	return bench.RunParallel(ctx, len(g.GitURLs), len(g.GitURLs), func(ctx context.Context, serverIndex int) error {
		return g.checkHeads(ctx, g.GitURLs[serverIndex], samples)
	})
}

// finishRun does nothing: a git server checks a push's objects before it moves the head.
func (g *git) finishRun(context.Context) error { return nil }

func (g *git) commitBatch(ctx context.Context, index, round int) error {
	command := g.newCommand(ctx, index, "git", "fast-import", "--quiet", "--depth=0")
	input, err := command.StdinPipe()
	if err != nil {
		return err
	}
	process := bench.StartProcess(command)
	writeErr := g.writeFastImport(input, g.getLabName(index), round)
	input.Close()
	return errors.Join(process.Wait().Err(), writeErr)
}

func (g *git) writeFastImport(output io.Writer, labName string, round int) error {
	stream := bufio.NewWriter(output)
	if round > g.getFirstRound() {
		fmt.Fprintf(stream, "reset refs/heads/%s\nfrom refs/heads/%[1]s^0\n", labName)
	}
	isCommitOpen := false
	for record := range g.getBatch(round, false).GenerateRecords(labName) {
		if !isCommitOpen {
			fmt.Fprintf(stream, "commit refs/heads/%s\n", labName)
			fmt.Fprintf(stream, "committer lab <lab@example.invalid> %d +0000\ndata 0\n", round)
		}
		isCommitOpen = record.Commit == ""
		if isCommitOpen {
			fmt.Fprintf(stream, "M 644 inline %s\ndata %d\n%s\n", record.Key, len(record.Value), record.Value)
		}
	}
	return stream.Flush()
}

// checkHeads requires that the repository at gitURL lists the head of each push that succeeded.
func (g *git) checkHeads(ctx context.Context, gitURL string, samples []Sample) error {
	listing, err := g.runGit(ctx, 0, "ls-remote", gitURL)
	if err != nil {
		return err
	}
	return g.runForEachPusher(ctx, func(ctx context.Context, index int) error {
		if samples[index].ExitCode != bench.ExitOK {
			return nil
		}
		ref := "refs/heads/" + g.getLabName(index)
		head, err := g.runGit(ctx, index, "rev-parse", "--verify", ref)
		if err != nil {
			return err
		}
		if expected := strings.TrimSpace(head) + "\t" + ref + "\n"; !strings.Contains(listing, expected) {
			return fmt.Errorf("data loss: %s does not list %q", gitURL, expected)
		}
		return nil
	})
}
