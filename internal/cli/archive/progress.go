package archive

import (
	"cmp"
	"fmt"
	"io"
	"os"
	"sync"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/schollz/progressbar/v3"
	"golang.org/x/term"

	"github.com/fenwick-commons/fenwick/internal/platform/printable"
)

// Console is a command's output: results on Stdout, and messages and a progress bar on Stderr.
type Console struct {
	Stdout, Stderr io.Writer
	// ResultCopy, unless nil, also receives each line of the results.
	ResultCopy io.Writer
}

// progress draws a bar if Stderr is a terminal, and keeps it apart from the other output. It is safe for concurrent use.
type progress struct {
	console   Console
	startTime time.Time
	mutex     sync.Mutex // Protects the console and the fields below.
	bar       *progressbar.ProgressBar
	doneCount int64
}

// startProgress calls computeTotal only if it draws a bar. A total of -1 is unknown.
func startProgress(console Console, description string, isBytes bool, computeTotal func() int64) *progress {
	p := &progress{console: console, startTime: time.Now()}
	if isTerminal(console.Stderr) {
		p.bar = progressbar.NewOptions64(cmp.Or(computeTotal(), -1),
			progressbar.OptionSetWriter(console.Stderr), progressbar.OptionSetDescription(description),
			progressbar.OptionShowBytes(isBytes), progressbar.OptionUseIECUnits(true), progressbar.OptionShowCount(),
			progressbar.OptionSetWidth(20), progressbar.OptionThrottle(100*time.Millisecond),
			progressbar.OptionSetSpinnerChangeInterval(0), progressbar.OptionClearOnFinish())
	}
	return p
}

func isTerminal(writer io.Writer) bool {
	file, isFile := writer.(*os.File)
	return isFile && term.IsTerminal(int(file.Fd()))
}

func (p *progress) advance(count int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.doneCount += int64(count)
	if p.bar != nil {
		_ = p.bar.Add(count) // It fails only past the total, which is an estimate.
	}
}

// Write advances the bar by len(data).
func (p *progress) Write(data []byte) (int, error) {
	p.advance(len(data))
	return len(data), nil
}

func (p *progress) printResult(line string) error {
	err := p.printLine(p.console.Stdout, line)
	if err == nil && p.console.ResultCopy != nil {
		err = p.printLine(p.console.ResultCopy, line)
	}
	return err
}

func (p *progress) printMessage(format string, arguments ...any) {
	_ = p.printLine(p.console.Stderr, printable.EscapeControls(fmt.Sprintf(format, arguments...)))
}

func (p *progress) printLine(writer io.Writer, line string) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.bar != nil && isTerminal(writer) {
		_ = p.bar.Clear()
	}
	_, err := fmt.Fprintln(writer, line)
	return err
}

// finish replaces the bar with summary and the elapsed time.
func (p *progress) finish(summary string) {
	p.printMessage("%s in %v", summary, time.Since(p.startTime).Round(time.Millisecond))
}

func formatBytes(byteCount int64) string { return humanize.IBytes(uint64(byteCount)) }
