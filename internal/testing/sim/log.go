package sim

import (
	"fmt"
	"log/slog"

	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/testing/simnet"
)

func (s *simulation) logEvent(format string, arguments ...any) {
	if s.options.Log != nil {
		fmt.Fprintf(s.options.Log, "%11.6f %s\n", s.scheduler.Now().Seconds(), fmt.Sprintf(format, arguments...))
	}
}

// newLogger returns the logger of m's node, which prefixes the virtual time.
func (s *simulation) newLogger(m *member) *slog.Logger {
	if s.options.Log == nil {
		return slog.New(slog.DiscardHandler)
	}
	return slog.New(slog.NewTextHandler(memberLog{s, m}, &slog.HandlerOptions{
		Level: slog.LevelDebug,
		ReplaceAttr: func(_ []string, attribute slog.Attr) slog.Attr {
			if attribute.Key == slog.TimeKey || attribute.Key == slog.LevelKey {
				return slog.Attr{}
			}
			return attribute
		},
	}))
}

type memberLog struct {
	simulation *simulation
	member     *member
}

func (l memberLog) Write(line []byte) (int, error) {
	l.simulation.logEvent("  %v %s", l.member, line[:len(line)-1])
	return len(line), nil
}

var methodNames = map[wire.Method]string{
	wire.MethodFetchPart: "fetch-part", wire.MethodReleaseBatch: "release-batch", wire.MethodReadClock: "read-clock",
	wire.MethodPing: "ping", wire.MethodHeartbeat: "heartbeat", wire.MethodGossip: "gossip", wire.MethodCompareMembers: "compare-members",
	wire.MethodEvict: "evict", wire.MethodWrite: "write", wire.MethodRead: "read", wire.MethodSummarize: "summarize", wire.MethodList: "list",
	wire.MethodFetch: "fetch", wire.MethodPush: "push", wire.MethodChallenge: "challenge", wire.MethodQueryProver: "query-prover", wire.MethodHintRepair: "hint-repair",
	wire.MethodCollectMisses: "collect-misses", wire.MethodSignMiss: "sign-miss",
	wire.MethodCompareTombstones: "compare-tombstones", wire.MethodExcludeLeases: "exclude-leases",
}

func (s *simulation) logPacket(packet *simnet.Packet) {
	description := methodNames[getMethod(packet)]
	if packet.Request != nil {
		description += " reply: " + wire.Status(packet.Message.Kind).String()
	}
	if packet.IsDropped {
		description += " (dropped)"
	}
	s.logEvent("    %v > %v %s, header %.48x", s.membersByKey[packet.From], s.membersByKey[packet.To], description, packet.Message.Header)
}

// getMethod returns the method of a request, or of the request that a reply answers.
func getMethod(packet *simnet.Packet) wire.Method {
	if packet.Request != nil {
		packet = packet.Request
	}
	return wire.Method(packet.Message.Kind)
}
