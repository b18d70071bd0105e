# A7: `weir verify` passed bills that it had never compared

**How it showed.** Under load, with a short `kept_changes`, it said "Every bill is right" of a bill that was nine times too high.

**Cause.** The tables were read last, as they stood, and each row that a later epoch had written was left out on both sides.
If its changes had expired too, a bill that kept changing was compared nowhere.

**Fix.** The tables are read first, each piece in one transaction with the number of its epoch. The oracle goes on to that epoch, and
compares the piece there, whole. The code that left rows out is gone.

**Test.** `a_bill_that_claims_a_later_epoch_is_compared_all_the_same` in `oracle/tests/billing.rs` failed without the fix.
`verify_follows_a_ledger_that_moves_on_while_its_changes_expire` in `cli/tests/billing.rs` shows that a right ledger still passes.
The first reproduction's wrong ledger now fails.

**Cost.** The tables stay in memory for the whole check, and not only at its end. A piece must be read within the hour that a transaction may last.

**Attack.** Read, and run on a right ledger. Each piece is compared at its own epoch, and one that is never reached is an error. Nothing was found.
