package bench

import (
	"crypto/ed25519"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fenwick-commons/fenwick/internal/core/quorum"
)

const (
	probeChunkBytes = 1 << 20
	// hashesPerDeletion counts the pruner's digest and those of the 7 provers.
	hashesPerDeletion = 8
)

// hardware holds the limits of this machine, each the best of several attempts so that no roofline is flattering.
type hardware struct {
	diskBytesPerSecond, directReadBytesPerSecond float64
	// freedBytesPerSecond is the rate at which unlinks return written blocks, which includes a discard on some filesystems.
	freedBytesPerSecond float64
	// hashBytesPerSecond is HMAC-SHA256 over 4 KiB messages on one core.
	hashBytesPerSecond float64
	// transportBytesPerSecond is bulk TLS over loopback, per CPU-second of sender and receiver together.
	transportBytesPerSecond float64
}

// measureHardware probes the machine, which must be otherwise idle, and reports its limits.
func (s *session) measureHardware() (limits hardware, err error) {
	s.printProgress("measuring disk bandwidth, hash rate and TLS rate")
	probeBytes := int(s.options.ProbeBytes)
	for _, writerCount := range []int{4, 16, 48} {
		diskRate, readRate, freeRate, diskError := measureDiskRates(s.directory, writerCount, probeBytes)
		transportRate, transportError := measureTransportRate(probeBytes / 8)
		if err := errors.Join(diskError, transportError); err != nil {
			return limits, err
		}
		limits.diskBytesPerSecond = max(limits.diskBytesPerSecond, diskRate)
		limits.directReadBytesPerSecond = max(limits.directReadBytesPerSecond, readRate)
		limits.freedBytesPerSecond = max(limits.freedBytesPerSecond, freeRate)
		limits.transportBytesPerSecond = max(limits.transportBytesPerSecond, transportRate)
		limits.hashBytesPerSecond = max(limits.hashBytesPerSecond, measureHashRate(probeBytes/8))
	}
	s.report.Add("core_count", float64(runtime.NumCPU()))
	s.report.Add("disk_write_mb_per_second", limits.diskBytesPerSecond/1e6)
	s.report.Add("disk_read_mb_per_second", limits.directReadBytesPerSecond/1e6)
	s.report.Add("disk_free_mb_per_second", limits.freedBytesPerSecond/1e6)
	s.report.Add("hash_mb_per_cpu_second", limits.hashBytesPerSecond/1e6)
	s.report.Add("transport_mb_per_cpu_second", limits.transportBytesPerSecond/1e6)
	return limits, nil
}

// computeReclaimSeconds returns the two lower bounds on a wave's duration. Each byte handed off is sent, hashed and
// written once, and each byte freed is hashed hashesPerDeletion times. A quorum reads each of distinctBytes from the device,
// once for all its pruners. The foreground load is assumed to be free.
func (h hardware) computeReclaimSeconds(handoffBytes, freedBytes, distinctBytes float64) (diskSeconds, cpuSeconds float64) {
	cpuSeconds = (handoffBytes+hashesPerDeletion*freedBytes)/h.hashBytesPerSecond + handoffBytes/h.transportBytesPerSecond
	return handoffBytes/h.diskBytesPerSecond + quorum.Proof*distinctBytes/h.directReadBytesPerSecond, cpuSeconds / float64(runtime.NumCPU())
}

// measureDiskRates appends about totalBytes to writerCount new files at once, with an fsync after every 8 MiB of each.
// It then reads them from the device, and unlinks them at once.
func measureDiskRates(parentDirectory string, writerCount, totalBytes int) (writeRate, readRate, freeRate float64, err error) {
	directory, err := os.MkdirTemp(parentDirectory, "probe-")
	if err != nil {
		return 0, 0, 0, err
	}
	defer os.RemoveAll(directory)
	chunk := make([]byte, probeChunkBytes)
	rand.Read(chunk)
	chunkCount := max(1, totalBytes/writerCount/len(chunk))
	var writers errgroup.Group
	start := time.Now()
	for writerIndex := range writerCount {
		writers.Go(func() error {
			file, err := os.Create(filepath.Join(directory, strconv.Itoa(writerIndex)))
			if err != nil {
				return err
			}
			defer file.Close()
			for count := 1; count <= chunkCount && err == nil; count++ {
				if _, err = file.Write(chunk); err == nil && (count%8 == 0 || count == chunkCount) {
					err = file.Sync()
				}
			}
			return err
		})
	}
	if err := writers.Wait(); err != nil {
		return 0, 0, 0, err
	}
	writtenBytes, writtenAt := float64(writerCount*chunkCount*len(chunk)), time.Now()
	readRate, err = measureDirectReadRate(directory, writerCount, chunkCount*len(chunk))
	if err != nil {
		return 0, 0, 0, err
	}
	readAt := time.Now()
	for writerIndex := range writerCount {
		writers.Go(func() error { return os.Remove(filepath.Join(directory, strconv.Itoa(writerIndex))) })
	}
	err = writers.Wait()
	return writtenBytes / writtenAt.Sub(start).Seconds(), readRate, writtenBytes / time.Since(readAt).Seconds(), err
}

func measureHashRate(totalBytes int) float64 {
	message, digest := make([]byte, 4096), make([]byte, sha256.Size)
	hasher := hmac.New(sha256.New, digest)
	messageCount := max(1, totalBytes/len(message))
	start := time.Now()
	for range messageCount {
		hasher.Reset()
		hasher.Write(message)
		digest = hasher.Sum(digest[:0])
	}
	return float64(messageCount*len(message)) / time.Since(start).Seconds()
}

func measureTransportRate(totalBytes int) (float64, error) {
	publicKey, privateKey, _ := ed25519.GenerateKey(nil)
	certificate, err := x509.CreateCertificate(rand.Reader, &x509.Certificate{}, &x509.Certificate{}, publicKey, privateKey)
	if err != nil {
		return 0, err
	}
	listener, err := tls.Listen("tcp", "127.0.0.1:0", &tls.Config{Certificates: []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: privateKey}}})
	if err != nil {
		return 0, err
	}
	defer listener.Close()
	chunk := make([]byte, probeChunkBytes)
	chunkCount := max(1, totalBytes/len(chunk))
	var sender errgroup.Group
	sender.Go(func() error {
		connection, err := listener.Accept()
		if err != nil {
			return err
		}
		defer connection.Close()
		for index := 0; index < chunkCount && err == nil; index++ {
			_, err = connection.Write(chunk)
		}
		return err
	})
	// The peer is this process, and the bytes are zeros.
	connection, err := tls.Dial("tcp", listener.Addr().String(), &tls.Config{InsecureSkipVerify: true})
	if err != nil {
		return 0, err
	}
	defer connection.Close()
	startSeconds := GetOwnCPUSeconds()
	receivedBytes, err := io.Copy(io.Discard, connection)
	return float64(receivedBytes) / (GetOwnCPUSeconds() - startSeconds), errors.Join(err, sender.Wait())
}
