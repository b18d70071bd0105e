use async_trait::async_trait;
use tokio_postgres::{Client, NoTls};
use weir_testing::conformance::sink::{Store, check, on_real_host};

use super::*;

#[test]
fn postgres_conforms() {
    conform(Server::start(SETTINGS));
}

#[test]
fn postgres_conforms_without_room_to_prepare() {
    let server = Server::start("max_prepared_transactions = 5");
    (0..4).for_each(|name| _ = server.query(&format!("BEGIN; PREPARE TRANSACTION '{name}'")));
    conform(server);
}

fn conform(server: Server) {
    on_real_host(async |host| {
        let reader = RefCell::new(reader(&host, server.port).await);
        let store = Database { host, connection: connection(&server), server: RefCell::new(server), reader };
        println!("{} faults", check(&store.host, &store).await.unwrap());
        // The scrub would find nothing.
        store.server.borrow().query("UPDATE public_weir.counts SET place = NULL; SELECT public_weir.admit_copy()");
    });
}

struct Database {
    host: Host,
    connection: Postgres,
    server: RefCell<Server>,
    reader: RefCell<Rc<Client>>,
}

async fn reader(host: &Host, port: u16) -> Rc<Client> {
    let (client, socket) =
        tokio_postgres::connect(&format!("host=127.0.0.1 port={port} user=weir"), NoTls).await.unwrap();
    host.spawn(socket).detach();
    Rc::new(client)
}

impl Database {
    async fn numbers(&self, query: &str) -> Result<Vec<i64>> {
        let reader = self.reader.borrow().clone();
        Ok(reader.query(query, &[]).await?.iter().map(|row| row.get(0)).collect())
    }
}

#[async_trait(?Send)]
impl Store for Database {
    async fn connect(&self) -> (Rc<dyn Sink>, Box<dyn Destination<i64>>) {
        let process = Process::new(&self.host, &self.connection, numbers());
        (process.sink.clone(), Box::new(process))
    }

    async fn read(&self) -> Result<Vec<i64>> {
        self.numbers("SELECT number FROM numbers").await
    }

    async fn pending(&self) -> Result<usize> {
        let prepared = "SELECT count(*) FROM pg_prepared_xacts WHERE gid LIKE 'weir:%'";
        Ok(self.numbers(&format!("SELECT ({prepared}) + count(*) FROM public_weir.receipts")).await?[0] as usize)
    }

    async fn crash(&self) {
        self.server.borrow_mut().kill();
        self.server.borrow_mut().restart();
        self.reader.replace(reader(&self.host, self.connection.port).await);
    }
}
