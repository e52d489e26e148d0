// Package recoveryplan decides how shards continue that have no quorum. It does no I/O.
//
// The caller sends every surviving node an empty Request, and passes the replies to Build. That changes nothing.
// A Run then applies the Plan: it seals its shards on all survivors, repeats the choice from their final logs,
// and makes one of them begin a generation. The others adopt it from that replica. spec/generations.pml models this.
//
// # Steps of a recovery
//
// A generation is one continuation of a shard's log. Its number is the time of the plan in milliseconds, or above any
// that a survivor knows. Replicas exchange Raft messages only within one generation, and a coordinator that has heard
// of a generation ignores the leaders of earlier ones.
//
//  1. The command reads every survivor's logs, memberships, watermarks, prepares and decisions, until the shards
//     without a quorum have been the same for 2 s. Package recoveryplan computes the plan.
//  2. It seals those shards on all survivors, durably. No lost node can then complete a quorum with them. A seal
//     records which nodes may continue the shard, so a later run knows if it lacks one of those.
//  3. It repeats the choice from the final logs, and stops if that adds a loss.
//  4. The chosen replica stores the generation, and becomes the only voter. The others adopt it as learners, and are
//     promoted when they have caught up.
//
// The best copy is the most up-to-date log of the newest generation, which can be a learner's. If that replica has no
// rows, and none with rows can catch up from it, the best with rows keeps the entries that both share. If exactly half
// of the voters survive, the plan is free of loss only if most nodes survive too, because another run could have
// continued from the other half.
package recoveryplan
