package cli

import (
	"time"

	"github.com/cuvela/bkv/internal/labservice"
)

// jobsReport describes the imports and exports of watch.toml.
type jobsReport struct {
	// IsHealthy is set if watch.toml is valid or absent, and no job fails or is stale.
	IsHealthy   bool        `json:"watch_healthy"`
	ConfigError string      `json:"watch_error,omitempty"`
	Jobs        []jobReport `json:"watch,omitempty"`
}

type jobReport struct {
	labservice.JobState
	IsStale        bool   `json:"stale"`
	LastSuccessAge *int64 `json:"seconds_since_last_success"`
}

func readJobsReport(repositoryDirectory string) jobsReport {
	config, err := labservice.ReadConfig(repositoryDirectory)
	if err != nil {
		return jobsReport{ConfigError: err.Error()}
	}
	report := jobsReport{IsHealthy: true}
	for _, state := range config.ReadStates(repositoryDirectory) {
		job := jobReport{state, state.IsStale(time.Now()), getAge(state.LastSuccessAt)}
		report.Jobs, report.IsHealthy = append(report.Jobs, job), report.IsHealthy && !job.IsStale && job.Error == ""
	}
	return report
}

func (a *app) printJobs(report jobsReport) {
	if report.ConfigError != "" {
		a.printf("The watcher cannot start: %s\n", report.ConfigError)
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
			a.printf("%s is stale: %s; start or restart `bkv sync --watch`\n", subject, lastSuccess)
		case job.Error != "":
			a.printf("%s fails, and %s: %s\n", subject, lastSuccess, job.Error)
		default:
			a.printf("%s is up to date\n", subject)
		}
	}
}
