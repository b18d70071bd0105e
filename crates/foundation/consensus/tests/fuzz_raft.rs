//! The fuzz target for what voters send each other.
//!
//! Instrument: `weir-consensus`.

use weir_consensus::{Envelope, Owner, Replica, founding_journal};
use weir_fuzz::Target;

fn boot(slot: usize) -> Replica {
    let owner = Owner { cluster: 1, voters: 3, slot };
    Replica::boot(owner, &founding_journal(owner), 0).unwrap()
}

fn tick(replica: &mut Replica) -> Vec<(usize, Envelope)> {
    replica.tick(0);
    replica.settle();
    while replica.take_write().is_some() {
        replica.written();
        replica.settle();
    }
    replica.take_envelopes()
}

/// All that three voters send while they pass the gate, elect a leader and commit.
fn conversation() -> Vec<Vec<u8>> {
    let (mut replicas, mut envelopes) = ([0, 1, 2].map(boot), Vec::new());
    for slot in [0, 1, 2].repeat(12) {
        replicas[slot].propose(b"an entry".to_vec());
        for (to, envelope) in tick(&mut replicas[slot]) {
            envelopes.push(postcard::to_stdvec(&envelope).unwrap());
            replicas[to].receive(envelope);
        }
    }
    assert!(replicas.iter().any(|replica| replica.leading().is_some()));
    envelopes
}

/// Every letter is read, but the voter is still at the gate, so Raft acts on none. Raft believes its peers: one that
/// contradicts a voter's log, which only a bug can make it do, stops that voter by design.
#[test]
fn envelopes() {
    Target::new("raft").seeds(conversation()).run(|input| {
        if let Ok(envelope) = postcard::from_bytes(input) {
            let mut replica = boot(0);
            replica.receive(envelope);
            tick(&mut replica);
        }
    });
}
