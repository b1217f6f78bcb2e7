package storm

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/pflag"

	"github.com/cuvela/bkv/internal/bench"
	"github.com/cuvela/bkv/internal/sshtest"
)

// getGitDirectives configures an sshd that only receives pushes into the repository at directory. That is
// also HOME, so that the login shell finds no start-up files to run.
func getGitDirectives(directory string) []string {
	return []string{
		bench.MaxStartupsDirective, "DisableForwarding yes",
		fmt.Sprintf("SetEnv %q", "HOME="+directory), `ForceCommand git-receive-pack "$HOME"`,
	}
}

func convertToGitURL(sftpURL string) string { return "ssh" + strings.TrimPrefix(sftpURL, "sftp") }

// ServerOptions configure RunServer. AddFlags describes each field.
type ServerOptions struct {
	Root                            string
	ListenAddress, GitListenAddress string
	HostKeyPath, AuthorizedKeysPath string
}

// AddFlags defines the command-line flags.
func (o *ServerOptions) AddFlags(flags *pflag.FlagSet) {
	flags.StringVar(&o.Root, "root", "", "directory for the remotes and the git repository")
	flags.StringVar(&o.ListenAddress, "listen", "", "HOST:PORT of the sshd that serves SFTP")
	flags.StringVar(&o.GitListenAddress, "git-listen", "", "HOST:PORT of an optional sshd that receives git pushes")
	flags.StringVar(&o.HostKeyPath, "host-key", "", "file with the private Ed25519 host key")
	flags.StringVar(&o.AuthorizedKeysPath, "authorized-keys", "", "file with the clients' public keys")
}

// RunServer is one server of storms that run on other machines, until ctx is done, and then ends their sessions.
// It configures sshd and git as a storm on one machine does.
func RunServer(ctx context.Context, environment *bench.Environment, options ServerOptions) error {
	required := []string{options.Root, options.ListenAddress, options.HostKeyPath, options.AuthorizedKeysPath}
	if slices.Contains(required, "") {
		return errors.New("--root, --listen, --host-key and --authorized-keys are required")
	}
	root, err := bench.CreateDirectory(options.Root)
	if err != nil {
		return err
	}
	if options.GitListenAddress != "" {
		directory := filepath.Join(root, gitDirectory)
		if err := initGitRepository(ctx, directory); err != nil {
			return err
		}
		endpoint, err := options.startSSHD(environment, options.GitListenAddress, getGitDirectives(directory))
		if err != nil {
			return err
		}
		environment.Printf("listening on %s\n", convertToGitURL(endpoint.GetURL(directory)))
	}
	endpoint, err := options.startSSHD(environment, options.ListenAddress, bench.GetSFTPDirectives())
	if err != nil {
		return err
	}
	environment.Printf("listening on %s\n", endpoint.GetURL(root))
	<-ctx.Done()
	bench.KillDescendants()
	return nil
}

// startSSHD starts an sshd on address with the keys of o. It runs until environment is closed.
func (o *ServerOptions) startSSHD(
	environment *bench.Environment, address string, directives []string,
) (sshtest.Endpoint, error) {
	directives = append(directives, "ListenAddress "+address)
	for keyword, path := range map[string]string{"HostKey": o.HostKeyPath, "AuthorizedKeysFile": o.AuthorizedKeysPath} {
		absolutePath, err := filepath.Abs(path)
		if err == nil {
			_, err = os.Stat(path) // sshd starts without these files, and then fails every login.
		}
		if err != nil {
			return sshtest.Endpoint{}, err
		}
		directives = append(directives, fmt.Sprintf("%s %q", keyword, absolutePath))
	}
	sshd, err := sshtest.Start(sshtest.Config{Directives: directives})
	if err != nil {
		return sshtest.Endpoint{}, err
	}
	environment.AddCleanup(func() { sshd.Close() })
	// sshd also listens on a loopback port, so it keeps running if it cannot bind address.
	err = bench.WaitUntil(context.Background(), 5*time.Second, func() error {
		if log := sshd.ReadLog(); strings.Count(log, "Server listening") < 2 {
			return fmt.Errorf("sshd does not listen on %s: %s", address, log)
		}
		return nil
	})
	return sshtest.Endpoint{Address: address, User: sshd.User}, err
}
