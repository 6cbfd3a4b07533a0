package logkeeper

import (
	"errors"
	"fmt"
	"io/fs"
	"path"
	"slices"
	"time"

	"github.com/fenwick-commons/fenwick/internal/api"
	"github.com/fenwick-commons/fenwick/internal/placement"
	"github.com/fenwick-commons/fenwick/internal/prunelog"
	"github.com/fenwick-commons/fenwick/internal/quota"
	"github.com/fenwick-commons/fenwick/internal/transport"
	"github.com/fenwick-commons/fenwick/internal/vfs"
	"github.com/fenwick-commons/fenwick/internal/wire"
)

const (
	// departureFile, in a kept log's directory, has the reading of this node's uptime clock at which the pruner left. It may be negative.
	departureFile   = ".departure"
	departureFormat = "version 1, uptime %d ns\n"
	// capacityDivisor gives the share of the capacity for kept logs, which any member can send and nothing here verifies.
	capacityDivisor = 50
)

// HandleKeep answers wire.MethodKeepLog. The bytes are durable before the reply.
func (s *Service) HandleKeep(sender placement.Position, request *wire.KeepLog, data []byte) transport.Message {
	log := &api.KeptLog{Pruner: request.Pruner, Sender: sender}
	if !prunelog.IsFileName(request.Name) || len(data) == 0 {
		return wire.StatusMalformed.NewReply()
	}
	s.writeLock.Lock()
	defer s.writeLock.Unlock()
	// The reservation covers the data, and the departure file twice while it is replaced.
	reservedBytes := vfs.RoundUp(int64(len(data))) + 2*vfs.BlockSize
	if keptBytes, err := s.measureKeptLogs(); err != nil {
		return classifyError(err).NewReply()
	} else if keptBytes+reservedBytes > s.CapacityBytes/capacityDivisor {
		return wire.StatusFull.NewReply()
	}
	if err := s.Account.Reserve(quota.PriorityClient, reservedBytes); err != nil {
		return classifyError(err).NewReply()
	}
	name, departureName := path.Join(getLogDirectory(log), request.Name), path.Join(getLogDirectory(log), departureFile)
	size, earlierBytes := s.getSize(name), s.measureBlocks(name, departureName)
	var err error
	if request.Offset == 0 {
		err = s.createLog(log, request.Age)
	}
	if err == nil && request.Offset == size {
		size, err = size+int64(len(data)), s.appendDurably(name, size, data)
	}
	s.Account.Release(reservedBytes + earlierBytes - s.measureBlocks(name, departureName))
	if err != nil {
		return classifyError(err).NewReply()
	}
	return wire.Encode(wire.StatusOK, &size)
}

// getSize returns 0 for a file that does not exist.
func (s *Service) getSize(name string) int64 {
	info, _ := s.FS.Stat(name)
	return info.Size
}

func (s *Service) measureBlocks(names ...string) (totalBytes int64) {
	for _, name := range names {
		totalBytes += vfs.RoundUp(s.getSize(name))
	}
	return totalBytes
}

// measureKeptLogs counts two blocks for each log's directory and departure file.
func (s *Service) measureKeptLogs() (totalBytes int64, _ error) {
	logs, err := s.listKeptLogs()
	for _, log := range logs {
		files, listError := s.listFiles(&log)
		totalBytes, err = totalBytes+2*vfs.BlockSize, errors.Join(err, listError)
		for _, file := range files {
			totalBytes += vfs.RoundUp(file.Size)
		}
	}
	return totalBytes, err
}

func (s *Service) createLog(log *api.KeptLog, age time.Duration) error {
	for _, directory := range []string{Directory, getLogDirectory(log)} {
		if err := errors.Join(s.FS.MakeDirectory(directory), s.FS.SyncDirectory(path.Dir(directory))); err != nil {
			return err
		}
	}
	return vfs.ReplaceFile(s.FS, path.Join(getLogDirectory(log), departureFile), fmt.Appendf(nil, departureFormat, s.GetUptime()-max(age, 0)))
}

func (s *Service) appendDurably(name string, size int64, data []byte) error {
	file, err := s.FS.Open(name)
	if errors.Is(err, fs.ErrNotExist) {
		file, err = s.FS.Create(name)
	}
	if err != nil {
		return err
	}
	if _, err = file.WriteAt(data, size); err == nil {
		err = errors.Join(file.Sync(), s.FS.SyncDirectory(path.Dir(name)))
	}
	if err != nil {
		err = errors.Join(err, file.Truncate(size))
	}
	return errors.Join(err, file.Close())
}

// getAge returns for how long log has been kept, by this node and those before it. It is 0 if that is unknown.
func (s *Service) getAge(log *api.KeptLog) time.Duration {
	var departedAt time.Duration
	content, _ := vfs.ReadFile(s.FS, path.Join(getLogDirectory(log), departureFile))
	if _, err := fmt.Sscanf(string(content), departureFormat, &departedAt); err != nil {
		return 0
	}
	return max(0, s.GetUptime()-departedAt)
}

func (s *Service) removeExpiredLogs() error {
	s.writeLock.Lock()
	defer s.writeLock.Unlock()
	logs, err := s.listKeptLogs()
	for _, log := range logs {
		if s.getAge(&log) >= s.Retention {
			err = errors.Join(err, s.removeLog(getLogDirectory(&log)))
		}
	}
	return err
}

// removeLog removes the departure file last, so that a later pass finishes an interrupted removal.
func (s *Service) removeLog(directory string) error {
	names, err := s.FS.List(directory)
	if err != nil {
		return err
	}
	for _, name := range append(slices.DeleteFunc(names, func(name string) bool { return name == departureFile }), departureFile) {
		name = path.Join(directory, name)
		usedBytes := s.measureBlocks(name)
		if err := s.FS.Remove(name); err != nil {
			return err
		}
		s.Account.Release(usedBytes)
	}
	return s.FS.Remove(directory)
}
