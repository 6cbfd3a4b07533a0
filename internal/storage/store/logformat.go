package store

import "github.com/fenwick-commons/fenwick/internal/platform/vfs"

// A tombstone is checksum (8 bytes), salt (8), start (4), end (4). The other log records have the same size.
const tombstoneSize = 24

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

func appendLogRecord(buffer []byte, kind logRecordKind, owner salt, first, second uint32) []byte {
	buffer = byteOrder.AppendUint64(byteOrder.AppendUint64(buffer, 0), uint64(owner))
	buffer = byteOrder.AppendUint32(byteOrder.AppendUint32(buffer, first), second)
	owner.writeChecksum(buffer[len(buffer)-tombstoneSize:], uint32(kind))
	return buffer
}

func appendExtents(buffer []byte, kind logRecordKind, owner salt, extents extentSet) []byte {
	for _, current := range extents {
		buffer = appendLogRecord(buffer, kind, owner, current.start, current.end)
	}
	return buffer
}

func appendCatalogEntry(buffer []byte, owner salt, entry catalogEntry) []byte {
	if !entry.isListed {
		return buffer
	}
	var flags uint32
	if entry.isSealed {
		flags |= sealedFlag
	}
	if entry.isRecovered {
		flags |= recoveredFlag
	}
	return appendLogRecord(buffer, logSegment, owner, flags, entry.dataEnd)
}

// logContent is the intact records of the tombstone log.
type logContent struct {
	tombstones map[salt][]extent
	// correctedTombstones were damaged, or are from a superseded log. They remove nothing, because an earlier Open may have indexed their records again.
	correctedTombstones map[salt][]extent
	tornGaps, lostGaps  map[salt][]extent
	catalog             map[salt]catalogEntry
	isComplete          bool
	generations         generationsByID
	stamps              map[salt]vfs.Stamp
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

// getEntry returns what the catalog states about owner.
func (c logContent) getEntry(owner salt) catalogEntry { return c.catalog[owner] }

// getStamp returns the logged stamp of owner, or zero.
func (c logContent) getStamp(owner salt) vfs.Stamp { return c.stamps[owner] }

// getCorrectedTombstones returns the tombstones of owner that explain absent data, and remove nothing.
func (c logContent) getCorrectedTombstones(owner salt) extentSet { return c.correctedTombstones[owner] }

func (c logContent) getTombstones(owner salt) extentSet {
	return extentSet{}.add(c.tombstones[owner]...)
}

func (c logContent) getGaps(owner salt) gapSet {
	return gapSet{extentSet{}.add(c.tornGaps[owner]...), extentSet{}.add(c.lostGaps[owner]...)}
}

// getExplainedData returns the data of owner whose absence is no new loss.
func (c logContent) getExplainedData(owner salt) extentSet {
	return c.getTombstones(owner).add(c.correctedTombstones[owner]...).add(c.getGaps(owner).getExtents()...)
}

// showsLoss reports whether the log is incomplete, or owner has lost data or its catalog entry. A segment that is appended to is cataloged first.
func (c logContent) showsLoss(owner salt) bool {
	return c.hasReadError || !c.isComplete || !c.catalog[owner].isListed || len(c.lostGaps[owner]) > 0
}

// mayLackTombstones reports whether the footer of owner can list removed entries: a tombstone is damaged,
// or the file was put back after a checkpoint had dropped its records.
func (c logContent) mayLackTombstones(owner salt) bool {
	return len(c.correctedTombstones[owner]) > 0 || c.isComplete && !c.catalog[owner].isListed
}

// parseLog takes an invalid record of log from restored, which is a result of restoreLog or nil.
func parseLog(log, restored []byte) logContent {
	content := logContent{
		tombstones: map[salt][]extent{}, correctedTombstones: map[salt][]extent{},
		tornGaps: map[salt][]extent{}, lostGaps: map[salt][]extent{}, catalog: map[salt]catalogEntry{}, stamps: map[salt]vfs.Stamp{},
	}
	for offset, correctionCount := 0, 0; offset+tombstoneSize <= len(log); offset += tombstoneSize {
		encoded := log[offset:][:tombstoneSize]
		if content.addRecord(encoded, content.tombstones) {
			continue
		}
		var corrected []byte
		if restored != nil && isValidLogRecord(restored[offset:][:tombstoneSize]) {
			corrected = restored[offset:][:tombstoneSize]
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
func (c *logContent) addRecord(encoded []byte, tombstones map[salt][]extent) bool {
	owner, first, second := salt(byteOrder.Uint64(encoded[8:])), byteOrder.Uint32(encoded[16:]), byteOrder.Uint32(encoded[20:])
	kind, isValid := findLogRecordKind(encoded)
	switch {
	case !isValid:
	case kind == logTombstone:
		tombstones[owner] = append(tombstones[owner], extent{first, second})
	case kind == logTornGap:
		c.tornGaps[owner] = append(c.tornGaps[owner], extent{first, second})
	case kind == logLostGap:
		c.lostGaps[owner] = append(c.lostGaps[owner], extent{first, second})
	case kind == logSegment:
		c.catalog[owner] = c.catalog[owner].merge(catalogEntry{isListed: true, isSealed: first&sealedFlag != 0, isRecovered: first&recoveredFlag != 0, dataEnd: second})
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
