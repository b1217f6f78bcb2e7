package cli

import (
	"fmt"
	"io"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/term"
)

const (
	progressDelay    = 300 * time.Millisecond // a shorter command draws nothing
	progressInterval = 100 * time.Millisecond
	eraseLine        = "\r\x1b[K"
)

// progressBar draws one line on a terminal. It is safe for concurrent use, and its zero value draws nothing.
type progressBar struct {
	doneBytes  atomic.Int64
	totalBytes atomic.Int64 // 0 while unknown

	mutex     sync.Mutex
	terminal  *os.File // nil unless the bar is running
	label     string
	startTime time.Time
	timer     *time.Timer
	isDrawn   bool
}

// showsProgress reports whether stderr is a terminal that wants a progress bar.
func (a *app) showsProgress() bool {
	return !a.quiet && isTerminal(a.stderr) && os.Getenv("TERM") != "dumb"
}

// start runs the bar under label. It does nothing if the bar already runs under that label.
func (p *progressBar) start(terminal *os.File, label string) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.terminal != nil && p.label == label {
		return
	}
	p.doneBytes.Store(0)
	p.totalBytes.Store(0)
	if p.terminal == nil {
		p.timer = time.AfterFunc(progressDelay, p.draw)
	}
	p.terminal, p.label, p.startTime = terminal, label, time.Now()
}

func (p *progressBar) addBytes(byteCount int64) { p.doneBytes.Add(byteCount) }

// stop erases the bar.
func (p *progressBar) stop() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.terminal != nil {
		p.erase()
		p.timer.Stop()
		p.terminal = nil
	}
}

// printAbove writes text to output without mixing it with the bar.
func (p *progressBar) printAbove(output io.Writer, text string) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.erase()
	fmt.Fprint(output, text)
}

func (p *progressBar) erase() {
	if p.isDrawn {
		fmt.Fprint(p.terminal, eraseLine)
		p.isDrawn = false
	}
}

func (p *progressBar) draw() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.terminal == nil {
		return
	}
	line := formatProgress(p.label, p.doneBytes.Load(), p.totalBytes.Load(), time.Since(p.startTime))
	if width, _, err := term.GetSize(int(p.terminal.Fd())); err == nil && width > 0 {
		line = line[:min(len(line), width-1)] // a wrapped line could not be erased
	}
	fmt.Fprint(p.terminal, eraseLine, line)
	p.isDrawn = true
	p.timer.Reset(progressInterval)
}

func formatProgress(label string, doneBytes, totalBytes int64, elapsed time.Duration) string {
	const barWidth = 16
	rate := formatBytes(int64(float64(doneBytes)/max(elapsed.Seconds(), 0.001))) + "/s"
	if totalBytes <= 0 || doneBytes <= 0 {
		return fmt.Sprintf("%s %s, %s", label, formatBytes(doneBytes), rate)
	}
	fraction := min(float64(doneBytes)/float64(totalBytes), 1)
	remaining := time.Duration(min(elapsed.Seconds()*(1-fraction)/fraction, 1e6) * float64(time.Second)).Round(time.Second)
	bar := strings.Repeat("#", int(fraction*barWidth))
	return fmt.Sprintf("%s [%-*s] %3d%% of %s, %s, %s left", label, barWidth, bar, int(100*fraction), formatBytes(totalBytes), rate, remaining)
}
