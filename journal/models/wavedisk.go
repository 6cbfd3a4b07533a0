//go:build ignore

// Command wavedisk gives a disk only the requests that `fenwick bench reclaim` requires, without a protocol, hashing or a network.
// Its time is the roofline of that benchmark. It needs Linux. See journal/decisions/wave-roofline.md.
//
//	go run journal/models/wavedisk.go -dir /var/tmp
package main

import (
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

const (
	newcomerCount, nodeCount, prunerCount = 16, 46, 30

	blockBytes, commitBytes, bufferBytes = 4096, 3 << 20, 4 << 20
	// The totals are those of the benchmark's defaults.
	handoffBytes, proofBytes, freedBytes, holeCount = 3_300_000_000, 6_600_000_000, 2_440_000_000, 2900
	commitCount                                     = handoffBytes / newcomerCount / commitBytes
	fileBytes                                       = commitCount * commitBytes
	uploadFileBytes                                 = 4 << 20
)

var (
	parentDirectory = flag.String("dir", ".", "directory on the disk to measure")
	uploadRate      = flag.Float64("upload-rate", 500, "uploads per second, of 7 copies each")
	readBytes       = flag.Int("read-size", 512<<10, "bytes of one proof read")
	writeBytes      = flag.Int("write-size", commitBytes, "bytes of a commit that are written back at a time")
	isDirect        = flag.Bool("direct", false, "write the hand-off with O_DIRECT from huge pages")
	isIdleClass     = flag.Bool("idle-class", false, "give all requests except uploads the I/O priority class IDLE")
)

func checkError(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func openFile(directory, kind string, index, flags int) *os.File {
	file, err := os.OpenFile(filepath.Join(directory, fmt.Sprint(kind, index)), os.O_RDWR|os.O_CREATE|flags, 0o600)
	checkError(err)
	return file
}

func writeDurably(file *os.File, content []byte, offset int) {
	_, err := file.WriteAt(content, int64(offset))
	checkError(err)
	checkError(unix.Fdatasync(int(file.Fd())))
}

func mapHugeBuffer() []byte {
	buffer, err := unix.Mmap(-1, 0, bufferBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	checkError(err)
	checkError(unix.Madvise(buffer, unix.MADV_HUGEPAGE))
	_, _ = rand.NewChaCha8([32]byte{}).Read(buffer) // It never fails.
	return buffer
}

// uploadLoad is open-loop overwrites of one block, with group commit on each node.
type uploadLoad struct {
	isStopped atomic.Bool
	mutex     sync.Mutex // protects latencies
	latencies []time.Duration
}

func (u *uploadLoad) runNode(file *os.File, content []byte) {
	drawInterval := func() time.Duration { return time.Duration(rand.ExpFloat64() * nodeCount / 7 / *uploadRate * 1e9) }
	for offset, dueAt := 0, time.Now().Add(drawInterval()); !u.isStopped.Load(); {
		time.Sleep(time.Until(dueAt))
		var arrivals []time.Time
		for ; !dueAt.After(time.Now()); dueAt = dueAt.Add(drawInterval()) {
			arrivals = append(arrivals, dueAt)
		}
		writeDurably(file, content[:len(arrivals)*blockBytes], offset)
		offset = (offset + len(arrivals)*blockBytes) % (uploadFileBytes / 2)
		u.mutex.Lock()
		for _, arrivedAt := range arrivals {
			u.latencies = append(u.latencies, time.Since(arrivedAt))
		}
		u.mutex.Unlock()
	}
}

// runPhase prints the duration of taskCount concurrent calls of task, and the latency of the uploads meanwhile.
func (u *uploadLoad) runPhase(name string, taskCount int, task func(index int)) time.Duration {
	startedAt := time.Now()
	var tasks sync.WaitGroup
	for index := range taskCount {
		tasks.Go(func() {
			if *isIdleClass {
				const whoProcess, idleClass = 1, 3 << 13
				runtime.LockOSThread() // The thread ends with the task.
				if _, _, code := unix.Syscall(unix.SYS_IOPRIO_SET, whoProcess, 0, idleClass); code != 0 {
					log.Fatal(code)
				}
			}
			task(index)
		})
	}
	tasks.Wait()
	elapsed := time.Since(startedAt)
	u.mutex.Lock()
	defer u.mutex.Unlock()
	fmt.Printf("%s %.2f s", name, elapsed.Seconds())
	if count := len(u.latencies); count > 0 {
		slices.Sort(u.latencies)
		fmt.Printf(" (%d, %d ms)", u.latencies[count/2].Milliseconds(), u.latencies[count*99/100].Milliseconds())
	}
	fmt.Print("; ")
	u.latencies = nil
	return elapsed
}

func main() {
	flag.Parse()
	directory, err := os.MkdirTemp(*parentDirectory, "wavedisk")
	checkError(err)
	defer os.RemoveAll(directory)
	var buffers [nodeCount][]byte
	var uploadFiles [nodeCount]*os.File
	for index := range nodeCount {
		buffers[index], uploadFiles[index] = mapHugeBuffer(), openFile(directory, "upload", index, 0)
		for offset := 0; offset < uploadFileBytes; offset += blockBytes { // A larger write would create large folios.
			_, err := uploadFiles[index].WriteAt(buffers[index][:blockBytes], int64(offset))
			checkError(err)
		}
		checkError(uploadFiles[index].Sync())
	}
	var load uploadLoad
	var uploaders sync.WaitGroup
	if *uploadRate > 0 {
		for _, file := range uploadFiles {
			uploaders.Go(func() { load.runNode(file, buffers[0]) })
		}
	}
	writeFlags := 0
	if *isDirect {
		writeFlags = unix.O_DIRECT
	}
	total := load.runPhase("writes", newcomerCount, func(index int) {
		file := openFile(directory, "bulk", index, writeFlags)
		for commit := range commitCount {
			for offset := commit * commitBytes; offset < (commit+1)*commitBytes; offset += *writeBytes {
				_, err := file.WriteAt(buffers[index][:*writeBytes], int64(offset))
				checkError(err)
				checkError(unix.SyncFileRange(int(file.Fd()), int64(offset), int64(*writeBytes), unix.SYNC_FILE_RANGE_WRITE_AND_WAIT))
			}
			checkError(unix.Fdatasync(int(file.Fd())))
		}
	})
	total += load.runPhase("reads", nodeCount, func(index int) {
		file := openFile(directory, "bulk", index%newcomerCount, unix.O_DIRECT)
		for range proofBytes / nodeCount / *readBytes {
			_, err := file.ReadAt(buffers[index][:*readBytes], int64(rand.IntN((fileBytes-*readBytes)/blockBytes)*blockBytes))
			checkError(err)
		}
	})
	total += load.runPhase("holes", prunerCount, func(index int) {
		const holeBytes, holesPerPruner = freedBytes / holeCount / blockBytes * blockBytes, holeCount / prunerCount
		file, start := openFile(directory, "bulk", index/2, 0), index%2*fileBytes/2
		for hole := range holesPerPruner {
			offset := start + hole*(fileBytes/2/holesPerPruner/blockBytes*blockBytes)
			checkError(unix.Fallocate(int(file.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, int64(offset), holeBytes))
		}
	})
	load.isStopped.Store(true)
	uploaders.Wait()
	fmt.Printf("total %.2f s\n", total.Seconds())
}
