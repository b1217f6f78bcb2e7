package recorder

import (
	"fmt"

	"github.com/cuvela/bkv/internal/bench"
)

// drawMove returns the records of a rename, a copy or a deletion of one value on the client's own branch. A copy after
// a deletion is a revert. Each key is written once, as the history's model requires.
func (c *client) drawMove() (records []bench.Record) {
	operation := []string{"rename", "copy", "delete"}[c.random.IntN(3)]
	if operation != "copy" {
		for _, key := range c.movedKeys {
			records = append(records, bench.Record{Key: key, Delete: true})
		}
		c.movedKeys = nil
	}
	if operation != "delete" {
		key := fmt.Sprint("moved/", c.recorder.generateName())
		content := bench.GenerateCSV(bench.NewRandom(c.recorder.Seed, "moved/"+c.name), meanValueSize)
		records, c.movedKeys = append(records, bench.Record{Key: key, Value: string(content)}), append(c.movedKeys, key)
	}
	return records
}
