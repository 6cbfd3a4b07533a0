package tokens

import (
	"io/fs"
	"os"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestRequestDuringALookupSeesTheFirstToken(t *testing.T) {
	directory := GetDirectory(t.TempDir())
	synctest.Test(t, func(t *testing.T) {
		registry, release := NewRegistry(directory), make(chan struct{})
		var requests sync.WaitGroup
		expectRequirement := func(expected bool) {
			if _, isRequired, err := registry.FindToken(""); err != nil || isRequired != expected {
				t.Errorf("FindToken() has isRequired = %t and error %v, expected %t", isRequired, err, expected)
			}
		}
		expectRequirement(false)
		registry.statFile = func(path string) (fs.FileInfo, error) { <-release; return os.Stat(path) }
		time.Sleep(absenceLifetime)
		requests.Go(func() { expectRequirement(false) })
		synctest.Wait()
		expectRequirement(false) // A hung disk delays it only by lookupTimeout.
		release <- struct{}{}
		requests.Wait()

		must(directory.CreateToken("a", 0, 0, startTime))
		for range 2 {
			requests.Go(func() { expectRequirement(true) })
		}
		synctest.Wait()
		close(release)
		requests.Wait()
	})
}

func TestQuotaResetsAfterAClockThatWasAhead(t *testing.T) {
	directory := GetDirectory(t.TempDir())
	registry := NewRegistry(directory)
	token := findToken(registry, must(directory.CreateToken("a", 1000, time.Hour, startTime)))
	for _, step := range []struct {
		elapsed    time.Duration
		isAccepted bool
	}{{1000 * time.Hour, true}, {time.Minute, false}, {59 * time.Minute, false}, {time.Hour, true}, {time.Hour - time.Second, false}, {time.Hour, false}} {
		if _, err := registry.ChargeUpload(token, 1000, startTime.Add(step.elapsed)); (err == nil) != step.isAccepted {
			t.Errorf("ChargeUpload() = %v for %+v", err, step)
		}
	}
}
