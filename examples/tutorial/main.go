// Command tutorial is the booking service of docs/tutorial.md.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/edgechase/edgechase/client"
)

const (
	voyage   = "42"
	slotsKey = "slots/" + voyage
)

func formatBalanceKey(customer string) string { return "{" + customer + "}balance" }

type booking struct {
	customer  string
	id, price int
}

func (b booking) formatKey(table string) string {
	return fmt.Sprintf("{%s}%s/%04d", b.customer, table, b.id)
}

var errInsufficientFunds = errors.New("insufficient funds")

// payBooking records b and deducts b.price from the customer's balance. It is idempotent.
func payBooking(ctx context.Context, store *client.Client, b booking) error {
	balanceKey, bookingKey := formatBalanceKey(b.customer), b.formatKey("booking")
	return store.RunTransaction(ctx, client.TxnOptions{Label: "pay " + bookingKey}, func(txn *client.Txn) error {
		rows, err := txn.GetManyForUpdate(ctx, []string{balanceKey, bookingKey})
		if err != nil || rows[1].Exists {
			return err
		}
		balance, err := strconv.Atoi(string(rows[0].Value))
		if err != nil {
			return fmt.Errorf("parse %s: %w", balanceKey, err)
		}
		if balance < b.price {
			return errInsufficientFunds
		}
		if err := txn.Put(ctx, balanceKey, []byte(strconv.Itoa(balance-b.price))); err != nil {
			return err
		}
		return txn.Put(ctx, bookingKey, []byte(strconv.Itoa(b.price)))
	})
}

var errSoldOut = errors.New("the voyage is sold out")

// assignSlot gives b one slot of the voyage. It is idempotent.
func assignSlot(ctx context.Context, store *client.Client, b booking) error {
	key := b.formatKey("assignment")
	_, err := store.RunSteps(ctx, client.TxnOptions{Label: "assign " + key},
		client.ExpectAbsent(key),
		client.Put(key, []byte(voyage)),
		client.Add(slotsKey, -1).WithMinimum(0),
	)
	if failure, ok := errors.AsType[*client.ConditionError](err); ok {
		if failure.StepIndex == 0 {
			return nil // b already has a slot.
		}
		return errSoldOut
	}
	if errors.Is(err, client.ErrRowsLost) {
		return nil // It committed, and only the result of Add was lost with a node.
	}
	return err
}

var errUnknownCustomer = errors.New("unknown customer")

// receivePayment credits a bank transfer to customer. It is idempotent, although it has no row of its own.
func receivePayment(ctx context.Context, store *client.Client, transferID, customer string, amount int64) error {
	balanceKey := formatBalanceKey(customer)
	_, err := store.RunStepsOnce(ctx, "transfer/"+transferID, client.TxnOptions{Label: "receive " + transferID},
		client.ExpectExists(balanceKey),
		client.Add(balanceKey, amount),
	)
	if errors.Is(err, client.ErrConditionFailed) {
		return errUnknownCustomer
	}
	return err // After client.ErrOutcomeUnknown, call again with the same arguments.
}

var errOverlap = errors.New("the container is already rented")

// rentContainer reserves container from firstDay through lastDay.
func rentContainer(ctx context.Context, store *client.Client, container, customer string, firstDay, lastDay int) error {
	prefix, name := "{"+container+"}rental/", fmt.Sprintf("%s/%04d", container, firstDay)
	return store.RunTransaction(ctx, client.TxnOptions{Label: "rent " + name}, func(txn *client.Txn) error {
		// Only the last rental that begins by lastDay can overlap. A key has a rental's first day, and the value its last.
		rentals, err := txn.ScanForUpdate(ctx, prefix, client.ScanOptions{End: fmt.Sprintf("%s%04d", prefix, lastDay+1), Descending: true, Limit: 1})
		if err != nil {
			return err
		}
		value := fmt.Appendf(nil, "%04d", lastDay)
		if len(rentals) > 0 && string(rentals[0].Value) >= fmt.Sprintf("%04d", firstDay) {
			return errOverlap
		}
		_, err = txn.CommitSteps(ctx, []client.Step{
			client.Put(fmt.Sprintf("%s%04d", prefix, firstDay), value),
			client.Put("{"+customer+"}container/"+name, value),
			client.Put("{invoices}job/"+name, []byte(strconv.Itoa(lastDay-firstDay+1))),
		})
		return err
	})
}

// listRentals reads the index of customer.
func listRentals(ctx context.Context, store *client.Client, customer string) (rentals []client.KeyValue, err error) {
	err = store.RunTransaction(ctx, client.TxnOptions{Label: "list " + customer}, func(txn *client.Txn) error {
		rentals, err = txn.Scan(ctx, "{"+customer+"}container/", client.ScanOptions{})
		return err
	})
	return rentals, err
}

// sendInvoices runs jobs until it finds no free one.
func sendInvoices(ctx context.Context, store *client.Client) (err error) {
	for hasJob := true; hasJob && err == nil; {
		err = store.RunTransaction(ctx, client.TxnOptions{Label: "invoice"}, func(txn *client.Txn) error {
			jobs, err := txn.ScanForUpdate(ctx, "{invoices}job/", client.ScanOptions{Limit: 1}, client.WithSkipLocked())
			if hasJob = len(jobs) > 0; !hasJob {
				return err
			}
			dayCount, err := strconv.ParseInt(string(jobs[0].Value), 10, 64)
			if err == nil {
				_, err = txn.CommitSteps(ctx, []client.Step{client.Delete(jobs[0].Key), client.Increment("{invoices}days", dayCount)})
			}
			return err
		})
	}
	return err
}

const (
	pointsKey = "loyalty/acme/points"
	cursorKey = "loyalty/acme/cursor"
)

// awardPoints gives acme one point for each new booking, up to the present. A service would stay in the loop.
func awardPoints(ctx context.Context, store *client.Client) error {
	options, endTime := client.TxnOptions{Label: "award points"}, time.Now()
	rows, err := store.RunSteps(ctx, options, client.Read(cursorKey))
	if err != nil {
		return err
	}
	cursor := rows[0].Value // The first run has an empty cursor, which starts at the present.
	for batch, err := range store.ReadChanges(ctx, client.ChangeOptions{Prefix: "{acme}booking/", Cursor: string(cursor)}) {
		if err != nil {
			return err
		}
		_, err = store.RunSteps(ctx, options,
			client.Expect(cursorKey, cursor), // It fails if another process has handled this batch.
			client.Put(cursorKey, []byte(batch.Cursor)),
			client.Increment(pointsKey, int64(len(batch.Changes))),
		)
		if cursor = []byte(batch.Cursor); err != nil || !batch.ResolvedTime.Before(endTime) {
			return err
		}
	}
	return nil
}

func printReport(ctx context.Context, store *client.Client) error {
	snapshot, err := store.BeginSnapshot(ctx, client.SnapshotOptions{})
	if err != nil {
		return err
	}
	defer snapshot.Close()

	counts, sums := map[string]int{}, map[string]int{}
	for row, err := range snapshot.Scan(ctx, "{") { // The prefix selects all tagged rows.
		if err != nil {
			return err
		}
		value, err := strconv.Atoi(string(row.Value))
		if err != nil {
			return fmt.Errorf("parse %s: %w", row.Key, err)
		}
		_, untaggedKey, _ := strings.Cut(row.Key, "}")
		table, _, _ := strings.Cut(untaggedKey, "/")
		counts[table]++
		sums[table] += value
	}
	counters, err := snapshot.GetMany(ctx, []string{slotsKey, pointsKey})
	if err != nil {
		return err
	}
	fmt.Printf("%d bookings paid %d, and the balances are %d\n", counts["booking"], sums["booking"], sums["balance"])
	fmt.Printf("%d slots are assigned, and %s are free\n", counts["assignment"], counters[0].Value)
	fmt.Printf("%d days of rent are invoiced\n", sums["days"])
	fmt.Printf("acme has %s loyalty points\n", counters[1].Value)
	return nil
}

func createInitialRows(ctx context.Context, store *client.Client) error {
	_, err := store.RunSteps(ctx, client.TxnOptions{Label: "setup"},
		client.ExpectAbsent(slotsKey),
		client.Put(slotsKey, []byte("25")),
		client.Put(formatBalanceKey("acme"), []byte("5000")),
		client.Put(formatBalanceKey("globex"), []byte("2000")),
		client.Put(cursorKey, nil),
	)
	if errors.Is(err, client.ErrConditionFailed) {
		return nil // An earlier run created the rows.
	}
	return err
}

func runRentals(ctx context.Context, store *client.Client) error {
	failures := make([]error, 5)
	var group sync.WaitGroup
	for day := range failures {
		group.Go(func() {
			if failures[day] = rentContainer(ctx, store, "C7", "acme", day, day+6); failures[day] == nil || errors.Is(failures[day], errOverlap) {
				failures[day] = sendInvoices(ctx, store)
			}
		})
	}
	group.Wait()
	rentals, err := listRentals(ctx, store, "acme")
	fmt.Printf("acme has %d of %d overlapping rentals\n", len(rentals), len(failures))
	return errors.Join(append(failures, err)...)
}

func runBookings(ctx context.Context, configPath string) error {
	store, err := client.ConnectConfig(ctx, configPath)
	if err != nil {
		return err
	}
	defer store.Close()
	if err := createInitialRows(ctx, store); err != nil {
		return err
	}
	if err := errors.Join(awardPoints(ctx, store), receivePayment(ctx, store, "T-1001", "globex", 3000)); err != nil {
		return err
	}

	customers := []string{"acme", "globex"}
	failures := make([]error, 40)
	var group sync.WaitGroup
	for id := range failures {
		group.Go(func() {
			b := booking{customer: customers[id%2], id: id, price: 100}
			if err := payBooking(ctx, store, b); err != nil {
				failures[id] = err
			} else if err := assignSlot(ctx, store, b); !errors.Is(err, errSoldOut) {
				failures[id] = err // After errSoldOut, b remains paid, for a later voyage.
			}
		})
	}
	group.Wait()
	if err := errors.Join(append(failures, runRentals(ctx, store), awardPoints(ctx, store))...); err != nil {
		return err
	}
	return printReport(ctx, store)
}

func main() {
	configPath := flag.String("config", "data/cluster.yaml", "path of cluster.yaml")
	flag.Parse()
	if err := runBookings(context.Background(), *configPath); err != nil {
		log.Fatal(err)
	}
}
