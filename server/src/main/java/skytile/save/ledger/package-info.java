/**
 * The log's commands, the state that they add up to, and the leader's checks before it appends one.
 * Only {@link skytile.save.ledger.LedgerStateMachine} changes that state.
 */
package skytile.save.ledger;
