package tokens

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

var startTime = time.Unix(1_800_000_000, 0)

func must[Value any](value Value, err error) Value {
	if err != nil {
		panic(err)
	}
	return value
}

func findToken(registry *Registry, secret string) Token {
	token, _, err := registry.FindToken(secret)
	return *must(token, err)
}

func TestQuotaSurvivesRestartsAndResetsWithItsPeriod(t *testing.T) {
	directory := GetDirectory(t.TempDir())
	secret := must(directory.CreateToken("a", 1000, time.Hour, startTime))
	for _, step := range []struct {
		elapsed    time.Duration
		size       int
		isAccepted bool
	}{
		{0, 1001, false}, {0, 1000 - MinChargeBytes, true}, {0, 0, true}, {time.Hour - 1, 0, false}, {-time.Hour, 0, false},
		{150 * time.Minute, 1000, true}, {179 * time.Minute, 1, false}, {3 * time.Hour, 1, true},
	} {
		registry := NewRegistry(directory)
		_, err := registry.ChargeUpload(findToken(registry, secret), step.size, startTime.Add(step.elapsed))
		if _, isQuota := errors.AsType[*QuotaError](err); (err == nil) != step.isAccepted || err != nil && !isQuota {
			t.Errorf("ChargeUpload() = %v for %+v", err, step)
		}
	}
}

func TestConcurrentUploadsStayWithinTheQuota(t *testing.T) {
	directory := GetDirectory(t.TempDir())
	registry := NewRegistry(directory)
	token := findToken(registry, must(directory.CreateToken("a", 10_000, 0, startTime)))
	var acceptedCount atomic.Int64
	var group sync.WaitGroup
	for range 50 {
		group.Go(func() {
			if _, err := registry.ChargeUpload(token, 1000, startTime); err == nil {
				acceptedCount.Add(1)
			}
		})
	}
	group.Wait()
	if usage := must(directory.ReadUsage(token, startTime)); acceptedCount.Load() != 10 || usage.UsedBytes != 10_000 {
		t.Errorf("%d uploads were accepted with a usage of %d bytes, expected 10 and 10000", acceptedCount.Load(), usage.UsedBytes)
	}
}

func TestConcurrentCommandsLoseNoToken(t *testing.T) {
	directory := GetDirectory(t.TempDir())
	var group sync.WaitGroup
	for index := range 8 {
		group.Go(func() { must(directory.CreateToken(fmt.Sprint(index), 0, 0, startTime)) })
	}
	group.Wait()
	if list := must(directory.ListTokens()); len(list) != 8 {
		t.Errorf("the list has %d tokens, expected 8", len(list))
	}
}

func TestFirstTokenIsRequiredAtOnce(t *testing.T) {
	directory := GetDirectory(t.TempDir())
	registry := NewRegistry(directory)
	for _, expected := range []bool{false, true, true} {
		if _, isRequired, err := registry.FindToken(""); err != nil || isRequired != expected {
			t.Fatalf("FindToken() has isRequired = %t and error %v, expected %t", isRequired, err, expected)
		}
		if !expected {
			must(directory.CreateToken("a", 0, 0, startTime))
		}
	}
}

func TestNames(t *testing.T) {
	directory := GetDirectory(t.TempDir())
	secret := must(directory.CreateToken("bürgeramt@example.org", 0, 0, startTime))
	for _, name := range []string{"bürgeramt@example.org", "", "-a", "a b", "a\n", strings.Repeat("a", 65)} {
		if _, err := directory.CreateToken(name, 0, 0, startTime); err == nil {
			t.Errorf("CreateToken() accepts the name %q", name)
		}
	}
	if strings.Contains(string(must(os.ReadFile(directory.getPath(listFileName)))), secret) {
		t.Error("the list contains the secret")
	}
	must(0, directory.RevokeToken("bürgeramt@example.org", startTime))
	if directory.RevokeToken("bürgeramt@example.org", startTime) == nil {
		t.Error("RevokeToken() accepts a revoked token")
	}
	must(directory.CreateToken("bürgeramt@example.org", 0, 0, startTime))
}
