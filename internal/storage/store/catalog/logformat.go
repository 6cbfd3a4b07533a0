package catalog

import (
	"encoding/binary"

	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
	"github.com/fenwick-commons/fenwick/internal/storage/store/segment"
)

// A tombstone is checksum (8 bytes), salt (8), start (4), end (4). The other log records have the same size.
const TombstoneSize = 24

var byteOrder = binary.LittleEndian

// logRecordKind is added to the seed of a log record's checksum.
type logRecordKind uint32

const (
	logTombstone  logRecordKind = iota // start, end
	logSegment                         // flags, end of the entries
	logComplete                        // no values: the catalog lists every segment that the store should have
	logTornGap                         // start, end
	logLostGap                         // start, end
	logGeneration                      // the high and the low 32 bits
	logStamp                           // the high and the low 32 bits
	logEpoch                           // no values: the epoch is in the field of the salt
	logRecordKindCount
)

// The flags of a catalog entry.
const (
	sealedFlag = 1 << iota
	recoveredFlag
)

func appendLogRecord(buffer []byte, kind logRecordKind, owner segment.Salt, first, second uint32) []byte {
	buffer = byteOrder.AppendUint64(byteOrder.AppendUint64(buffer, 0), uint64(owner))
	buffer = byteOrder.AppendUint32(byteOrder.AppendUint32(buffer, first), second)
	owner.WriteChecksum(buffer[len(buffer)-TombstoneSize:], uint32(kind))
	return buffer
}

func appendExtents(buffer []byte, kind logRecordKind, owner segment.Salt, extents segment.ExtentSet) []byte {
	for _, current := range extents {
		buffer = appendLogRecord(buffer, kind, owner, current.Start, current.End)
	}
	return buffer
}

func appendCatalogEntry(buffer []byte, owner segment.Salt, entry Entry) []byte {
	if !entry.IsListed {
		return buffer
	}
	var flags uint32
	if entry.IsSealed {
		flags |= sealedFlag
	}
	if entry.IsRecovered {
		flags |= recoveredFlag
	}
	return appendLogRecord(buffer, logSegment, owner, flags, entry.DataEnd)
}

// LogContent is the intact records of the tombstone log.
type LogContent struct {
	tombstones map[segment.Salt][]segment.Extent
	// correctedTombstones were damaged, or are from a superseded log. They remove nothing, because an earlier Open may have indexed their records again.
	correctedTombstones map[segment.Salt][]segment.Extent
	tornGaps, lostGaps  map[segment.Salt][]segment.Extent
	catalog             map[segment.Salt]Entry
	isComplete          bool
	generations         generationsByID
	stamps              map[segment.Salt]vfs.Stamp
	epochs              []logEpochID
	// isSuperseded reports that the file has tombstones, which are disabled, from before the current epoch.
	isSuperseded bool
	// isUncataloged marks the readable log of a store of uncatalogedVersion, in which the absence of a catalog shows no loss.
	isUncataloged bool
	// hasReadError reports that a part of the log is left out, and may be readable later.
	hasReadError bool
	// hasInvalidRecords reports that neither the mirror nor a correction has restored some record.
	hasInvalidRecords bool
}

// HasReadError reports whether a part of the log is left out, and may be readable later.
func (c LogContent) HasReadError() bool { return c.hasReadError }

// IsUncataloged reports whether the log is from a format in which the absence of a catalog shows no loss.
func (c LogContent) IsUncataloged() bool { return c.isUncataloged }

// GetEntry returns what the catalog states about owner.
func (c LogContent) GetEntry(owner segment.Salt) Entry { return c.catalog[owner] }

// GetStamp returns the logged stamp of owner, or zero.
func (c LogContent) GetStamp(owner segment.Salt) vfs.Stamp { return c.stamps[owner] }

// GetCorrectedTombstones returns the tombstones of owner that explain absent data, and remove nothing.
func (c LogContent) GetCorrectedTombstones(owner segment.Salt) segment.ExtentSet {
	return c.correctedTombstones[owner]
}

func (c LogContent) GetTombstones(owner segment.Salt) segment.ExtentSet {
	return segment.ExtentSet{}.Add(c.tombstones[owner]...)
}

func (c LogContent) GetGaps(owner segment.Salt) GapSet {
	return GapSet{segment.ExtentSet{}.Add(c.tornGaps[owner]...), segment.ExtentSet{}.Add(c.lostGaps[owner]...)}
}

// GetExplainedData returns the data of owner whose absence is no new loss.
func (c LogContent) GetExplainedData(owner segment.Salt) segment.ExtentSet {
	return c.GetTombstones(owner).Add(c.correctedTombstones[owner]...).Add(c.GetGaps(owner).GetExtents()...)
}

// ShowsLoss reports whether the log is incomplete, or owner has lost data or its catalog entry. A segment that is appended to is cataloged first.
func (c LogContent) ShowsLoss(owner segment.Salt) bool {
	return c.hasReadError || !c.isComplete || !c.catalog[owner].IsListed || len(c.lostGaps[owner]) > 0
}

// MayLackTombstones reports whether the footer of owner can list removed entries: a tombstone is damaged,
// or the file was put back after a checkpoint had dropped its records.
func (c LogContent) MayLackTombstones(owner segment.Salt) bool {
	return len(c.correctedTombstones[owner]) > 0 || c.isComplete && !c.catalog[owner].IsListed
}

// parseLog takes an invalid record of log from restored, which is a result of restoreLog or nil.
func parseLog(log, restored []byte) LogContent {
	content := LogContent{
		tombstones: map[segment.Salt][]segment.Extent{}, correctedTombstones: map[segment.Salt][]segment.Extent{},
		tornGaps: map[segment.Salt][]segment.Extent{}, lostGaps: map[segment.Salt][]segment.Extent{}, catalog: map[segment.Salt]Entry{}, stamps: map[segment.Salt]vfs.Stamp{},
	}
	for offset, correctionCount := 0, 0; offset+TombstoneSize <= len(log); offset += TombstoneSize {
		encoded := log[offset:][:TombstoneSize]
		if content.addRecord(encoded, content.tombstones) {
			continue
		}
		var corrected []byte
		if restored != nil && isValidLogRecord(restored[offset:][:TombstoneSize]) {
			corrected = restored[offset:][:TombstoneSize]
		} else if byteOrder.Uint64(encoded) != 0 && correctionCount < maxCorrectionCount {
			corrected, correctionCount = correctLogRecord(encoded), correctionCount+1
		}
		if corrected == nil {
			content.hasInvalidRecords = true
		} else {
			content.addRecord(corrected, content.correctedTombstones)
		}
	}
	return content
}

// addRecord returns false if encoded is invalid. It adds a tombstone to tombstones.
func (c *LogContent) addRecord(encoded []byte, tombstones map[segment.Salt][]segment.Extent) bool {
	owner, first, second := segment.Salt(byteOrder.Uint64(encoded[8:])), byteOrder.Uint32(encoded[16:]), byteOrder.Uint32(encoded[20:])
	kind, isValid := findLogRecordKind(encoded)
	switch {
	case !isValid:
	case kind == logTombstone:
		tombstones[owner] = append(tombstones[owner], segment.Extent{Start: first, End: second})
	case kind == logTornGap:
		c.tornGaps[owner] = append(c.tornGaps[owner], segment.Extent{Start: first, End: second})
	case kind == logLostGap:
		c.lostGaps[owner] = append(c.lostGaps[owner], segment.Extent{Start: first, End: second})
	case kind == logSegment:
		c.catalog[owner] = c.catalog[owner].Merge(Entry{IsListed: true, IsSealed: first&sealedFlag != 0, IsRecovered: first&recoveredFlag != 0, DataEnd: second})
	case kind == logStamp:
		c.stamps[owner] = vfs.Stamp(first)<<32 | vfs.Stamp(second)
	case kind == logEpoch:
		c.epochs = append(c.epochs, logEpochID(owner))
	case kind == logGeneration:
		if c.generations == nil {
			c.generations = generationsByID{}
		}
		c.generations[second] = max(c.generations[second], uint64(first)<<32|uint64(second))
	default:
		c.isComplete = true
	}
	return isValid
}
