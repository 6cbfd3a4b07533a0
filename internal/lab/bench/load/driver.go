package load

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/core/record"
)

// Driver is one way of sending requests to a gateway. It is safe for concurrent use.
type Driver interface {
	// Upload returns the members that gave a receipt, if the interface reports them. It does not retain item.Data.
	Upload(gateway string, item record.Record) ([]placement.Position, error)
	// Read may reuse the capacity of buffer. It wraps api.ErrNotFound if the gateway denies that the record exists.
	Read(gateway string, key record.Key, buffer []byte) ([]byte, error)
}

// HTTPDriver sends plain HTTP requests, and does not retry refused ones.
type HTTPDriver struct {
	ConnectionPool
	headers string
}

// NewHTTPDriver returns a driver that sends token, unless it is empty, as a bearer token.
func NewHTTPDriver(token string) *HTTPDriver {
	driver := &HTTPDriver{}
	if token != "" {
		driver.headers = "Authorization: Bearer " + token + "\r\n"
	}
	return driver
}

// Upload implements Driver.
func (d *HTTPDriver) Upload(gateway string, item record.Record) ([]placement.Position, error) {
	body, err := d.Send(Request{Method: http.MethodPut, BaseURL: gateway, Path: "/v1/records/" + item.Key.String(), Headers: d.headers, Body: item.Data}, nil)
	if err != nil {
		return nil, err
	}
	var result api.WriteResult
	if err := json.Unmarshal(body, &result); err != nil {
		return nil, fmt.Errorf("parse acknowledgement: %w", err)
	}
	if result.Key != item.Key || len(result.Replicas) < quorum.Write {
		return nil, fmt.Errorf("%w: acknowledgement has key %s and %d replicas", ErrWrongAnswer, result.Key, len(result.Replicas))
	}
	return result.Replicas, nil
}

// Read implements Driver.
func (d *HTTPDriver) Read(gateway string, key record.Key, buffer []byte) ([]byte, error) {
	body, err := d.Send(Request{Method: http.MethodGet, BaseURL: gateway, Path: "/v1/records/" + key.String(), Headers: d.headers}, buffer)
	if statusError, ok := errors.AsType[*StatusError](err); ok && statusError.Code == http.StatusNotFound {
		return nil, fmt.Errorf("%w: %w", api.ErrNotFound, err)
	}
	return body, err
}
