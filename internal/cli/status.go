package cli

import (
	"context"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/cuvela/bkv"
)

func newStatusCommand(a *app) *cobra.Command {
	return &cobra.Command{
		Use:   "status [REMOTE]",
		Short: "Show the current branch, its staged changes and its unsaved commits",
		Long:  "Show the current branch, its staged changes, its unsaved commits, the jobs of .bkv/watch.toml, and their unsaved files. No server is contacted.",
		Example: `  bkv status
  bkv status --json | jq .unsaved_commit_count`,
		Args:              acceptArguments(0, 1),
		ValidArgsFunction: a.completeArguments(completeRemotes),
		RunE: a.withRepository(func(ctx context.Context, repository *bkv.Repository, args []string) error {
			remoteName := getArgument(args, 0, "")
			status, err := repository.GetStatus(ctx, remoteName)
			if err != nil {
				return err
			}
			report := statusReport{status, getAge(status.OldestUnsavedAt), getAge(status.LastSavedAt), readJobsReport(ctx, repository, remoteName)}
			return a.printResult(report, nil, func() {
				a.printStatus(status, report.AreFilesSaved)
				a.printJobs(report.jobsReport)
			})
		}),
	}
}

// statusReport adds ages in seconds, so that monitoring needs no date arithmetic. Each is null without its time.
type statusReport struct {
	bkv.Status
	OldestUnsavedAge *int64 `json:"oldest_unsaved_age_seconds"`
	LastSaveAge      *int64 `json:"seconds_since_last_save"`
	jobsReport
}

// getAge returns the seconds since moment, or nil if moment is zero.
func getAge(moment time.Time) *int64 {
	if moment.IsZero() {
		return nil
	}
	return new(max(int64(time.Since(moment).Seconds()), 0))
}

func (a *app) printSaveStatus(status bkv.SaveStatus) {
	switch {
	case status.IsSaved:
		a.printf("Saved on %s\n", status.Remote)
	case status.Remote == "":
		a.printText("Not saved: there is no default remote\n")
	case len(status.LostServers) > 0:
		a.printf("Not saved: data was lost on %s; run `bkv sync`, and `bkv repair` if this remains\n",
			strings.Join(status.LostServers, " and "))
	case status.UnsavedCommitCount == 0:
		a.printf("The branch is not saved on %s; `bkv push` saves it\n", status.Remote)
	case status.OldestUnsavedAt.Unix() == 0: // a lazy clone lacks some of them
		a.printf("At least %s not known to be saved on every server of %s; run `bkv sync`\n",
			formatCount(status.UnsavedCommitCount, "commit"), status.Remote)
	default:
		a.printf("%s not saved on every server of %s; run `bkv sync`\n", formatCount(status.UnsavedCommitCount, "commit"), status.Remote)
	}
	if age := getAge(status.LastSavedAt); age != nil {
		a.printf("The last save was %s ago\n", time.Duration(*age)*time.Second)
	}
}

func (a *app) printStatus(status bkv.Status, areFilesSaved bool) {
	if status.Commit.IsZero() {
		a.printf("On branch %s, which has no commits yet\n", status.Branch)
	} else {
		a.printf("On branch %s at %.12s\n", status.Branch, status.Commit)
		if status.IsSaved && !areFilesSaved { // the word "Saved" permits deleting the files
			a.printf("Not every file is saved, although each commit is on %s\n", status.Remote)
		} else {
			a.printSaveStatus(status.SaveStatus)
		}
	}
	if status.StagedCount == 0 {
		a.printText("Nothing is staged\n")
		return
	}
	a.printf("%s:\n", formatCount(status.StagedCount, "staged change"))
	for _, change := range status.Staged {
		a.printText("  ")
		a.printChange(change)
	}
	if hiddenCount := status.StagedCount - int64(len(status.Staged)); hiddenCount > 0 {
		a.printf("  and %d more; `bkv diff` lists them all\n", hiddenCount)
	}
}
