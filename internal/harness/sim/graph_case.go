package sim

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/edgechase/edgechase/internal/harness/waitgraph"
)

// Order maps the members of a graph to a sequence.
type Order string

// Orders.
const (
	OrderForward Order = "forward"
	OrderReverse Order = "reverse"
	OrderRandom  Order = "random"
)

// drawPositions returns each member's index in the sequence.
func (o Order) drawPositions(random randomSource, count int) []int {
	positions := random.Perm(count)
	if o != OrderRandom {
		slices.Sort(positions)
	}
	if o == OrderReverse {
		slices.Reverse(positions)
	}
	return positions
}

// GraphCase is all that determines a run of one wait-for graph.
type GraphCase struct {
	waitgraph.Spec
	// Seed selects the graph's random edges, the latencies and the faults.
	Seed       int `json:"seed"`
	ShardCount int `json:"shards"`
	// The requests start in WaitOrder, evenly over SpreadMicroseconds. AgeOrder starts with the oldest member.
	WaitOrder          Order `json:"wait_order"`
	AgeOrder           Order `json:"age_order"`
	SpreadMicroseconds int   `json:"spread_us"`
	// CancelPercent of the requests are canceled or time out during detection.
	CancelPercent int `json:"cancel_percent"`
	FaultCount    int `json:"faults"`
}

// graphParameter is one field of a GraphCase, with its range.
type graphParameter interface {
	drawValue(random randomSource)
	mutateValue(random randomSource)
	checkValue() error
}

func (c *GraphCase) listParameters() []graphParameter {
	orders := []Order{OrderForward, OrderReverse, OrderRandom}
	return []graphParameter{
		choiceParameter[waitgraph.Shape]{"shape", &c.Shape, []waitgraph.Shape{
			waitgraph.Random, waitgraph.Layered, waitgraph.Ring, waitgraph.Ladder, waitgraph.Star,
		}},
		choiceParameter[waitgraph.Chain]{"chain", &c.Chain, []waitgraph.Chain{
			waitgraph.ChainNone, waitgraph.ChainUpstream, waitgraph.ChainDownstream, waitgraph.ChainClosed,
		}},
		choiceParameter[bool]{"acyclic", &c.IsAcyclic, []bool{false, false, false, true}},
		choiceParameter[Order]{"wait_order", &c.WaitOrder, orders},
		choiceParameter[Order]{"age_order", &c.AgeOrder, orders},
		integerParameter{"size", &c.Size, 2, 1000},
		integerParameter{"width", &c.Width, 1, 500},
		integerParameter{"degree", &c.Degree, 1, 16},
		integerParameter{"upgrade_percent", &c.UpgradePercent, 0, 100},
		integerParameter{"shared_percent", &c.SharedPercent, 0, 80},
		integerParameter{"chain_length", &c.ChainLength, 20, 300},
		integerParameter{"seed", &c.Seed, 1, 1 << 30},
		integerParameter{"shards", &c.ShardCount, 1, 64},
		integerParameter{"spread_us", &c.SpreadMicroseconds, 0, 1_000_000},
		integerParameter{"cancel_percent", &c.CancelPercent, 0, 80},
		integerParameter{"faults", &c.FaultCount, 0, 4},
	}
}

// ParseGraphCase parses the output of GraphCase.String.
func ParseGraphCase(text string) (GraphCase, error) {
	var parsed GraphCase
	decoder := json.NewDecoder(strings.NewReader(text))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&parsed); err != nil {
		return parsed, fmt.Errorf("parse the graph case: %w", err)
	}
	var errs []error
	for _, parameter := range parsed.listParameters() {
		errs = append(errs, parameter.checkValue())
	}
	return parsed, errors.Join(errs...)
}

// String returns the case as JSON.
func (c *GraphCase) String() string {
	text, _ := json.Marshal(c) // It has only strings, integers and booleans.
	return string(text)
}

func (c *GraphCase) getMode() Mode {
	if c.FaultCount > 0 {
		return ModeFaults
	}
	return ModeHealthy
}

func drawGraphCase(random randomSource) (drawn GraphCase) {
	for _, parameter := range drawn.listParameters() {
		parameter.drawValue(random)
	}
	return drawn
}

func mutateGraphCase(random randomSource, parent GraphCase) GraphCase {
	const maxMutationCount = 4
	child := parent
	for child == parent {
		for range random.drawInt(1, maxMutationCount) {
			drawElement(random, child.listParameters()).mutateValue(random)
		}
	}
	return child
}

type choiceParameter[T comparable] struct {
	name    string
	value   *T
	choices []T
}

func (p choiceParameter[T]) drawValue(random randomSource) { *p.value = drawElement(random, p.choices) }

func (p choiceParameter[T]) mutateValue(random randomSource) { p.drawValue(random) }

func (p choiceParameter[T]) checkValue() error {
	if slices.Contains(p.choices, *p.value) {
		return nil
	}
	return fmt.Errorf("%s is %#v; expected one of %v", p.name, *p.value, p.choices)
}

type integerParameter struct {
	name             string
	value            *int
	minimum, maximum int
}

// drawValue is log-uniform. If the minimum is 0, it is drawn in half of all calls.
func (p integerParameter) drawValue(random randomSource) {
	*p.value = int(random.drawLogUniform(time.Duration(max(p.minimum, 1)), time.Duration(p.maximum)))
	if p.minimum == 0 {
		*p.value *= random.IntN(2)
	}
}

// mutateValue usually multiplies or divides the value by up to 3.
func (p integerParameter) mutateValue(random randomSource) {
	switch percent := random.drawInt(110, 300); {
	case *p.value == 0 || random.drawBool(20):
		p.drawValue(random)
	case random.drawBool(60):
		*p.value = min(*p.value*percent/100+1, p.maximum)
	default:
		*p.value = max(*p.value*100/percent, p.minimum)
	}
}

func (p integerParameter) checkValue() error {
	if *p.value >= p.minimum && *p.value <= p.maximum {
		return nil
	}
	return fmt.Errorf("%s is %d; expected %d to %d", p.name, *p.value, p.minimum, p.maximum)
}
