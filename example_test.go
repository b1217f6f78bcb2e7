package bkv_test

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"strings"

	"github.com/cuvela/bkv"
)

// createRepository returns an empty repository in a temporary directory, and a function that deletes it.
func createRepository() (*bkv.Repository, func()) {
	directory, err := os.MkdirTemp("", "bkv-example-")
	checkError(err)
	repository, err := bkv.Init(directory, bkv.Options{Author: "lab-17"})
	checkError(err)
	return repository, func() { checkError(errors.Join(repository.Close(), os.RemoveAll(directory))) }
}

func checkError(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func Example() {
	ctx := context.Background()
	repository, remove := createRepository()
	defer remove()

	for _, gain := range []string{"1.02", "1.07"} {
		checkError(repository.PutBytes(ctx, "calibration/gain", []byte(gain)))
		_, err := repository.Commit(ctx, "Calibrate the gain")
		checkError(err)
	}

	previous, err := repository.Get(ctx, "main~1", "calibration/gain")
	checkError(err)
	fmt.Println(string(previous))

	_, err = repository.Get(ctx, "main", "calibration/offset")
	fmt.Println(errors.Is(err, bkv.ErrNotFound))
	// Output:
	// 1.02
	// true
}

func ExampleRepository_Update() {
	ctx := context.Background()
	repository, remove := createRepository()
	defer remove()

	checkError(repository.Update(ctx, func(batch *bkv.Batch) error {
		for _, run := range []string{"3", "1", "2"} {
			if err := batch.PutBytes("runs/"+run+".csv", []byte("t,v\n0,"+run+"\n")); err != nil {
				return err
			}
		}
		_, err := batch.Commit(ctx, "Add three runs")
		return err
	}))

	snapshot, err := repository.OpenSnapshot(ctx, "main")
	checkError(err)
	for entry, err := range snapshot.List(ctx, "runs/") {
		checkError(err)
		fmt.Println(entry.Key, entry.Size)
	}
	// Output:
	// runs/1.csv 8
	// runs/2.csv 8
	// runs/3.csv 8
}

func ExampleRepository_ImportJSONLines() {
	ctx := context.Background()
	repository, remove := createRepository()
	defer remove()

	_, err := repository.ImportJSONLines(ctx, strings.NewReader(`
{"key": "gain", "value": "1.02"}
{"key": "offset", "value": "0.4"}
{"commit": "Calibrate"}
{"key": "gain", "value": "1.07"}
{"commit": "Correct the gain"}
{"key": "offset", "delete": true}
{"commit": "Drop the offset"}
`), bkv.ImportOptions{})
	checkError(err)

	for commit, err := range repository.LogKey(ctx, "gain", "main") {
		checkError(err)
		fmt.Println(commit.Author, commit.Message)
	}
	for change, err := range repository.Diff(ctx, "main~2", "main", "") {
		checkError(err)
		fmt.Println(change.Kind, change.Key)
	}
	// Output:
	// lab-17 Correct the gain
	// lab-17 Calibrate
	// modified gain
	// deleted offset
}
