package archive

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"

	"github.com/fenwick-commons/fenwick/client"
	"github.com/fenwick-commons/fenwick/internal/cli/manifest"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/platform/inputfile"
	"github.com/fenwick-commons/fenwick/internal/platform/secrets"
)

// stdinPath is the path argument that selects standard input.
const stdinPath = "-"

var errOwnOutput = errors.New("it is this command's output")

// PutOptions configures Put.
type PutOptions struct {
	UploadOptions
	// FollowLinks saves what a symbolic link inside a directory leads to. It is not the default, because that
	// may be outside the directory, and a record is public and permanent.
	FollowLinks bool
	// SkipSpecial leaves out devices, sockets, pipes and unfollowed symbolic links, which otherwise fail.
	SkipSpecial bool
	// Secrets refuses private keys and tokens.
	Secrets secrets.Guard
}

// Put saves each regular file at or under paths as one record, and prints a sha256sum line for each saved file.
// It continues after a file that fails, and then returns an error.
func Put(ctx context.Context, gateway *client.Client, console Console, paths []string, options PutOptions) error {
	progress := startProgress(console, "put", true, func() int64 { return sumFileSizes(ctx, paths, options.FollowLinks) })
	uploader, err := newUploader(ctx, gateway, options.UploadOptions, progress, func(entry manifest.Entry) error { return progress.printResult(entry.String()) })
	if err != nil {
		return err
	}
	outputs := statOutputs(console.Stdout, console.Stderr)
	rejectedCount := 0
	var firstRejection error
	err = uploader.finish(walker{options.FollowLinks, func(path string, fileType fs.FileMode, err error) error {
		var data []byte
		switch {
		case err != nil:
		case fileType.IsRegular():
			if data, err = readRecordFile(path, outputs); err == nil {
				err = addSecretAdvice(options.Secrets.CheckFile(path, data))
			}
		case options.SkipSpecial:
		case fileType == fs.ModeSymlink:
			err = fmt.Errorf("%q is a symbolic link: pass --follow-links or --skip-special, or use \"fenwick import\" to store the link", path)
		default:
			err = fmt.Errorf("%q is a device, socket or pipe: pass --skip-special to leave it out", path)
		}
		switch {
		case errors.Is(err, errOwnOutput):
			progress.printMessage("skipped: %q: %v", path, err)
		case err != nil:
			progress.printMessage("not saved: %v", err)
			rejectedCount++
			firstRejection = cmp.Or(firstRejection, err)
		case !fileType.IsRegular():
			progress.printMessage("skipped: %q: it is a symbolic link or a special file", path)
		default:
			return uploader.add(path, record.New(data))
		}
		return ctx.Err()
	}}.walkPaths(paths))
	if err == nil && rejectedCount > 0 {
		return fmt.Errorf("%d of the files could not be saved, first: %w", rejectedCount, firstRejection)
	}
	return err
}

// statOutputs describes the regular files among writers. Their content changes during the command.
func statOutputs(writers ...io.Writer) (outputs []fs.FileInfo) {
	for _, writer := range writers {
		if file, isFile := writer.(*os.File); isFile {
			if info, err := file.Stat(); err == nil && info.Mode().IsRegular() {
				outputs = append(outputs, info)
			}
		}
	}
	return outputs
}

func readRecordFile(path string, outputs []fs.FileInfo) (data []byte, err error) {
	file := os.Stdin
	if path != stdinPath {
		if file, err = os.Open(path); err != nil {
			return nil, err
		}
		defer file.Close()
	}
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	if containsFile(outputs, info) {
		return nil, errOwnOutput
	}
	if info.Size() <= record.MaxSize {
		// The size is only a hint: a pipe reports 0.
		content := bytes.NewBuffer(make([]byte, 0, info.Size()+bytes.MinRead))
		if _, err := content.ReadFrom(io.LimitReader(inputfile.NewReader(file), record.MaxSize+1)); err != nil || content.Len() <= record.MaxSize {
			return content.Bytes(), err
		}
	}
	return nil, fmt.Errorf("%q: %w: a record holds at most 4 MiB (%d bytes); use \"fenwick import\" for a larger file", path, client.ErrTooLarge, record.MaxSize)
}
