package dashboard

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/coordinator"
	"github.com/edgechase/edgechase/internal/operator/explain"
	"github.com/edgechase/edgechase/internal/server/admin"
)

const (
	searchLimit = 20
	// searchDuration is the time after which a search stops reading certificates, and offers a link that continues it.
	searchDuration = 750 * time.Millisecond
)

var errNotRetained = errors.New("no certificate has this ID; it may be older than limits.certificate_retention")

// deadlockList is the input of the template "deadlocks".
type deadlockList struct {
	Query     string
	Deadlocks []*explain.Deadlock
	// NextBefore is the parameter "before" that continues the list. It is empty if the list is complete.
	NextBefore string
	Error      error
}

func startSearch(ctx context.Context, client *admin.Client) *explain.Search {
	deadline := time.Now().Add(searchDuration)
	search := explain.NewSearch(ctx, client, 0)
	search.Deadline = deadline
	return search
}

func listDeadlocks(ctx context.Context, client *admin.Client, filter admin.CertificateFilter, limit int) (list deadlockList) {
	search := startSearch(ctx, client)
	var nextEnd model.Timestamp
	for deadlock := range search.ListDeadlocks(ctx, filter) {
		// A page never ends between two deadlocks with the same timestamp, which the next page would skip.
		if count := len(list.Deadlocks); count >= limit && deadlock.AbortRecord < list.Deadlocks[count-1].AbortRecord {
			nextEnd = list.Deadlocks[count-1].AbortRecord
			break
		}
		list.Deadlocks = append(list.Deadlocks, deadlock)
	}
	if nextEnd = cmp.Or(nextEnd, search.UnreadEnd); nextEnd != 0 {
		list.NextBefore = time.Unix(0, int64(nextEnd)).UTC().Format(time.RFC3339Nano)
	}
	list.Error = search.Err()
	return list
}

// buildSearchPage treats the parameter q as a certificate ID, a transaction ID, or a part of a label or key.
// A label may look like an ID, so an ID that names nothing is also searched for as text.
func buildSearchPage(ctx context.Context, client *admin.Client, request *http.Request) page {
	query, before := strings.TrimSpace(request.FormValue("q")), strings.TrimSpace(request.FormValue("before"))
	var idPage page
	isFound := false
	if id, err := model.ParseCertificateID(query); err == nil {
		idPage = findDeadlock(ctx, client, id)
		isFound = idPage.statusCode == http.StatusOK
	} else if txn := new(model.TxnID); txn.UnmarshalText([]byte(query)) == nil {
		idPage, isFound = findTxn(ctx, client, *txn)
	}
	if isFound {
		return idPage
	}
	filter, err := parseFilter(query, before)
	if err != nil {
		return page{http.StatusBadRequest, "error", errorData{"Invalid search", err}}
	}
	results := findText(ctx, client, filter, before == "")
	results.Query, results.Before, results.Deadlocks.Query = query, before, query
	if idPage.statusCode != 0 && results.isEmpty() && before == "" {
		return idPage
	}
	return page{http.StatusOK, "search", results}
}

// textResults is the input of the template "search".
type textResults struct {
	Time                     time.Time
	Query, Before            string
	Txns                     *explain.TxnList
	Contention               *explain.Contention
	HasMoreTxns, HasMoreRows bool
	Deadlocks                deadlockList
}

func (r *textResults) isEmpty() bool {
	return len(r.Deadlocks.Deadlocks) == 0 && (r.Txns == nil || len(r.Txns.Txns)+len(r.Contention.HotRows) == 0)
}

func findText(ctx context.Context, client *admin.Client, filter admin.CertificateFilter, includesLocks bool) *textResults {
	results := &textResults{Time: time.Now()}
	var queries sync.WaitGroup
	if len(filter.Text) > 0 && includesLocks {
		queries.Go(func() {
			results.Txns = explain.ListTxns(ctx, client, coordinator.TxnQuery{TextSearch: filter.TextSearch, Limit: searchLimit + 1})
			results.HasMoreTxns = truncateMatches(&results.Txns.Txns)
		})
		queries.Go(func() {
			results.Contention = explain.FindHotRows(ctx, client, filter.TextSearch, searchLimit+1)
			results.HasMoreRows = truncateMatches(&results.Contention.HotRows)
		})
	}
	results.Deadlocks = listDeadlocks(ctx, client, filter, searchLimit)
	queries.Wait()
	return results
}

func truncateMatches[T any](matches *[]T) (isTruncated bool) {
	if isTruncated = len(*matches) > searchLimit; isTruncated {
		*matches = (*matches)[:searchLimit]
	}
	return isTruncated
}

func parseFilter(query, before string) (filter admin.CertificateFilter, err error) {
	filter = admin.CertificateFilter{End: explain.MaxTimestamp, TextSearch: explain.ParseTextSearch(query)}
	if len(filter.Text) > model.MaxKeyBytes {
		return filter, fmt.Errorf("the search text has %d bytes, and the longest key %d", len(filter.Text), model.MaxKeyBytes)
	}
	if before != "" {
		if filter.End, err = explain.ParseTime(before); err != nil {
			return filter, fmt.Errorf("before is %.80q: %w", before, err)
		}
	}
	return filter, nil
}

func findTxn(ctx context.Context, client *admin.Client, id model.TxnID) (_ page, isFound bool) {
	data := struct {
		Time  time.Time
		Chain *explain.Chain
		// Deadlock has the transaction as its victim or, if none has, as a member.
		Deadlock           *explain.Deadlock
		DeadlockError      error
		IsSearchIncomplete bool
	}{Time: time.Now()}
	var queries sync.WaitGroup
	var firstDeadlock *explain.Deadlock
	queries.Go(func() { data.Chain = explain.GetChain(ctx, client, id) })
	queries.Go(func() { firstDeadlock = startSearch(ctx, client).FindMember(ctx, id, false) })
	search := startSearch(ctx, client)
	if data.Deadlock = search.FindMember(ctx, id, true); data.Deadlock == nil {
		data.DeadlockError, data.IsSearchIncomplete = search.Err(), search.UnreadEnd != 0
	}
	queries.Wait()
	data.Deadlock = cmp.Or(data.Deadlock, firstDeadlock)
	return page{http.StatusOK, "txn", data}, data.Deadlock != nil || data.Chain.Txn.IsOpen()
}

func buildDeadlockPage(ctx context.Context, client *admin.Client, request *http.Request) page {
	id, err := model.ParseCertificateID(request.FormValue("id"))
	if err != nil {
		return page{http.StatusBadRequest, "error", errorData{"Invalid deadlock ID", err}}
	}
	return findDeadlock(ctx, client, id)
}

func findDeadlock(ctx context.Context, client *admin.Client, id model.CertificateID) page {
	search := explain.NewSearch(ctx, client, 0)
	switch deadlock := search.FindCertificate(ctx, id); {
	case deadlock != nil:
		return page{http.StatusOK, "deadlock", deadlock}
	case search.Err() != nil:
		return page{http.StatusServiceUnavailable, "error", errorData{fmt.Sprintf("Could not read deadlock %s", id), search.Err()}}
	default:
		return page{http.StatusNotFound, "error", errorData{fmt.Sprintf("Deadlock %s not found", id), errNotRetained}}
	}
}
