package load

import (
	"crypto/rand"
	"errors"
	"fmt"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/record"
)

// ReadMissingKey reads a random key, and returns nil if the answer is "not found".
func (w *Workload) ReadMissingKey(driver Driver) error {
	key := record.ComputeKey([]byte(rand.Text()))
	return w.sendRequest("read missing key", key, func(gateway string) error {
		switch _, err := driver.Read(gateway, key, nil); {
		case errors.Is(err, api.ErrNotFound):
			return nil
		case err == nil:
			return fmt.Errorf("%w: success for a key that was never written", ErrWrongAnswer)
		default:
			return err
		}
	})
}
