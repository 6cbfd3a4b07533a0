package tokens

import (
	"io/fs"
	"os"
	"sync"
	"syscall"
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

func TestHungReadOfTheListBlocksNoRequestWithoutAToken(t *testing.T) {
	registry := NewRegistry(GetDirectory(t.TempDir()))
	secret := must(registry.directory.CreateToken("a", 0, 0, startTime))
	content := must(os.ReadFile(registry.listPath))
	must(0, os.Remove(registry.listPath))
	must(0, syscall.Mkfifo(registry.listPath, 0o600))
	found, isRequired := make(chan *Token, 1), make(chan bool, 1)
	go func() { found <- findTokenOrNil(registry, secret) }()
	writer := must(os.OpenFile(registry.listPath, os.O_WRONLY, 0)) // It returns once the read has begun, which lasts until Close.
	go func() {
		_, result, _ := registry.FindToken("")
		isRequired <- result
	}()
	select {
	case result := <-isRequired:
		if !result {
			t.Error("FindToken() has isRequired = false beside a list")
		}
	case <-time.After(time.Minute):
		t.Error("a request without a token waits for the read of the list")
	}
	must(writer.Write(content))
	must(0, writer.Close())
	if <-found == nil {
		t.Error("the token was not found after the read had ended")
	}
}

func findTokenOrNil(registry *Registry, secret string) *Token {
	token, _, _ := registry.FindToken(secret)
	return token
}
