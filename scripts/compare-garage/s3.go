package main

import (
	"crypto/hmac"
	"crypto/sha256"
	"fmt"
	"net/http"
	"strings"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/lab/bench/load"
)

const (
	bucketName = "records"
	regionName = "garage"
)

// s3Driver stores each record as one object, with Signature Version 4 and an unsigned payload.
// It uses the same connection pool as the Fenwick benchmarks, so that the two clients cost about the same.
type s3Driver struct {
	load.ConnectionPool
	keyID, secret string
}

func (d *s3Driver) Upload(gateway string, item record.Record) ([]placement.Position, error) {
	_, err := d.Send(d.signRequest(http.MethodPut, gateway, item.Key, item.Data), nil)
	return nil, err
}

func (d *s3Driver) Read(gateway string, key record.Key, buffer []byte) ([]byte, error) {
	return d.Send(d.signRequest(http.MethodGet, gateway, key, nil), buffer)
}

func (d *s3Driver) signRequest(method, gateway string, key record.Key, body []byte) load.Request {
	const signedHeaders, payloadHash = "host;x-amz-content-sha256;x-amz-date", "UNSIGNED-PAYLOAD"
	path, timestamp := "/"+bucketName+"/"+key.String(), time.Now().UTC().Format("20060102T150405Z")
	scope := timestamp[:8] + "/" + regionName + "/s3/aws4_request"
	canonicalRequest := fmt.Appendf(nil, "%s\n%s\n\nhost:%s\nx-amz-content-sha256:%s\nx-amz-date:%s\n\n%s\n%s",
		method, path, strings.TrimPrefix(gateway, "http://"), payloadHash, timestamp, signedHeaders, payloadHash)
	stringToSign := fmt.Sprintf("AWS4-HMAC-SHA256\n%s\n%s\n%x", timestamp, scope, sha256.Sum256(canonicalRequest))
	signature := []byte("AWS4" + d.secret)
	for _, message := range append(strings.Split(scope, "/"), stringToSign) {
		hasher := hmac.New(sha256.New, signature)
		hasher.Write([]byte(message))
		signature = hasher.Sum(nil)
	}
	return load.Request{Method: method, BaseURL: gateway, Path: path, Body: body, Headers: fmt.Sprintf(
		"X-Amz-Content-Sha256: %s\r\nX-Amz-Date: %s\r\nAuthorization: AWS4-HMAC-SHA256 Credential=%s/%s, SignedHeaders=%s, Signature=%x\r\n",
		payloadHash, timestamp, d.keyID, scope, signedHeaders, signature)}
}
