package archive

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/url"
	"strings"
	"sync"
	"time"

	"github.com/fenwick-commons/fenwick/client"
	"github.com/fenwick-commons/fenwick/internal/platform/printable"
)

const (
	waitPollInterval = time.Second
	// A wait is shown once it has lasted minShownWait, and again after waitReminderInterval.
	minShownWait, waitReminderInterval = 2 * time.Second, 30 * time.Second
	// maxShownWaitCount bounds the lines of one poll.
	maxShownWaitCount = 3
	// clearLine removes a progress bar, which its next update draws again.
	clearLine = "\r\x1b[K"
)

// ReportWaits prints what the calls of gateway wait for, and whom, until stop is called.
// It also contacts the gateway at once: the client waits only for one that has answered, and a slow input may delay the first request.
func ReportWaits(ctx context.Context, gateway *client.Client, stderr io.Writer) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var reporter sync.WaitGroup
	reporter.Go(func() { _ = gateway.CheckReady(ctx) }) // The command's own requests report any failure.
	reporter.Go(func() {
		shownAt := map[string]time.Time{}
		for ticks := time.Tick(waitPollInterval); ; {
			select {
			case <-ctx.Done():
				return
			case <-ticks:
				shownAt = printWaits(stderr, gateway.ListWaits(), shownAt)
			}
		}
	})
	return func() { cancel(); reporter.Wait() }
}

// printWaits returns when each subject of waits was last printed, which shownAt has for the previous call.
func printWaits(stderr io.Writer, waits []client.Wait, shownAt map[string]time.Time) map[string]time.Time {
	nextShownAt, prefix := map[string]time.Time{}, ""
	if isTerminal(stderr) {
		prefix = clearLine
	}
	for index, wait := range waits[:min(len(waits), maxShownWaitCount)] {
		subject := describeWaitSubject(wait)
		if nextShownAt[subject] = shownAt[subject]; time.Since(wait.Since) < minShownWait || time.Since(shownAt[subject]) < waitReminderInterval {
			continue
		}
		nextShownAt[subject] = time.Now()
		line := "waiting for " + subject
		if wait.RecordCount == 1 {
			line = "1 record is " + line
		} else if wait.RecordCount > 1 {
			line = fmt.Sprintf("%d records are %s", wait.RecordCount, line)
		}
		if requestErr, ok := errors.AsType[*url.Error](wait.Err); ok {
			wait.Err = requestErr.Err // The URL of a batch has several kilobytes.
		}
		line += fmt.Sprintf(" (%v so far, retrying for up to %v more): %v",
			time.Since(wait.Since).Round(time.Second), max(time.Until(wait.Deadline), 0).Round(time.Second), wait.Err)
		if index == maxShownWaitCount-1 && len(waits) > maxShownWaitCount {
			line += fmt.Sprintf("; other records wait for %d further sets of members", len(waits)-maxShownWaitCount)
		}
		fmt.Fprintln(stderr, prefix+printable.EscapeControls(line))
	}
	return nextShownAt
}

func describeWaitSubject(wait client.Wait) string {
	if wait.RecordCount == 0 {
		return "the gateway"
	} else if len(wait.Members) == 0 {
		return "the network"
	}
	names := make([]string, len(wait.Members))
	for index, position := range wait.Members {
		names[index] = fmt.Sprintf("%.8s", position)
	}
	return "the members " + strings.Join(names, ", ")
}
