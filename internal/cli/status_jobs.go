package cli

import (
	"context"
	"time"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/labservice"
)

// jobsReport describes the imports and exports of watch.toml.
type jobsReport struct {
	// IsHealthy is set if watch.toml is valid or absent, and no job fails or is stale.
	IsHealthy bool `json:"watch_healthy"`
	// AreFilesSaved is set if watch.toml is valid or absent, and each file under the directory of an import is saved or excluded.
	AreFilesSaved bool        `json:"files_saved"`
	ConfigError   string      `json:"watch_error,omitempty"`
	Jobs          []jobReport `json:"watch,omitempty"`
}

type jobReport struct {
	labservice.JobState
	IsStale        bool   `json:"stale"`
	LastSuccessAge *int64 `json:"seconds_since_last_success"`
	// UnsavedFiles is nil except for an import.
	*labservice.UnsavedFiles
}

func readJobsReport(ctx context.Context, repository *bkv.Repository, remoteName string) jobsReport {
	config, err := labservice.ReadConfig(repository.Directory())
	if err != nil {
		return jobsReport{ConfigError: err.Error()}
	}
	report := jobsReport{IsHealthy: true, AreFilesSaved: true}
	for _, state := range config.ReadStates(repository.Directory()) {
		job := jobReport{JobState: state, IsStale: state.IsStale(time.Now()), LastSuccessAge: getAge(state.LastSuccessAt)}
		report.Jobs, report.IsHealthy = append(report.Jobs, job), report.IsHealthy && !job.IsStale && state.Error == ""
	}
	for index, importConfig := range config.Imports {
		unsaved := labservice.ListUnsavedFiles(ctx, repository, remoteName, importConfig, report.Jobs[index].JobState)
		report.Jobs[index].UnsavedFiles, report.AreFilesSaved = &unsaved, report.AreFilesSaved && unsaved.Count == 0 && unsaved.ListingError == ""
	}
	return report
}

func (a *app) printJobs(report jobsReport) {
	if report.ConfigError != "" {
		a.printf("The watcher imports and exports nothing: %s\n", report.ConfigError)
	}
	for _, job := range report.Jobs {
		subject, lastSuccess := "The import of "+job.Directory, "it has never succeeded"
		if job.Branch != "" {
			subject = "The export of " + job.Branch + " to " + job.Directory
		} else if job.Kind == "gc" {
			subject = "The garbage collection for max-size"
		}
		if job.LastSuccessAge != nil {
			lastSuccess = "it last succeeded " + (time.Duration(*job.LastSuccessAge) * time.Second).String() + " ago"
		}
		switch {
		case job.IsStale:
			a.printf("%s is stale: %s; start or restart `bkv sync --watch`, and check that the clone's disk is not full\n", subject, lastSuccess)
		case job.Error != "":
			a.printf("%s fails, and %s: %s\n", subject, lastSuccess, job.Error)
		case job.UnsavedFiles != nil && (job.Count > 0 || job.ListingError != ""):
			a.printf("%s is running\n", subject)
		default:
			a.printf("%s is up to date\n", subject)
		}
		if job.UnsavedFiles != nil {
			a.printUnsavedFiles(*job.UnsavedFiles)
		}
	}
}

func (a *app) printUnsavedFiles(unsaved labservice.UnsavedFiles) {
	for _, file := range unsaved.Files {
		a.printf("  not saved: %q: %s\n", file.Path, file.Reason)
	}
	if hiddenCount := unsaved.Count - int64(len(unsaved.Files)); hiddenCount > 0 {
		a.printf("  not saved: %d more, so delete no file\n", hiddenCount)
	}
	if unsaved.ListingError != "" {
		a.printf("  not saved: possibly any file, so delete none: %s\n", unsaved.ListingError)
	}
}
