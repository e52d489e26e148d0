package workload

import "github.com/edgechase/edgechase/internal/base/model"

// Table sizes and access frequencies, from the TPC-C specification.
const (
	districtCount         = 10   // per warehouse
	customerCount         = 3000 // per district
	itemCount             = 100_000
	customerSkewMask      = 1023
	itemSkewMask          = 8191
	minOrderLineCount     = 5
	maxOrderLineCount     = 15
	stockLevelItemCount   = 20
	remoteStockShare      = 0.01
	remoteCustomerShare   = 0.15
	defaultWarehouseCount = 400
	maxWarehouseCount     = 100_000
)

// orders builds transactions with the locks of TPC-C's five. A warehouse's rows share a
// shard. Stock rows are locked in random order, so two new orders can deadlock.
type orders struct{ warehouseCount int }

func addOrders(g *Generator, p *parameters) {
	mix := orders{warehouseCount: p.getInt("warehouses", defaultWarehouseCount, 1, maxWarehouseCount)}
	g.addStream(stream{name: "order", share: 1, isPoisson: true, build: mix.build})
}

func (o orders) build(s *scenario) {
	home, district := o.drawWarehouse(s), s.random.IntN(districtCount)
	switch percentile := s.random.IntN(100); {
	case percentile < 45:
		o.addNewOrder(s, home, district)
	case percentile < 88: // payment
		home.addLock(s, "warehouse", 0, model.Exclusive)
		home.addLock(s, "district", district, model.Exclusive)
		o.drawRemote(s, home, remoteCustomerShare).addLock(s, "customer", s.drawCustomer(district), model.Exclusive)
	case percentile < 92: // order status
		customer := s.drawCustomer(district)
		home.addLock(s, "customer", customer, model.Shared)
		home.addLock(s, "order", customer, model.Shared)
	case percentile < 96:
		addDelivery(s, home)
	default: // stock level
		home.addLock(s, "district", district, model.Shared)
		for range stockLevelItemCount {
			home.addLock(s, "stock", s.drawNonUniform(itemSkewMask, itemCount), model.Shared)
		}
	}
	s.emitUpdate(0)
}

// addNewOrder does not lock the item table, which is read-only. It overwrites the customer's last order.
func (o orders) addNewOrder(s *scenario, home warehouse, district int) {
	customer := s.drawCustomer(district)
	home.addLock(s, "warehouse", 0, model.Shared)
	home.addLock(s, "district", district, model.Exclusive)
	home.addLock(s, "customer", customer, model.Shared)
	home.addLock(s, "order", customer, model.Exclusive)
	for range minOrderLineCount + s.random.IntN(maxOrderLineCount-minOrderLineCount+1) {
		o.drawRemote(s, home, remoteStockShare).addLock(s, "stock", s.drawNonUniform(itemSkewMask, itemCount), model.Exclusive)
	}
}

func addDelivery(s *scenario, home warehouse) {
	for district := range districtCount {
		customer := district*customerCount + s.random.IntN(customerCount)
		home.addLock(s, "undelivered", district, model.Exclusive)
		home.addLock(s, "order", customer, model.Exclusive)
		home.addLock(s, "customer", customer, model.Exclusive)
	}
}

// warehouse is a number that is unique among all parts.
type warehouse int

func (o orders) drawWarehouse(s *scenario) warehouse {
	return warehouse(s.findPartRow(s.random.IntN(o.warehouseCount)))
}

// drawRemote returns a random warehouse with probability remoteShare, and otherwise home.
func (o orders) drawRemote(s *scenario, home warehouse, remoteShare float64) warehouse {
	if s.random.Float64() < remoteShare {
		return o.drawWarehouse(s)
	}
	return home
}

func (w warehouse) addLock(s *scenario, relation string, row int, mode model.Mode) {
	s.text = appendNumbered(appendNumbered(s.startKey(int(w)%s.shardCount), relation, int(w)), "/", row)
	s.addLock(string(s.text), mode)
}

func (g *Generator) drawCustomer(district int) int {
	return district*customerCount + g.drawNonUniform(customerSkewMask, customerCount)
}

// drawNonUniform is TPC-C's NURand, from 0 to count-1.
func (g *Generator) drawNonUniform(mask, count int) int {
	return (g.random.IntN(mask+1) | g.random.IntN(count)) % count
}
