package node

import (
	"context"
	"io"
	"log/slog"
	"sync"
	"sync/atomic"

	"golang.org/x/time/rate"

	"github.com/edgechase/edgechase/internal/engine/replication"
)

const (
	// Each distinct message may be logged logBurst times at once, and logsPerSecond after that.
	logBurst      = 20
	logsPerSecond = 1
	// maxLimitedMessages bounds the table of messages. Further messages share one limit.
	maxLimitedMessages = 1024
)

// NewLogger returns a structured logger that limits the rate of each message other than that of an election. A record's
// "suppressed" attribute counts the records with its message that the limit or output dropped before it.
func NewLogger(output io.Writer, level slog.Level, isJSON bool) *slog.Logger {
	options := &slog.HandlerOptions{Level: level}
	var handler slog.Handler = slog.NewTextHandler(output, options)
	if isJSON {
		handler = slog.NewJSONHandler(output, options)
	}
	return slog.New(&limitedHandler{handler, &messageLimits{byMessage: map[string]*messageLimit{}}})
}

type messageLimit struct {
	limiter         *rate.Limiter
	suppressedCount atomic.Int64
}

type messageLimits struct {
	mutex     sync.Mutex
	byMessage map[string]*messageLimit
}

func (m *messageLimits) getLimit(key string) *messageLimit {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.byMessage[key] == nil && len(m.byMessage) >= maxLimitedMessages {
		key = ""
	}
	limit := m.byMessage[key]
	if limit == nil {
		limit = &messageLimit{limiter: rate.NewLimiter(logsPerSecond, logBurst)}
		m.byMessage[key] = limit
	}
	return limit
}

type limitedHandler struct {
	slog.Handler
	limits *messageLimits
}

func (h *limitedHandler) Handle(ctx context.Context, record slog.Record) error {
	limit := h.limits.getLimit(record.Message)
	if record.Message != replication.ElectionLogMessage && !limit.limiter.AllowN(record.Time, 1) {
		limit.suppressedCount.Add(1)
		return nil
	}
	suppressedCount := limit.suppressedCount.Swap(0)
	if suppressedCount > 0 {
		record = record.Clone()
		record.AddAttrs(slog.Int64("suppressed", suppressedCount))
	}
	err := h.Handler.Handle(ctx, record)
	if err != nil {
		limit.suppressedCount.Add(suppressedCount + 1)
	}
	return err
}

func (h *limitedHandler) WithAttrs(attributes []slog.Attr) slog.Handler {
	return &limitedHandler{h.Handler.WithAttrs(attributes), h.limits}
}

func (h *limitedHandler) WithGroup(name string) slog.Handler {
	return &limitedHandler{h.Handler.WithGroup(name), h.limits}
}
