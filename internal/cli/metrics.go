package cli

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/cuvela/bkv"
)

func newMetricsCommand(a *app) *cobra.Command {
	return &cobra.Command{
		Use:   "metrics [REMOTE]",
		Short: "Print the state of the clone, or of a remote, for Prometheus",
		Long: `Print the state of the clone in Prometheus's text format, without contacting a server. With REMOTE, print
that of its servers and branches instead, and exit as "bkv remote status" does.

The output is valid whatever the exit code is, and has that code as bkv_metrics_exit_code.`,
		Example:           "  bkv metrics > bkv.tmp; mv bkv.tmp /var/lib/prometheus/node-exporter/bkv.prom",
		Args:              acceptArguments(0, 1),
		ValidArgsFunction: a.completeArguments(completeRemotes),
		RunE: a.withSignals(func(command *cobra.Command, args []string) error {
			directory, _ := filepath.Abs(a.directory) // without a working directory, the repository fails to open too
			set := &metricSet{labels: metricLabels{"repository": directory, "remote": getArgument(args, 0, "")}, help: map[string]string{}}
			err := a.withRepository(func(ctx context.Context, repository *bkv.Repository, args []string) error {
				if len(args) == 0 {
					return set.addClone(ctx, repository)
				}
				return set.addRemote(ctx, repository, args[0])
			})(command, args)
			set.add("metrics_exit_code", "Exit code of bkv metrics.", float64(getExitCode(err)), nil)
			set.addTime("metrics", "When bkv metrics ran.", time.Now(), nil)
			return cmp.Or(err, a.printMetrics(set))
		}),
	}
}

type metricLabels map[string]string

// metricSample is one value of a gauge.
type metricSample struct {
	Name   string       `json:"name"`
	Labels metricLabels `json:"labels"`
	Value  float64      `json:"value"`
}

type metricSet struct {
	// labels are those of every sample, which keep the files of several clones on one machine distinct.
	labels  metricLabels
	samples []metricSample
	help    map[string]string
}

func (s *metricSet) add(name, help string, value float64, labels metricLabels) {
	sample := metricSample{"bkv_" + name, maps.Clone(s.labels), value}
	maps.Copy(sample.Labels, labels)
	maps.DeleteFunc(sample.Labels, func(_, text string) bool { return text == "" })
	s.samples, s.help[sample.Name] = append(s.samples, sample), help
}

func (s *metricSet) addFlag(name, help string, isSet bool, labels metricLabels) {
	s.add(name, help, map[bool]float64{true: 1}[isSet], labels)
}

// addTime adds no sample if moment is zero.
func (s *metricSet) addTime(name, help string, moment time.Time, labels metricLabels) {
	if !moment.IsZero() {
		s.add(name+"_timestamp_seconds", help, float64(moment.Unix()), labels)
	}
}

func (s *metricSet) addClone(ctx context.Context, repository *bkv.Repository) error {
	status, err := repository.GetStatus(ctx, "")
	if err != nil {
		return err
	}
	branch := metricLabels{"branch": status.Branch}
	s.addFlag("saved", "1 if every server is known to have the current commit.", status.IsSaved, branch)
	s.add("unsaved_commits", "Commits that are not known to be on every server.", float64(status.UnsavedCommitCount), branch)
	s.addTime("oldest_unsaved", "Time of the oldest unsaved commit; 0 if that is unknown.", status.OldestUnsavedAt, branch)
	s.addTime("last_save", "When a push of this clone last ended as saved.", status.LastSavedAt, branch)
	s.add("staged_changes", "Changes that are not committed.", float64(status.StagedCount), branch)
	s.add("lost_servers", "Servers on which this clone has seen a loss of data.", float64(len(status.LostServers)), nil)
	report := readJobsReport(ctx, repository, "")
	s.addFlag("watch_healthy", "1 unless watch.toml is invalid, or one of its jobs fails or is stale.", report.IsHealthy, nil)
	for _, job := range report.Jobs {
		labels := metricLabels{"kind": job.Kind, "directory": job.Directory, "prefix": job.Prefix, "branch": job.Branch}
		if job.Repetition > 0 {
			labels["repetition"] = strconv.Itoa(job.Repetition)
		}
		if job.UnsavedFiles != nil && job.ListingError == "" {
			s.add("job_unsaved_files", "Files under the directory of the import that are neither saved nor excluded.", float64(job.Count), labels)
		}
		s.addFlag("job_failing", "1 if the last run of the import or export has failed.", job.Error != "", labels)
		s.addFlag("job_stale", "1 if the import or export has missed three runs.", job.IsStale, labels)
		s.addTime("job_last_success", "When the import or export last succeeded.", job.LastSuccessAt, labels)
	}
	return nil
}

func (s *metricSet) addRemote(ctx context.Context, repository *bkv.Repository, remoteName string) error {
	var branches []bkv.BranchStatus
	var err error
	var listing sync.WaitGroup
	listing.Go(func() { branches, err = repository.ListBranchStatuses(ctx, remoteName) })
	servers, statusErr := repository.GetQuickRemoteStatus(ctx, remoteName)
	if listing.Wait(); statusErr != nil && !errors.Is(statusErr, bkv.ErrPartial) {
		return statusErr
	}
	isInService := false
	for _, server := range servers {
		isInService = s.addServer(server) || isInService
	}
	if !isInService {
		branches, err = nil, nil
	}
	for _, status := range branches {
		labels := metricLabels{"branch": status.Name}
		s.addTime("branch_last_push", "Time of the branch's last push.", status.Time, labels)
		if s.addTime("branch_heartbeat", "Time of the last heartbeat of the branch's watcher.", status.HeartbeatTime, labels); !status.HeartbeatTime.IsZero() {
			s.addFlag("branch_watcher_failing", "1 if the watcher's last heartbeat has an error.", status.Error != "", labels)
			s.add("branch_watcher_info", "The watcher's release.", 1, metricLabels{"branch": status.Name, "release": status.Release})
		}
	}
	return cmp.Or(checkServerHealth(servers), statusErr, err)
}

// addServer omits the sizes of a server that is out of service, since they would read as zero.
func (s *metricSet) addServer(server bkv.ServerStatus) (isInService bool) {
	for _, health := range []bkv.ServerHealth{bkv.ServerHealthy, bkv.ServerBehind, bkv.ServerSplit, bkv.ServerLost, bkv.ServerUnreachable} {
		s.addFlag("server_health", "1 for the server's condition.", server.Health == health, metricLabels{"server": server.URL, "health": string(health)})
	}
	if server.Health == bkv.ServerUnreachable {
		return false
	}
	labels := metricLabels{"server": server.URL}
	s.add("server_replicated_ratio", "Part of the other server that has been copied.", float64(server.ReplicatedPercent)/100, labels)
	s.add("server_missing_commits", "Commits of which the server has no intact copy.", float64(server.MissingCommitCount), labels)
	if server.Health == bkv.ServerLost {
		return false
	}
	s.add("server_behind_refs", "Branches and tags that are newer on the other server.", float64(len(server.BehindRefs)), labels)
	if server.PackCount > 0 {
		s.add("server_committed_bytes", "Size of the stored uploads.", float64(server.CommittedBytes), labels)
		s.add("server_uncommitted_bytes", "Size of the uploads that are in progress or interrupted.", float64(server.UncommittedBytes), labels)
	}
	s.add("server_last_scrub_timestamp_seconds", "When a scrub of the server last completed; 0 if none has.", float64(max(server.LastScrubTime.Unix(), 0)), labels)
	if server.FreeBytes != nil {
		s.add("server_free_bytes", "Free space of the server's file system.", float64(*server.FreeBytes), labels)
		s.add("server_size_bytes", "Size of the server's file system.", float64(server.TotalBytes), labels)
	}
	return true
}

var metricLabelEscaper = strings.NewReplacer(`\`, `\\`, `"`, `\"`, "\n", `\n`)

// printMetrics groups the samples by name, as the text format requires.
func (a *app) printMetrics(set *metricSet) error {
	slices.SortStableFunc(set.samples, func(left, right metricSample) int { return strings.Compare(left.Name, right.Name) })
	previousName := ""
	return printList(a, iterateSlice(set.samples, nil), func(sample metricSample) {
		if sample.Name != previousName {
			a.printText("# HELP " + sample.Name + " " + set.help[sample.Name] + "\n# TYPE " + sample.Name + " gauge\n")
		}
		previousName = sample.Name
		var pairs []string
		for _, name := range slices.Sorted(maps.Keys(sample.Labels)) {
			pairs = append(pairs, name+`="`+metricLabelEscaper.Replace(strings.ToValidUTF8(sample.Labels[name], "\uFFFD"))+`"`)
		}
		a.printText(sample.Name + "{" + strings.Join(pairs, ",") + "} " + strconv.FormatFloat(sample.Value, 'f', -1, 64) + "\n")
	})
}
