//! A catalog whose stores are ready, for the tests of its commands.

use weir_runtime::Address;

use crate::changes::{Change, Outcome, Registration};
use crate::extents::{AllocateExtent, ConfirmSpan, JoinAsStore, Layout, Span, StoreReady};
use crate::sessions::{NodeId, Role, SessionId};
use crate::{Catalog, Command, Context};

pub struct Fixture {
    pub catalog: Catalog,
    pub index: u64,
    /// The time that commands are told.
    pub running_ms: u64,
    /// Indexed by [`StoreId`](crate::extents::StoreId).
    pub stores: Vec<SessionId>,
}

impl Fixture {
    pub fn new(machines: usize, zones: usize) -> Fixture {
        let mut fixture = Fixture { catalog: Catalog::default(), index: 0, running_ms: 0, stores: Vec::new() };
        for machine in 0..machines {
            let session = fixture.register(machine, machine % zones, Role::Store, 0);
            fixture.execute(session, JoinAsStore::new(Layout { machines, zones }));
            fixture.execute(session, StoreReady { is_full: false });
            fixture.stores.push(session);
        }
        fixture
    }

    pub fn register(&mut self, machine: usize, zone: usize, role: Role, index: u32) -> SessionId {
        let (node, address) = (
            NodeId { machine: machine.to_string(), role, index, job: Default::default() },
            Some(Address::new("host", 1)),
        );
        let registration =
            Registration { node, zone: zone.to_string(), address, nonce: 0, replaces: None, build: Default::default() };
        match self.change(Change::Register(registration)) {
            Outcome::Registered(session) => session,
            outcome => panic!("{outcome:?}"),
        }
    }

    pub fn change(&mut self, change: Change) -> Outcome {
        self.index += 1;
        self.catalog.apply(self.index, 0, change)
    }

    pub fn execute<C: Command>(&mut self, session: SessionId, command: C) -> C::Reply {
        self.index += 1;
        command
            .apply(&mut self.catalog, &Context { session, index: self.index, now_ms: 0, running_ms: self.running_ms })
    }

    pub fn write(&mut self, writer: SessionId) -> Span {
        let extent = self.execute(writer, AllocateExtent::default()).unwrap().extent;
        let span = Span { extent, offset: 0, length: 1000 };
        self.execute(writer, ConfirmSpan(span)).unwrap();
        span
    }
}
