// Package demo shows the main job on a small scale: labs push to two unreliable servers, and an
// analyst merges their branches.
package demo

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"strings"
	"time"

	"github.com/cuvela/bkv/internal/bench"
)

const (
	labCount        = 8
	valuesPerCommit = 20
)

type demo struct {
	*bench.Environment
	servers []*bench.Server
	labs    []*bench.Client
	// values holds what each lab has committed.
	values [labCount]map[string]string
}

// Run runs the demonstration. It returns an error if any outcome differs from its narration.
func Run(ctx context.Context, environment *bench.Environment) error {
	d := &demo{Environment: environment}
	for index, step := range []struct {
		title string
		run   func(context.Context) error
	}{
		{"Start two file servers that abort 5% of requests and lose 1% of replies, and clone them in each lab", d.createLabs},
		{"All labs push at once, each to its own branch", d.pushAll},
		{"A lab's push is killed midway, and is run again", d.killPush},
		{"A server dies: a push reaches the other one, and completes once the server is back", d.killServer},
		{"An analyst clones the pair, merges every lab's branch and pushes the result", d.mergeLabs},
		{"Each server alone has every value", d.checkServers},
	} {
		d.Printf("\n%d. %s\n", index+1, step.title)
		if err := step.run(ctx); err != nil {
			return fmt.Errorf("step %d: %w", index+1, err)
		}
	}
	return nil
}

func getBranch(index int) string { return fmt.Sprint("lab/", index+1) }

func (d *demo) createLabs(ctx context.Context) (err error) {
	if d.servers, err = d.StartRemote(ctx, "server", 2, bench.ServerOptions{Link: bench.GetStandardLink(), Seed: uint64(time.Now().Unix())}); err != nil {
		return err
	}
	urls := bench.GetURLs(d.servers)
	d.Printf("   $ bkv remote init %s\n", strings.Join(urls, " "))
	founder := d.NewClient("founder")
	if _, err := founder.Clone(ctx, urls); err != nil {
		return err
	}
	if err := founder.Commit(ctx, "Start the project", bench.Record{Key: "README", Value: "One prefix for each lab"}); err != nil {
		return err
	}
	if _, err := founder.Run(ctx, "push"); err != nil {
		return err
	}
	d.Printf("   $ bkv clone %s --mirror %s && bkv switch -c lab/N\n", urls[0], urls[1])
	d.labs = make([]*bench.Client, labCount)
	return bench.RunParallel(ctx, labCount, labCount, func(ctx context.Context, index int) error {
		d.labs[index], d.values[index] = d.NewClient(fmt.Sprint("lab-", index+1)), map[string]string{}
		if _, err := d.labs[index].Clone(ctx, urls); err != nil {
			return err
		}
		_, err := d.labs[index].Run(ctx, "switch", "-c", getBranch(index))
		return err
	})
}

func (d *demo) commitMeasurements(ctx context.Context, index int) error {
	random := bench.NewRandom(uint64(time.Now().UnixNano()), getBranch(index))
	records := make([]bench.Record, valuesPerCommit)
	for recordIndex := range records {
		key := fmt.Sprintf("%s/run-%03d.csv", getBranch(index), len(d.values[index]))
		d.values[index][key] = string(bench.GenerateCSV(random, bench.GenerateSize(random, bench.StandardValueSize)))
		records[recordIndex] = bench.Record{Key: key, Value: d.values[index][key]}
	}
	return d.labs[index].Commit(ctx, "Add measurements", records...)
}

// show runs one command, prints its outcome, and requires expectedExitCode.
func (d *demo) show(ctx context.Context, name string, client *bench.Client, expectedExitCode int, args ...string) error {
	result, _ := client.Run(ctx, append([]string{"--json"}, args...)...)
	reports, err := bench.DecodeJSONLines[bench.Report](result.Stdout)
	if err != nil || len(reports) != 1 || result.ExitCode != expectedExitCode {
		return errors.Join(fmt.Errorf("%s: bkv %s: exit code %d; expected %d", name, args[0], result.ExitCode, expectedExitCode), result.Err(), err)
	}
	report := reports[0]
	detail := fmt.Sprintf("%d objects, %d requests, %d retries", report.ObjectCount, report.RequestCount, report.RetryCount)
	if args[0] == "merge" {
		detail = fmt.Sprintf("commit %.12s", report.Commit)
	}
	d.Printf("   %s$ bkv %s  ->  %s (exit %d) in %.2f s: %s\n", name, strings.Join(args, " "), report.Status, result.ExitCode, result.GetDuration().Seconds(), detail)
	return nil
}

func (d *demo) commitAndPush(ctx context.Context, index, expectedExitCode int) error {
	if err := d.commitMeasurements(ctx, index); err != nil {
		return err
	}
	return d.show(ctx, getBranch(index), d.labs[index], expectedExitCode, "push")
}

func (d *demo) pushAll(ctx context.Context) error {
	return bench.RunParallel(ctx, labCount, labCount, func(ctx context.Context, index int) error { return d.commitAndPush(ctx, index, bench.ExitOK) })
}

func (d *demo) killPush(ctx context.Context) error {
	if err := d.commitMeasurements(ctx, 0); err != nil {
		return err
	}
	const delay = 80 * time.Millisecond
	process := bench.StartProcess(d.labs[0].NewCommand(ctx, "push"))
	time.Sleep(delay)
	_ = process.Kill() // The exit code tells whether the signal arrived in time.
	if process.Wait().ExitCode == bench.ExitKilled {
		d.Printf("   %s$ bkv push  ->  killed after %v\n", getBranch(0), delay)
	}
	return d.show(ctx, getBranch(0), d.labs[0], bench.ExitOK, "push")
}

func (d *demo) killServer(ctx context.Context) error {
	d.servers[0].Stop()
	d.Printf("   killed %s\n", d.servers[0].URL)
	if err := errors.Join(d.commitAndPush(ctx, 1, bench.ExitPartial), d.servers[0].Restart(ctx)); err != nil {
		return err
	}
	d.Printf("   restarted %s\n", d.servers[0].URL)
	return d.show(ctx, getBranch(1), d.labs[1], bench.ExitOK, "push")
}

func (d *demo) mergeLabs(ctx context.Context) error {
	analyst := d.NewClient("analyst")
	result, err := analyst.Clone(ctx, bench.GetURLs(d.servers), "--lazy")
	reports, decodeErr := bench.DecodeJSONLines[bench.Report](result.Stdout)
	if err := errors.Join(err, decodeErr); err != nil {
		return err
	}
	for _, report := range reports {
		d.Printf("   analyst$ bkv clone --lazy ...  ->  %d bytes downloaded in %.2f s\n", report.DataBytes+report.IndexBytes, result.GetDuration().Seconds())
	}
	if err := d.show(ctx, "analyst", analyst, bench.ExitOK, "merge", "origin/lab/*"); err != nil {
		return err
	}
	return d.show(ctx, "analyst", analyst, bench.ExitOK, "push")
}

func (d *demo) checkServers(ctx context.Context) error {
	expected := map[string]string{}
	for _, values := range d.values {
		maps.Copy(expected, values)
	}
	return bench.RunParallel(ctx, len(d.servers), len(d.servers), func(ctx context.Context, index int) error {
		client, url, actual := d.NewClient(fmt.Sprint("check-", index)), d.servers[index].URL, map[string]string{}
		if _, err := client.Clone(ctx, []string{url}, "--branch", "main"); err != nil {
			return err
		}
		err := client.Export(ctx, func(record bench.Record) error {
			actual[record.Key] = record.Value
			return nil
		}, "--prefix", "lab/")
		if err != nil {
			return err
		}
		if !maps.Equal(actual, expected) {
			return fmt.Errorf("the %d values on main at %s differ from the %d that the labs committed", len(actual), url, len(expected))
		}
		d.Printf("   %s: main has all %d values, byte for byte\n", url, len(actual))
		return nil
	})
}
