package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
	"github.com/fenwick-commons/fenwick/internal/testing/simnet"
)

// unknownStatementKind stands for one that a later release adds.
const unknownStatementKind identity.StatementKind = 127

func (f *guardFixture) signStatement(subject byte, sequence uint64, bodySize int) identity.Statement {
	return identity.NewRootIssuer(f.authority).SignStatement(unknownStatementKind, identity.PublicKey{subject}, sequence, make([]byte, bodySize))
}

func (f *guardFixture) publishStatements(entry *member, statements ...identity.Statement) (err error) {
	f.callThrough(entry, func(entry *member, _ *trackedRecord) { err = entry.run.node.PublishStatements(statements) }, nil)
	return err
}

func (f *guardFixture) requireStatement(statement identity.Statement, isExpected bool, members ...*member) {
	for _, m := range members {
		isKnown := identity.NewStatementSet(m.run.node.ListStatements()).Covers(&statement)
		f.require(isKnown == isExpected, "%v has the statement with sequence %d: %v, expected %v", m, statement.Sequence, isKnown, isExpected)
	}
}

func TestStatementsSpreadAndPersist(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "announcements outrun heartbeats, and then cease", 60, func(f *guardFixture) {
		statement := f.signStatement(1, 1, 10)
		f.dropAllRequests(wire.MethodHeartbeat)
		f.require(f.publishStatements(f.nearest[0], statement) == nil, "the statement was not published")
		f.sleep(200 * time.Millisecond)
		informed := f.selectMembers(func(m *member) bool { return len(m.run.node.ListStatements()) > 0 })
		f.require(len(informed) >= 50, "announcements reached %d of 60 members, expected at least 50", len(informed))
		f.removeFilters()
		f.sleep(settleDuration)
		f.requireStatement(statement, true, f.nearest...)
		for _, method := range []wire.Method{wire.MethodFetchStatements, wire.MethodAnnounceStatements} {
			f.addFilter(method, func(_ *simnet.Packet, sender, _ *member) { f.fail(checkScript, "idle %v sent %v", sender, method) })
		}
		f.sleep(2 * settleDuration)
	})
	runGuardTest(t, "a returner fetches several messages, and keeps them", guardMemberCount, func(f *guardFixture) {
		returner := f.getFarthest()
		var statements []identity.Statement
		for subject := range byte(3) {
			statements = append(statements, f.signStatement(subject, 1, identity.MaxStatementBodySize))
		}
		f.stopNode(returner, true)
		f.require(f.publishStatements(f.nearest[0], statements...) == nil, "the statements were not published")
		f.restartAndSettle(returner)
		f.dropAllRequests(wire.MethodFetchStatements)
		f.stopNode(returner, true)
		f.restartAndSettle(returner)
		for _, statement := range statements {
			f.requireStatement(statement, true, returner)
		}
	})
	runGuardTest(t, "a damaged file is fetched again", guardMemberCount, func(f *guardFixture) {
		statement, damaged := f.signStatement(1, 1, 10), f.nearest[0]
		f.require(f.publishStatements(damaged, statement) == nil, "the statement was not published")
		f.callThrough(damaged, func(*member, *trackedRecord) {
			content, err := vfs.ReadFile(damaged.disk.fs, "statements-1")
			f.require(err == nil, "read the statements: %v", err)
			content[len(content)/2]++
			f.require(vfs.ReplaceFile(damaged.disk.fs, "statements-1", content) == nil, "the file was not replaced")
		}, nil)
		f.dropAllRequests(wire.MethodFetchStatements)
		f.restartAndSettle(damaged)
		f.require(len(damaged.run.node.ListStatements()) == 0, "%v has loaded a damaged statement", damaged)
		f.removeFilters()
		f.sleep(20 * time.Second) // The dropped request must time out first.
		f.requireStatement(statement, true, damaged)
	})
	runGuardTest(t, "a forged statement is refused", guardMemberCount, func(f *guardFixture) {
		forged, victim := f.signStatement(1, 1, 10), f.nearest[0]
		forged.Sequence++
		err := f.publishStatements(victim, forged)
		f.require(errors.Is(err, identity.ErrInvalidStatement), "PublishStatements() = %v, expected %v", err, identity.ErrInvalidStatement)
		f.replaceReplies(wire.MethodFetchStatements, victim, wire.Encode(wire.StatusOK, &wire.FetchStatementsReply{Statements: []identity.Statement{forged}}))
		f.callHandler(f.nearest[1], victim, wire.Encode(wire.MethodAnnounceStatements, &wire.AnnounceStatements{Digest: 1}))
		f.requireStatement(forged, false, victim)
	})
	runGuardTest(t, "an unconfirmed statement is reported", guardMemberCount, func(f *guardFixture) {
		f.dropAllRequests(wire.MethodFetchStatements)
		f.require(f.publishStatements(f.nearest[0], f.signStatement(1, 1, 10)) != nil, "PublishStatements() = nil although no other member has it")
	})
}
