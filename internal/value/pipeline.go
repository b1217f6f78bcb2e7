package value

import "runtime"

// maxPipelineDepth bounds the chunks in flight for one value, and so its memory.
const maxPipelineDepth = 32

// pipeline runs jobs concurrently, and passes their results to consume in submission order, on the
// submitting goroutine.
type pipeline[T any] struct {
	consume func(T) error
	running []chan jobResult[T]
}

type jobResult[T any] struct {
	value T
	err   error
}

// submitJob starts job, first consuming the oldest result if the pipeline is full.
func (p *pipeline[T]) submitJob(job func() (T, error)) error {
	if err := p.consumeResults(min(2*runtime.GOMAXPROCS(0), maxPipelineDepth) - 1); err != nil {
		return err
	}
	done := make(chan jobResult[T], 1)
	p.running = append(p.running, done)
	go func() {
		value, err := job()
		done <- jobResult[T]{value, err}
	}()
	return nil
}

// consumeResults consumes results until at most remainingCount jobs are left.
func (p *pipeline[T]) consumeResults(remainingCount int) error {
	for len(p.running) > remainingCount {
		result := <-p.running[0]
		p.running = p.running[1:]
		if result.err != nil {
			return result.err
		}
		if err := p.consume(result.value); err != nil {
			return err
		}
	}
	return nil
}

// discardResults waits for the remaining jobs, so that none outlives a failed call.
func (p *pipeline[T]) discardResults() {
	for _, done := range p.running {
		<-done
	}
}
