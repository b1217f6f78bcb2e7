package cli

import (
	"cmp"
	"context"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/transport/dial"
	"github.com/cuvela/bkv/internal/transport/reliable"
)

const urlHelp = `A URL is http://HOST:PORT or https://HOST:PORT (bkv-fileserver), sftp://USER@HOST:PORT/PATH,
USER@HOST:PATH (also SFTP), or a local path.`

// withTransfer returns a RunE for a command that contacts servers, whose progress bar shows label.
func (a *app) withTransfer(label string, run runFunction) runFunction {
	return a.withSignals(func(command *cobra.Command, args []string) error {
		a.transferLabel = label
		defer a.progress.stop()
		return run(command, args)
	})
}

// readRemoteOptions applies -C and reads the environment, for a command that needs no repository.
func (a *app) readRemoteOptions() (bkv.RemoteOptions, error) {
	if err := a.enterDirectory(); err != nil {
		return bkv.RemoteOptions{}, err
	}
	options, err := a.readOptions()
	return options.Remote, err
}

func newCloneCommand(a *app) *cobra.Command {
	var options bkv.CloneOptions
	var mirrorURL string
	command := &cobra.Command{
		Use:   "clone URL [DIR] [--mirror URL] [--branch B]... [--lazy]",
		Short: "Create a repository from a remote, which it calls origin",
		Long: `Create a repository from a remote, which it calls origin. The remote may be empty. DIR defaults to
the directory of -C, or else to the last name in URL. After an interruption, the same command continues.

` + urlHelp,
		Example: `  bkv clone sftp://lab@store1/srv/results lab --mirror sftp://lab@store2/srv/results --branch lab/17
  bkv clone https://store1:8443 analysis --lazy`,
		Args: acceptArguments(1, 2),
	}
	command.Flags().StringVar(&mirrorURL, "mirror", "", "the `URL` of the other server of a mirrored pair")
	command.Flags().StringArrayVarP(&options.Branches, "branch", "b", nil, "fetch only branch or pattern `B`, now and in plain fetches; may be repeated")
	command.Flags().BoolVar(&options.Lazy, "lazy", false, "fetch commits only, and download keys and values when they are read")
	command.RunE = a.withTransfer("Cloning", func(command *cobra.Command, args []string) (err error) {
		urls, directory := []string{args[0]}, getArgument(args, 1, ".")
		if command.Flags().Changed("mirror") {
			urls = append(urls, mirrorURL)
		}
		if len(args) == 1 && a.directory == "" {
			directory = deriveDirectory(args[0])
		}
		for index, location := range urls {
			if dial.IsPath(location) {
				urls[index] = a.resolvePath(location)
			}
		}
		if options.Options, err = a.readOptions(); err != nil {
			return err
		}
		if directory = a.resolvePath(directory); slices.ContainsFunc(urls, func(location string) bool { return isSameFile(location, directory) }) {
			return newUsageError("%s is the remote itself; name another DIR for the clone", directory)
		}
		repository, result, err := bkv.Clone(command.Context(), urls, directory, options)
		if repository != nil {
			err = cmp.Or(repository.Close(), err)
		}
		return a.printReadResult(result, err, func() {
			a.printSummary("Cloned into %s%s", directory, formatTransfer(result.TransferCounters))
		})
	})
	return command
}

// deriveDirectory returns the last name in the path of location, or else its host.
func deriveDirectory(location string) string {
	parsed, err := dial.ParseLocation(location)
	if err != nil || parsed.Host == "" {
		return filepath.Base(location)
	}
	if name := path.Base(parsed.Path); filepath.IsLocal(name) && name != "." && name != "~" {
		return name
	}
	return parsed.Hostname()
}

// isSameFile does not touch leftPath, whose disk may hang, unless rightPath exists.
func isSameFile(leftPath, rightPath string) bool {
	right, err := os.Stat(rightPath)
	if err != nil {
		return false
	}
	left, err := os.Stat(leftPath)
	return err == nil && os.SameFile(left, right)
}

func newRemoteCommand(a *app) *cobra.Command {
	listRemotes := a.withRepository(func(_ context.Context, repository *bkv.Repository, _ []string) error {
		return printList(a, iterateSlice(repository.ListRemotes()), func(remote bkv.Remote) {
			a.printf("%s\t%s\n", remote.Name, strings.Join(remote.URLs, " "))
		})
	})
	command := &cobra.Command{
		Use:     "remote",
		Short:   "Create, name and list remotes",
		Long:    "Create, name and list remotes. A remote is one server, or a mirrored pair.\n\n" + urlHelp,
		Example: "  bkv remote",
		Args:    cobra.NoArgs,
		RunE:    listRemotes,
	}
	acceptGitFlag(command, "verbose", "v")
	command.AddCommand(
		newRemoteInitCommand(a),
		newRemoteStatusCommand(a),
		newRemoteUpgradeCommand(a),
		newRemoteCopyCommand(a),
		newRemoteGCCommand(a),
		newRemoteConfigCommand(a),
		a.newRemoteURLCommand("add", "Name a remote, or a mirrored pair", (*bkv.Repository).AddRemote),
		a.newRemoteURLCommand("set-url", "Change the URLs of a remote", (*bkv.Repository).SetRemoteURLs),
		&cobra.Command{Use: "list", Short: "List the remotes and their URLs", Example: "  bkv remote list", Args: acceptArguments(0, 0), RunE: listRemotes},
		&cobra.Command{
			Use:               "remove NAME",
			Aliases:           []string{"rm"},
			Short:             "Forget a remote and its remote branches; the servers are not changed",
			Example:           "  bkv remote remove backup",
			Args:              acceptArguments(1, 1),
			ValidArgsFunction: a.completeArguments(completeRemotes),
			RunE: a.withRepository(func(ctx context.Context, repository *bkv.Repository, args []string) error {
				return a.printResult(map[string]string{"name": args[0]}, repository.RemoveRemote(ctx, args[0]), nil)
			}),
		},
	)
	return command
}

func newRemoteInitCommand(a *app) *cobra.Command {
	var version int
	command := &cobra.Command{
		Use:     "init URL [URL]",
		Short:   "Create an empty remote, or a mirrored pair",
		Long:    "Create an empty remote, or a mirrored pair. Each directory must be absent or empty.\n\n" + urlHelp,
		Example: "  bkv remote init sftp://lab@store1/srv/results sftp://lab@store2/srv/results",
		Args:    acceptArguments(1, 2),
		RunE: a.withSignals(func(command *cobra.Command, urls []string) error {
			options, err := a.readRemoteOptions()
			if err == nil {
				err = bkv.InitRemoteWithFormat(command.Context(), urls, version, options)
			}
			if err != nil {
				return err
			}
			return a.printResult(map[string][]string{"urls": urls}, nil, func() {
				a.printSummary("Created an empty remote at %s", strings.Join(urls, " and "))
			})
		}),
	}
	command.Flags().IntVar(&version, "format", bkv.LatestFormat, "fail unless this release creates format version `N`")
	return command
}

func newRemoteUpgradeCommand(a *app) *cobra.Command {
	var options bkv.ConvertOptions
	upgrade := func(ctx context.Context, repository *bkv.Repository, args []string) error {
		options.Remote = getArgument(args, 0, "")
		if !a.quiet {
			options.OnPhase = func(description string) { a.printDiagnostic("phase", description) }
		}
		if err := repository.ConvertRemote(ctx, options); err != nil {
			return err
		}
		if options.Prepare {
			return a.printResult(map[string]bool{"prepared": true}, nil, func() {
				a.printSummary("The data is copied; run the command without --prepare to switch the remote")
			})
		}
		return a.printResult(map[string]int{"format": bkv.LatestFormat}, nil, func() {
			if a.printSummary("The remote has format %d", bkv.LatestFormat); options.DeleteOldFiles {
				a.printSummary("The files of the old format are deleted")
			}
		})
	}
	command := &cobra.Command{
		Use:   "upgrade [REMOTE] [--prepare] [--survivor URL] [--rolled-back] [--delete-old-files]",
		Short: "Convert a remote to the newest format",
		Long: `Convert a remote of releases 0.1 to 0.4 to the format of this release. The command copies all data on each
server, so each needs as much free space as the remote takes. Earlier releases cannot use the remote
afterwards: their commits stay in their clones until the machine has this release. There is no downgrade.

Run it with --prepare first, which copies the data while earlier releases keep working. Every server must be
reachable and in service. After an interruption, run the command again.

On a remote of release 0.5, it copies nothing, and only makes that release refuse the remote.`,
		Example: `  bkv remote upgrade origin --prepare
  bkv remote upgrade origin`,
		Args:              acceptArguments(0, 1),
		ValidArgsFunction: a.completeArguments(completeRemotes),
		RunE:              a.withTransfer("Converting", a.withRepository(upgrade)),
	}
	command.PreRun = func(*cobra.Command, []string) { a.logsProgress = true }
	command.Flags().StringVar(&options.SurvivorURL, "survivor", "", "convert only the server at `URL`, since the other one is gone for good")
	command.Flags().BoolVar(&options.RolledBack, "rolled-back", false, "every server was restored from a backup, so record that later pushes may be lost")
	command.Flags().BoolVar(&options.Prepare, "prepare", false, "only copy the data; earlier releases keep working")
	command.Flags().BoolVar(&options.DeleteOldFiles, "delete-old-files", false, "verify a converted remote, and free the space of the old format")
	return command
}

func (a *app) newRemoteURLCommand(name, summary string, change func(*bkv.Repository, context.Context, string, ...string) error) *cobra.Command {
	return &cobra.Command{
		Use:     name + " NAME URL [URL]",
		Short:   summary,
		Example: "  bkv remote " + name + " origin sftp://lab@store1/srv/results sftp://lab@store2/srv/results",
		Args:    acceptArguments(2, 3),
		RunE: a.withRepository(func(ctx context.Context, repository *bkv.Repository, args []string) error {
			return a.printResult(map[string]string{"name": args[0]}, change(repository, ctx, args[0], args[1:]...), nil)
		}),
	}
}

// withRemoteOrURLs returns a RunE for a command whose arguments are a remote's name, one or two
// URLs, or nothing for the default remote. Only a name needs a repository.
func (a *app) withRemoteOrURLs(runURLs func(context.Context, []string, bkv.RemoteOptions) error, runRemote func(context.Context, *bkv.Repository, string) error) runFunction {
	return func(command *cobra.Command, args []string) error {
		options, err := a.readRemoteOptions()
		if err != nil {
			return err
		}
		name := getArgument(args, 0, "")
		if len(args) > 1 || strings.ContainsAny(name, `/\:`) {
			return runURLs(command.Context(), args, options)
		}
		info, err := os.Stat(name)
		isDirectory := err == nil && info.IsDir()
		if _, err := bkv.FindRepository("."); err != nil && isDirectory {
			return runURLs(command.Context(), args, options)
		}
		return a.withRepository(func(ctx context.Context, repository *bkv.Repository, _ []string) error {
			if _, err := repository.GetRemote(name); err != nil && isDirectory {
				return runURLs(ctx, args, options)
			}
			return runRemote(ctx, repository, name)
		})(command, args)
	}
}

func newListRemoteCommand(a *app) *cobra.Command {
	var listTags bool
	command := &cobra.Command{
		Use:   "ls-remote [REMOTE | URL [URL]]",
		Short: "List the branch heads of a remote, also those of partial pushes",
		Example: `  bkv ls-remote
  bkv ls-remote https://store1:8443 --tags`,
		Args:              acceptArguments(0, 2),
		ValidArgsFunction: a.completeArguments(completeRemotes),
	}
	command.Flags().BoolVarP(&listTags, "tags", "t", false, "list the tags instead")
	acceptGitFlag(command, "heads", "")
	command.MarkFlagsMutuallyExclusive("heads", "tags")
	printListing := func(listing bkv.RemoteListing, err error) error {
		refs := listing.Branches
		if listTags {
			refs = listing.Tags
		}
		return printList(a, iterateSlice(refs, err), func(ref bkv.RemoteRef) {
			a.printf("%s\t%s\n", ref.Commit, ref.Name)
			if !ref.SplitCommit.IsZero() {
				a.printf("%s\t%s:2\n", ref.SplitCommit, ref.Name)
			}
		})
	}
	command.RunE = a.withRemoteOrURLs(func(ctx context.Context, urls []string, options bkv.RemoteOptions) error {
		return printListing(bkv.ListRemote(ctx, urls, options))
	}, func(ctx context.Context, repository *bkv.Repository, name string) error {
		return printListing(repository.ListRemote(ctx, name))
	})
	return command
}

func newMaintainCommand(a *app) *cobra.Command {
	var isStep bool
	var delay time.Duration
	command := &cobra.Command{
		Use:   "maintain [REMOTE]",
		Short: "Do all maintenance now, locally and on the remotes",
		Long: `Merge the local object index, and rebuild it if it is corrupt. On REMOTE, or on every remote, copy what
one server lacks, complete the object index and roll back abandoned pushes. Pushes do this in small
steps by themselves, so it is rarely needed.`,
		Example:           "  bkv maintain origin",
		Args:              acceptArguments(0, 1),
		ValidArgsFunction: a.completeArguments(completeRemotes),
	}
	command.Flags().BoolVar(&isStep, "step", false, "run only the bounded steps that are due on REMOTE, as a push does in the background")
	command.Flags().DurationVar(&delay, "delay", 0, "wait for `DURATION` first")
	run := a.withRepository(func(ctx context.Context, repository *bkv.Repository, args []string) error {
		options := bkv.MaintenanceOptions{Remote: getArgument(args, 0, "")}
		if isStep {
			options.Mode = bkv.MaintenanceStep
			_, err := repository.PerformMaintenance(ctx, options)
			return a.printResult(struct{}{}, err, nil)
		}
		counters, err := repository.PerformMaintenance(ctx, options)
		return a.printResult(counters, err, func() { a.printSummary("Maintenance is complete") })
	})
	command.RunE = a.withSignals(func(command *cobra.Command, args []string) error {
		if err := reliable.Sleep(command.Context(), delay); err != nil {
			return err
		}
		return run(command, args)
	})
	return command
}
