// Package gateway serves a node's HTTP interface: records, imported trees, status, metrics and the dashboard.
//
// Invariants:
//   - The node receives a record only after its whole body has arrived and has been hashed.
//   - Stored bytes are never served with a media type that a browser executes.
//   - Only the operator gets a member's address.
//   - Every request other than GET and HEAD passes the checks of accessPolicy.identifyWriter.
//   - The node receives a record only through admitUpload, and is asked for one only through withholdingNode.
package gateway

import (
	"errors"
	"fmt"
	"log/slog"
	"math"
	"net"
	"net/http"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/schema"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/server/denylist"
	"github.com/fenwick-commons/fenwick/internal/server/tokens"
)

const (
	// headerTimeout bounds the arrival of a request's header. readBody extends the deadline for a body.
	headerTimeout = 30 * time.Second
	// responseTimeout covers the slowest permitted upload and the node's 30 s. A download extends it as it progresses.
	responseTimeout = 3 * time.Minute
	idleTimeout     = 2 * time.Minute
	maxHeaderBytes  = 16 << 10

	// budgetBytes bounds the memory of all request bodies and, separately, of all reads and of all other large responses.
	budgetBytes = 256 << 20
	// minRequestBytes is the least that a request takes from a budget, which bounds concurrency at 4,096.
	minRequestBytes     = 64 << 10
	maxConcurrentChecks = 16
	maxConcurrentRelays = 64
)

// Config configures a Gateway.
type Config struct {
	Node    api.Node
	Network api.Network
	// PruneLogDirectory is the node's prune-log directory, which the gateway only reads.
	PruneLogDirectory string
	// Every write needs Token, AdminToken or one of Tokens, which may be nil.
	// TrustsLocalUsers exempts loopback clients, until Token is set or Tokens has had one.
	Token            string
	Tokens           *tokens.Registry
	TrustsLocalUsers bool
	// Denylist may be nil.
	Denylist *denylist.File
	// AccessLogPath, unless empty, receives the uploads with one of Tokens, or every upload if LogsAllUploads is set.
	AccessLogPath  string
	LogsAllUploads bool
	// AdminToken is required for a leave, and is also accepted in place of Token. If it is empty, every leave is refused.
	AdminToken string
	// DataDirectory is the absolute path at which the node's owner finds AdminToken.
	DataDirectory string
	// ListenAddress is the host:port that the listener is bound to. Empty means loopback.
	ListenAddress string
	// DepartureTimeout is the network's, from which clients derive how long to retry.
	DepartureTimeout time.Duration
	// Logger defaults to slog.Default().
	Logger *slog.Logger
}

// Gateway is the HTTP interface of one node.
type Gateway struct {
	node                 withholdingNode
	network              api.Network
	surveys              surveyCache
	relayBudget          *semaphore.Weighted
	dataDirectory        string
	pruneLogDirectory    string
	logger               *slog.Logger
	access               accessPolicy
	uploadBudget         *semaphore.Weighted
	readBudget           *readBudget
	documentBudget       *readBudget
	checkBudget          *semaphore.Weighted
	anonymousCheckBudget *semaphore.Weighted
	limiters             rateLimiters
	receiptBudget        *semaphore.Weighted
	accessLog            accessLog
	uploadCalls          *sched.CallLimiter
	invitationCalls      *sched.CallLimiter
	pruneLogCalls        *sched.CallLimiter
	uploadFiles          *fileHealth
	connections          *connectionLimiter
	work                 *workLimiter
	revocationMutex      sync.Mutex // Held while a list of revocations is decoded and applied, which takes several times its body.
	stallTimeout         time.Duration
	headRetryTimeout     time.Duration
	departureTimeout     []string // The value of schema.DepartureTimeoutHeader.
	metrics              *metrics
	dashboard            *dashboard
	routes               *http.ServeMux
	server               *http.Server
}

// handler serves a request. It returns an error only if it has not started the response.
type handler func(http.ResponseWriter, *http.Request) error

// New returns a gateway that does not listen yet.
func New(config Config) *Gateway {
	if config.Logger == nil {
		config.Logger = slog.Default()
	}
	healthNode := &gatewayHealthNode{Node: config.Node, denylist: config.Denylist, lacksAdminToken: config.AdminToken == "" && config.DataDirectory != ""}
	config.Node = healthNode
	g := &Gateway{
		node:                 withholdingNode{config.Node, config.Denylist},
		network:              config.Network,
		relayBudget:          semaphore.NewWeighted(maxConcurrentRelays),
		dataDirectory:        config.DataDirectory,
		pruneLogDirectory:    config.PruneLogDirectory,
		logger:               config.Logger,
		access:               newAccessPolicy(config, &healthNode.tokenList),
		uploadCalls:          newDiskCalls(defaultDiskCallTimeout),
		invitationCalls:      newDiskCalls(defaultDiskCallTimeout),
		pruneLogCalls:        newDiskCalls(pruneLogCallTimeout),
		uploadFiles:          &healthNode.uploadFiles,
		connections:          newConnectionLimiter(),
		work:                 newWorkLimiter(),
		accessLog:            accessLog{path: config.AccessLogPath, hasAllUploads: config.LogsAllUploads},
		uploadBudget:         semaphore.NewWeighted(budgetBytes),
		readBudget:           newReadBudget(),
		documentBudget:       newReadBudget(),
		checkBudget:          semaphore.NewWeighted(maxConcurrentChecks),
		anonymousCheckBudget: semaphore.NewWeighted(maxConcurrentAnonymousChecks),
		limiters:             newRateLimiters(),
		receiptBudget:        semaphore.NewWeighted(maxReceiptKeyCount),
		stallTimeout:         defaultStallTimeout,
		headRetryTimeout:     defaultHeadRetryTimeout,
		departureTimeout:     []string{fmt.Sprint(int64(math.Ceil(config.DepartureTimeout.Seconds())))},
		metrics:              newMetrics(config.Node),
		dashboard:            &dashboard{pruneLogCalls: newDiskCalls(defaultDiskCallTimeout), node: config.Node, pruneLogDirectory: config.PruneLogDirectory},
		routes:               http.NewServeMux(),
	}
	for pattern, serve := range g.listRoutes() {
		g.routes.HandleFunc(pattern, func(w http.ResponseWriter, r *http.Request) { g.writeError(w, r, serve(w, r)) })
	}
	g.server = &http.Server{
		Handler:        g,
		ConnContext:    attachConnection,
		ConnState:      g.connections.observeState,
		ReadTimeout:    headerTimeout,
		WriteTimeout:   responseTimeout,
		IdleTimeout:    idleTimeout,
		MaxHeaderBytes: maxHeaderBytes,
		ErrorLog:       slog.NewLogLogger(config.Logger.Handler(), slog.LevelWarn),
	}
	return g
}

func (g *Gateway) listRoutes() map[string]handler {
	routes := map[string]handler{
		"POST /v1/records":         g.writeRecord,
		"PUT /v1/records/{key}":    g.writeRecord,
		"GET /v1/records/{key}":    g.readRecord,
		"POST /v1/batch":           g.writeBatch,
		"GET /v1/batch":            g.readBatch,
		"POST /v1/confirm":         g.confirmRecords,
		"POST /v1/check":           g.checkCopies,
		"POST /v1/receipts":        g.serveReceipts,
		"GET /v1/quota":            g.serveQuota,
		"GET /v1/status":           g.serveStatus,
		"GET /v1/members":          g.documentBudget.limitStream(g.work.limitStream(g.serveMembers)),
		"GET /v1/local/keys":       g.documentBudget.limitStream(g.work.limitStream(g.serveLocalKeys)),
		"GET /v1/local/directory":  g.serveDataDirectory,
		"POST /v1/leave":           g.access.requireAdmin(g.startLeave),
		"POST /v1/members/sync":    requireOperator(g.syncMembers),
		"POST /v1/revocations":     requireOperator(g.applyRevocations),
		"POST /v1/invitations":     g.access.requireAdmin(g.createInvitation),
		"GET /v1/statements":       g.work.limitDocument(g.serveStatements),
		"POST /v1/statements":      requireOperator(g.publishStatement),
		"POST /v1/snapshots/draft": requireOperator(g.prepareSnapshot),
		"GET /v1/prune-log":        g.work.limitDocument(g.listPruneLog),
		"GET /v1/prune-log/{name}": g.documentBudget.limitStream(g.work.limitStream(g.servePruneLogFile)),
		"GET /ipfs/{path...}":      g.serveTree,
		"GET /ipfs":                g.serveTree, // The ServeMux would redirect to an absolute path.
		"GET /v1/dashboard":        g.work.limitDocument(g.serveDashboard),
		"GET /metrics":             g.work.limitDocument(g.metrics.serve),
		"GET /healthz":             g.serveLiveness,
		"GET /readyz":              g.serveReadiness,

		"POST /v1/members/probe":                      requireOperator(g.probeMembers),
		"PUT /v1/members/snapshot":                    requireOperator(g.applySnapshot),
		"GET /v1/network":                             g.serveNetworkStatus,
		"GET /v1/members/{position}/prune-log":        g.work.limitDocument(g.listMemberLog),
		"GET /v1/members/{position}/prune-log/{name}": g.documentBudget.limitStream(g.work.limitDocument(g.serveMemberLogFile)),
	}
	addAssetRoutes(routes)
	return routes
}

// Serve accepts connections on listener until it fails, or until Close is called, after which it returns nil.
func (g *Gateway) Serve(listener net.Listener) error {
	stop := make(chan struct{})
	defer close(stop)
	go g.dashboard.sampleUntil(stop)
	if err := g.server.Serve(coalescingListener{listener}); !errors.Is(err, http.ErrServerClosed) {
		return fmt.Errorf("serve gateway on %s: %w", listener.Addr(), err)
	}
	return nil
}

// Close closes the listener and every connection.
func (g *Gateway) Close() error { return g.server.Close() }

// ServeHTTP implements http.Handler.
func (g *Gateway) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	connection, isTCP := r.Context().Value(connectionContextKey{}).(*coalescingConn)
	if isTCP {
		if err := g.connections.checkRequest(w, r); err != nil {
			g.writeError(w, r, err)
			return
		}
	}
	if !isTCP || r.ProtoAtLeast(1, 1) {
		g.routeRequest(w, r)
		return
	}
	// In HTTP/1.0, which nginx uses by default, a close ends a response without a length. Until the response is complete,
	// a close must therefore send a reset, whether the handler aborts or the process ends.
	_ = connection.SetLinger(0) // Fails only on a closed connection.
	g.routeRequest(w, r)
	if !connection.hasWriteFailed() {
		_ = connection.SetLinger(-1)
	}
}

func (g *Gateway) routeRequest(w http.ResponseWriter, r *http.Request) {
	w.Header()["X-Content-Type-Options"] = noSniff
	w.Header()[schema.DepartureTimeoutHeader] = g.departureTimeout
	r, err := g.access.authorize(r)
	if err != nil {
		discardBody(w, r)
		g.writeError(w, r, err)
	} else if r.Method == http.MethodGet && strings.HasPrefix(r.URL.Path, recordPathPrefix) {
		// The hottest route skips the ServeMux, which cleans the path and allocates for wildcards.
		g.writeError(w, r, g.readRecord(w, r))
	} else if escapedPath := r.URL.EscapedPath(); cleanPath(escapedPath) != escapedPath {
		g.serveUncleanPath(w, r)
	} else {
		g.routes.ServeHTTP(w, r)
	}
}
