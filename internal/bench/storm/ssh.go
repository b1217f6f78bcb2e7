package storm

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"strings"

	"github.com/cuvela/bkv/internal/bench"
	"github.com/cuvela/bkv/internal/sshtest"
)

// startSSHServers serves a pair from two directories of one sshd, each through its own proxy.
func (s *storm) startSSHServers(ctx context.Context) error {
	server, err := sshtest.Start(sshtest.Config{Directives: []string{fmt.Sprint("MaxStartups ", 4*s.PusherCount+100)}})
	if err != nil {
		return err
	}
	s.environment.AddCleanup(func() { server.Close() })
	s.environment.Variables = append(s.environment.Variables, server.GetEnvironment()...)
	for index := range 2 {
		proxy, err := server.StartProxy(sshtest.ProxyConfig{
			RoundTripTime: s.Link.Latency, Bandwidth: s.Link.Bandwidth, MeanLifetime: s.ConnectionLifetime, Seed: s.Seed + uint64(index),
		})
		if err != nil {
			return err
		}
		s.environment.AddCleanup(func() { proxy.Close() })
		s.urls = append(s.urls, proxy.GetURL(s.environment.GetPath(fmt.Sprint("server-", index))))
	}
	if _, err := s.environment.RunBKV(ctx, append([]string{"remote", "init"}, s.urls...)...); err != nil || !s.Git {
		return err
	}
	s.gitURL = "ssh" + strings.TrimPrefix(s.urls[0], "sftp") + ".git"
	return s.initGitRepository(ctx, s.environment.GetPath("server-0.git"))
}

// initGitRepository creates a bare repository that syncs what it writes, as bkv does, and that is
// otherwise configured for speed.
func (s *storm) initGitRepository(ctx context.Context, directory string) error {
	if err := bench.StartProcess(s.environment.NewCommand(ctx, "git", "init", "--quiet", "--bare", "--template=", directory)).Wait().Err(); err != nil {
		return err
	}
	config := "[core]\nbare = true\nfsync = all\ncompression = 1\n[transfer]\nunpackLimit = 1\n[gc]\nauto = 0\n[receive]\nautogc = false\n"
	return os.WriteFile(directory+"/config", []byte(config), 0o666)
}

// commitToGit gives the lab's git repository the commits of the current batch.
func (s *storm) commitToGit(ctx context.Context, lab *lab, isFirst bool) error {
	if isFirst {
		if err := s.initGitRepository(ctx, lab.Directory+".git"); err != nil {
			return err
		}
	}
	command := s.environment.NewCommand(ctx, "git", "-C", lab.Directory+".git", "fast-import", "--quiet", "--depth=0")
	input, err := command.StdinPipe()
	if err != nil {
		return err
	}
	process := bench.StartProcess(command)
	writeErr := s.writeFastImport(input, lab, isFirst)
	input.Close()
	return errors.Join(process.Wait().Err(), writeErr)
}

func (s *storm) writeFastImport(output io.Writer, lab *lab, isFirst bool) error {
	stream := bufio.NewWriter(output)
	if !isFirst {
		fmt.Fprintf(stream, "reset refs/heads/%s\nfrom refs/heads/%[1]s^0\n", lab.name)
	}
	isCommitOpen := false
	for record := range lab.generateRecords(s.batch) {
		if !isCommitOpen {
			fmt.Fprintf(stream, "commit refs/heads/%s\ncommitter lab <lab@example.invalid> %d +0000\ndata 0\n", lab.name, s.batch.number)
		}
		if isCommitOpen = record.Commit == ""; isCommitOpen {
			fmt.Fprintf(stream, "M 644 inline %s\ndata %d\n%s\n", record.Key, len(record.Value), record.Value)
		}
	}
	return stream.Flush()
}

// runGitPhase times git pushes of the current batch to one server, and checks the branch heads.
func (s *storm) runGitPhase(ctx context.Context, round int) error {
	if !s.Git {
		return nil
	}
	err := bench.RunParallel(ctx, len(s.labs), runtime.NumCPU(), func(ctx context.Context, index int) error {
		return s.commitToGit(ctx, s.labs[index], round == 1)
	})
	if err != nil {
		return err
	}
	commands := make([]*exec.Cmd, len(s.labs))
	for index, lab := range s.labs {
		commands[index] = s.environment.NewCommand(ctx, "git", "-C", lab.Directory+".git", "push", "--quiet", s.gitURL, lab.name)
	}
	if _, err := s.timePhase(ctx, round, phaseGit, commands, nil); err != nil {
		return err
	}
	result := bench.StartProcess(s.environment.NewCommand(ctx, "git", "-C", "server-0.git", "rev-list", "--count", "--all")).Wait()
	if expected := fmt.Sprintln(len(s.labs) * s.CommitCount * round); string(result.Stdout) != expected {
		return errors.Join(fmt.Errorf("the git server has %q commits; expected %q", result.Stdout, expected), result.Err())
	}
	return nil
}
