package daemon

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"runtime/debug"
)

const (
	// crashFile is empty unless the latest process has crashed. The next start renames it, so a crash loop cannot fill the disk.
	crashFile         = "crash.log"
	previousCrashFile = "previous-crash.log"
)

// redirectCrashOutput copies the output of a panic or a fatal error of this process to crashFile in dataDirectory.
func redirectCrashOutput(dataDirectory string, logger *slog.Logger) error {
	path, previousPath := filepath.Join(dataDirectory, crashFile), filepath.Join(dataDirectory, previousCrashFile)
	if info, err := os.Stat(path); err == nil && info.Size() > 0 {
		if err := os.Rename(path, previousPath); err != nil {
			return err
		}
		logger.Warn("the previous process of this node has crashed", "output", previousPath)
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	return errors.Join(debug.SetCrashOutput(file, debug.CrashOptions{}), file.Close())
}
