package bench

import (
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
)

// measureDirectReadRate reads the first fileBytes of fileCount numbered files at once, as a prover does.
func measureDirectReadRate(directory string, fileCount, fileBytes int) (float64, error) {
	filesystem, err := vfs.NewOS(directory)
	if err != nil {
		return 0, err
	}
	defer filesystem.Close()
	filesystem.MeasureCapabilities()
	var readers errgroup.Group
	start := time.Now()
	for fileIndex := range fileCount {
		readers.Go(func() error {
			file, err := filesystem.Open(strconv.Itoa(fileIndex))
			if err != nil {
				return err
			}
			defer file.Close()
			buffer, release := vfs.AcquireHugeBuffer()
			if buffer == nil {
				buffer = vfs.NewAlignedBuffer(probeChunkBytes)
			} else {
				defer release()
			}
			for offset := 0; offset < fileBytes && err == nil; offset += probeChunkBytes {
				_, err = file.ReadUncached(buffer[:probeChunkBytes], int64(offset))
			}
			return err
		})
	}
	err = readers.Wait()
	return float64(fileCount*fileBytes) / time.Since(start).Seconds(), err
}
