//! Who gets a connection.
//!
//! The cluster's machines, its users and strangers each have room of their own, so no flood of the last two keeps the
//! job from reading.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, VecDeque};
use std::{convert::Infallible, rc::Rc, sync::Arc, time::Duration};

use anyhow::{Context, Result};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use weir_runtime::{Connection, Listener, Standing};
use weir_security::{Caller, Login, USERS_FILE, Users, Visitor};

use crate::whereabouts::Whereabouts;
use crate::{
    allowance::Allowance, api, api::Line, broker::Broker, connection, doubt::Doubt, habits::Habits, memory::Memory,
};

/// A stranger loses its connection once this many more have come. So holding them open does not shut the port.
const MOST_STRANGERS: usize = 1024;
const LOGIN_PATIENCE: Duration = Duration::from_secs(10);
const LARGEST_LOGIN_FRAME: usize = 4 << 10;

/// A client that has been let in.
pub(crate) struct Guest {
    pub caller: Caller,
    pub visitor: Visitor,
    pub allowance: Rc<Allowance>,
    pub memory: Memory,
    pub doubt: RefCell<Doubt>,
    pub settled: Cell<api::Settled>,
    /// By how many times the batches of its last fetch could grow, from columns to what it was sent.
    pub growth: Cell<usize>,
    pub habits: Habits,
    pub whereabouts: Whereabouts,
    /// How far the catalog had got when its greeting was answered.
    pub greeted_after: Cell<Option<u64>>,
    _seat: OwnedSemaphorePermit,
}

impl Guest {
    fn new(caller: Caller, allowance: Rc<Allowance>, seat: OwnedSemaphorePermit, link: &Connection) -> Guest {
        Guest {
            visitor: Visitor::arrive(caller.clone(), link.receiver.peer()),
            caller,
            memory: allowance.memory.join(),
            allowance,
            doubt: RefCell::default(),
            settled: Cell::default(),
            growth: Cell::new(1),
            habits: Default::default(),
            whereabouts: Whereabouts::at(link.receiver.peer()),
            greeted_after: Cell::new(None),
            _seat: seat,
        }
    }
}

/// The way in for those without a certificate.
struct Reception {
    broker: Rc<Broker>,
    users: Users,
    seats: Arc<Semaphore>,
    allowances: RefCell<BTreeMap<String, Rc<Allowance>>>,
}

pub(crate) async fn keep(broker: Rc<Broker>, mut listener: Box<dyn Listener>) -> Infallible {
    let host = &broker.host;
    let trusted_seats = Arc::new(Semaphore::new(broker.settings.max_connections));
    let trusted = Rc::new(Allowance::for_trusted(host, broker.settings.trusted_bytes));
    let reception = host.credentials().map(|own| Reception::new(&broker, Users::open(own.folder().join(USERS_FILE))));
    let mut strangers = VecDeque::new();
    loop {
        let (link, standing, opened_after) = listener.accept_stamped(&|| broker.meta.known_index()).await;
        let line = Line::new(&broker, opened_after);
        match standing {
            Standing::Trusted => {
                if let Ok(seat) = trusted_seats.clone().try_acquire_owned() {
                    let guest = Guest::new(Caller::Trusted, trusted.clone(), seat, &link);
                    host.spawn(connection::serve(broker.clone(), link, line, guest)).detach();
                }
            }
            Standing::Stranger => {
                let reception = reception.clone().expect("only a secured port has strangers");
                strangers.truncate(MOST_STRANGERS - 1);
                strangers.push_front(host.spawn(reception.receive(link, line)));
            }
        }
    }
}

impl Reception {
    fn new(broker: &Rc<Broker>, users: Users) -> Rc<Reception> {
        let seats = Arc::new(Semaphore::new(broker.settings.max_connections / 2));
        Rc::new(Reception { broker: broker.clone(), users, seats, allowances: RefCell::default() })
    }

    async fn receive(self: Rc<Self>, mut link: Connection, line: Line) {
        match self.admit(&mut link).await {
            Ok((guest, date)) => self
                .broker
                .host
                .spawn(connection::serve(self.broker.clone(), link, line.opened_after(date), guest))
                .detach(),
            Err(reason) => tracing::debug!(%reason, "turned a stranger away"),
        }
    }

    /// Also gives how far the catalog had got during the login.
    async fn admit(&self, link: &mut Connection) -> Result<(Guest, u64)> {
        link.receiver.limit_frames(LARGEST_LOGIN_FRAME);
        let (date, habits) = (Line::present_date(&self.broker).await, Habits::default());
        let login =
            self.broker.host.timeout(LOGIN_PATIENCE, api::log_in(&self.broker, link, &self.users, &habits)).await??;
        link.receiver.limit_frames(self.broker.settings.max_batch_bytes);
        let allowance = self.allowance(&login)?;
        let seat = self.seats.clone().try_acquire_owned().context("the users have too many connections")?;
        Ok((Guest { habits, ..Guest::new(Caller::User(self.users.clone(), login), allowance, seat, link) }, date))
    }

    /// One user may take half of the users' seats.
    fn allowance(&self, login: &Login) -> Result<Rc<Allowance>> {
        let mut allowances = self.allowances.borrow_mut();
        allowances.retain(|_, allowance| Rc::strong_count(allowance) > 1 || !allowance.memory.is_empty());
        let fresh =
            || Rc::new(Allowance::for_user(&self.broker.host, login.name(), self.broker.settings.max_batch_bytes));
        let allowance = allowances.entry(login.name().to_owned()).or_insert_with(fresh);
        self.broker.users_memory.include(&allowance.memory);
        let has_room = Rc::strong_count(allowance) <= self.broker.settings.max_connections / 4;
        has_room.then(|| allowance.clone()).with_context(|| format!("`{}` has too many connections", login.name()))
    }
}
