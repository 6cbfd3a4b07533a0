package vfs

import (
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"slices"
)

const (
	// SampleFileName is the file in the root on which MeasureCapabilities works. It is kept, so that a full filesystem can be measured.
	SampleFileName = "filesystem-sample"
	// The sample has a hole in each of sampleHoleCount odd blocks. Its extents then fit in an inode of ext4.
	sampleBlockCount = 8
	sampleHoleCount  = 3
)

// capabilities is what a node may rely on in a filesystem.
type capabilities struct {
	// canPunchHoles reports that a hole of one block returns that block.
	canPunchHoles bool
	// canReadDevice reports that ReadUncached bypasses every cache of the filesystem.
	canReadDevice bool
	// needsEviction reports that a direct read alone may use the page cache.
	needsEviction bool
}

// measurement is the behavior of the sample file. The zero value stands for a filesystem that could not be measured.
type measurement struct {
	keepsPunchedBlocks bool
	// isDirectReadSubmitted and isEvictedReadSubmitted report that the reading thread sent a request to a block device.
	isDirectReadSubmitted, isEvictedReadSubmitted bool
}

// hasExactBlockCounts reports whether a filesystem of typeName frees the blocks that it subtracts from st_blocks.
// Btrfs and ZFS do not, and a stacked or remote filesystem can hide either.
func hasExactBlockCounts(typeName string) bool {
	return slices.Contains([]string{typeExt4, typeXFS, typeAPFS, typeTmpfs}, typeName)
}

// deriveCapabilities grants only what typeName guarantees or measured shows.
func deriveCapabilities(typeName string, measured measurement) capabilities {
	// The page cache is the only cache of these types. For tmpfs and ramfs it is the device.
	hasOneCache := slices.Contains([]string{typeExt4, typeXFS, typeBtrfs, typeAPFS, "hfs", typeTmpfs, "ramfs"}, typeName)
	// Btrfs decides for each extent whether to honor O_DIRECT.
	hasUniformDirectReads := typeName == typeExt4 || typeName == typeXFS
	return capabilities{
		canPunchHoles: hasExactBlockCounts(typeName) && !measured.keepsPunchedBlocks,
		canReadDevice: hasOneCache || measured.isEvictedReadSubmitted,
		needsEviction: !hasUniformDirectReads || !measured.isDirectReadSubmitted,
	}
}

// MeasureCapabilities tests holes and uncached reads on SampleFileName. It must precede every other use of o.
// If that file can be neither opened nor written, the type of the filesystem decides alone.
func (o *OS) MeasureCapabilities() {
	sample, err := o.openSample()
	if err != nil {
		return
	}
	defer sample.Close()
	o.capabilities = deriveCapabilities(o.typeName, measurement{
		isDirectReadSubmitted:  sample.isReadSubmitted(false),
		isEvictedReadSubmitted: sample.isReadSubmitted(true),
		keepsPunchedBlocks:     hasExactBlockCounts(o.typeName) && sample.keepsPunchedBlocks(),
	})
}

func (o *OS) openSample() (osFile, error) {
	sample, err := o.openFile(SampleFileName, os.O_RDWR|os.O_CREATE)
	if err != nil {
		return sample, err
	}
	content := make([]byte, sampleBlockCount*BlockSize)
	info, err := sample.Stat()
	if err == nil && info.Size < int64(len(content)) {
		rand.Read(content) // A filesystem could compress anything else into its metadata.
		_, err = sample.WriteAt(content, 0)
		err = errors.Join(err, sample.Sync())
	}
	if err != nil {
		return sample, errors.Join(err, sample.Close())
	}
	return sample, nil
}

// keepsPunchedBlocks punches the holes of the sample, and reports whether that fails or leaves their blocks allocated.
func (f osFile) keepsPunchedBlocks() bool {
	for index := range int64(sampleHoleCount) {
		if err := f.PunchHole((2*index+1)*BlockSize, BlockSize); err != nil {
			return !IsNoSpace(err)
		}
	}
	const attributeBlockCount = 1
	info, err := f.Stat()
	return err == nil && info.AllocatedBytes > (sampleBlockCount-sampleHoleCount+attributeBlockCount)*BlockSize
}

// CanPunchHoles implements FS.
func (o *OS) CanPunchHoles() bool { return o.canPunchHoles }

// CheckDeviceReads implements FS.
func (o *OS) CheckDeviceReads() error {
	if o.canReadDevice {
		return nil
	}
	return newUnsuitableError(o.typeName, errors.New("a read may come from a cache although the device has lost the bytes"))
}

// AllowCachedReads makes CheckDeviceReads return nil. It is for test networks, and must directly follow MeasureCapabilities.
func (o *OS) AllowCachedReads() { o.canReadDevice = true }

func newUnsuitableError(typeName string, defect error) error {
	return fmt.Errorf("%w, %s: %w; use ext4, XFS, btrfs or APFS, with any encryption or pooling below it", ErrUnsuitable, typeName, defect)
}
