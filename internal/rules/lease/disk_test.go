package lease

import (
	"testing"
	"time"
)

func TestOnlyAHangWithinTheToleranceIsFit(t *testing.T) {
	for report, expected := range map[DiskReport]bool{
		{}:               true,
		{IsFailed: true}: false,
		{IsFailed: true, HangDuration: -time.Second}:    false,
		{IsFailed: true, HangDuration: time.Minute}:     true,
		{IsFailed: true, HangDuration: time.Minute + 1}: false,
	} {
		if actual := report.IsFit(time.Minute); actual != expected {
			t.Errorf("%+v.IsFit(1m) = %t, expected %t", report, actual, expected)
		}
	}
}
