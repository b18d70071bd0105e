use async_trait::async_trait;
use weir_testing::conformance::sink::{Store, check, on_real_host};

use super::*;

#[test]
fn postgres_conforms() {
    let server = Server::start(SETTINGS);
    on_real_host(async |host| {
        let store = Database { host, connection: connection(&server), server: RefCell::new(server) };
        println!("{} faults", check(&store.host, &store).await.unwrap());
    });
}

struct Database {
    host: Host,
    connection: Postgres,
    server: RefCell<Server>,
}

#[async_trait(?Send)]
impl Store for Database {
    async fn connect(&self) -> (Rc<dyn Sink>, Box<dyn Destination<i64>>) {
        let process = Process::new(&self.host, &self.connection, numbers());
        (process.sink.clone(), Box::new(process))
    }

    async fn read(&self) -> Result<Vec<i64>> {
        Ok(self
            .server
            .borrow()
            .query("SELECT number FROM numbers")
            .lines()
            .map(str::parse)
            .collect::<Result<_, _>>()?)
    }

    async fn pending(&self) -> Result<usize> {
        Ok(self.server.borrow().query("SELECT count(*) FROM pg_prepared_xacts").parse()?)
    }

    async fn crash(&self) {
        self.server.borrow_mut().kill();
        self.server.borrow_mut().restart();
    }
}
