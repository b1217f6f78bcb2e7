package reading

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync/atomic"

	"github.com/cuvela/bkv/internal/bench"
	"github.com/cuvela/bkv/internal/bench/aging"
)

// setupConcurrency is the number of untimed commands that run at once.
const setupConcurrency = 8

// agedPair is a served copy of an aged pair, with lazy clones that continue some of its branches.
type agedPair struct {
	meter
	aging.Description
	labs []*lab
	// addedBytes is the size of the objects that pushValues has stored on one server.
	addedBytes atomic.Int64
}

// lab adds keys to one branch.
type lab struct {
	*bench.Client
	branch string
	random *rand.Rand
	// addedKeys are the keys that the aged pair does not have.
	addedKeys []string
}

func startAgedPair(ctx context.Context, environment *bench.Environment, directory string, labCount int, seed uint64) (p *agedPair, err error) {
	if directory == "" {
		return nil, errors.New("--aged is required; \"bkv-bench age --output DIR\" creates the directory")
	}
	p = &agedPair{meter: meter{environment: environment}}
	if p.Description, err = aging.CopyPair(ctx, environment, directory); err != nil {
		return nil, err
	}
	for index := range 2 {
		server, err := environment.StartServer(aging.GetServerRoot("", index), bench.ServerOptions{Seed: seed + uint64(index+1)<<32, AccessLogDirectory: environment.Root})
		if err != nil {
			return nil, err
		}
		p.servers = append(p.servers, server)
	}
	environment.Printf("aged pair: %d objects, %d pushes, %d branches; seed %d\n", p.ObjectCount, p.PushCount, p.BranchCount, seed)
	for index := range min(labCount, p.BranchCount) {
		branch := aging.GetBranch(index)
		p.labs = append(p.labs, &lab{Client: environment.NewClient(branch), branch: branch, random: bench.NewRandom(seed, branch)})
	}
	return p, p.runOnLabs(ctx, p.labs, func(ctx context.Context, l *lab) error {
		_, err := l.Clone(ctx, p.getURLs(), "--lazy", "--branch", l.branch)
		return err
	})
}

// runOnLabs runs an untimed step for each of labs, without delay or faults.
func (p *agedPair) runOnLabs(ctx context.Context, labs []*lab, step func(context.Context, *lab) error) error {
	if err := p.setLink(ctx, bench.Link{}); err != nil {
		return err
	}
	return bench.RunParallel(ctx, len(labs), setupConcurrency, func(ctx context.Context, index int) error { return step(ctx, labs[index]) })
}

// addedInfix follows the branch in the keys that a lab adds, and precedes the value's size.
const addedInfix = "/added/"

// getValue returns the value of any key.
func (p *agedPair) getValue(key string) string {
	var lab, size int
	if _, err := fmt.Sscanf(key, "lab/%d"+addedInfix+"%d/", &lab, &size); err != nil {
		return p.GetValue(key)
	}
	return string(bench.GenerateCSV(bench.NewRandom(p.Seed, key), size))
}

// commitValues commits valueCount new random keys in l.
func (p *agedPair) commitValues(ctx context.Context, l *lab, valueCount, valueSize int) error {
	records := make([]bench.Record, valueCount)
	for index := range records {
		key := bench.GenerateKey(l.random, fmt.Sprintf("%s%s%d/", l.branch, addedInfix, valueSize))
		records[index], l.addedKeys = bench.Record{Key: key, Value: p.getValue(key)}, append(l.addedKeys, key)
	}
	return l.Commit(ctx, "add values", records...)
}

// pushValues is commitValues and a push, and returns the push's report.
func (p *agedPair) pushValues(ctx context.Context, l *lab, valueCount, valueSize int) (bench.Report, error) {
	if err := p.commitValues(ctx, l, valueCount, valueSize); err != nil {
		return bench.Report{}, err
	}
	reports, err := l.List(ctx, "push")
	if err != nil {
		return bench.Report{}, err
	}
	p.addedBytes.Add(reports[0].DataBytes / 2)
	return reports[0], nil
}
